package io.arimadb.sql.query.plan;

import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.Comparison;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.evaluator.RowEvaluator;
import io.arimadb.expression.plan.JoinKind;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.Nodes;
import io.arimadb.sql.query.syntax.SqlParser;
import io.arimadb.sql.query.translate.BuiltInFunctions;
import io.arimadb.sql.query.translate.ColumnBindings;
import java.util.List;
import java.util.Optional;

/** Replaces the uncorrelated subqueries of WHERE by columns of broadcasts. */
final class SubqueryPlanner {
    private final WorkerRelation relation;
    private final Compiler compiler;
    private ColumnBindings names;

    private SubqueryPlanner(FromPlanner.Input input, Compiler compiler) {
        relation = input.relation();
        names = input.names();
        this.compiler = compiler;
    }

    /** Changes {@code select} and the relation of {@code input}, and returns that with the new names. */
    static FromPlanner.Input moveSubqueries(Node select, FromPlanner.Input input, Compiler compiler) {
        SubqueryPlanner planner = new SubqueryPlanner(input, compiler);
        for (Node term : FromPlanner.listConjuncts(select, "where_clause")) {
            // A NULL array is not an empty one, but both reject every row.
            if (term.hasType(SqlParser.ARRAY_COMPARISON)
                    && term.getComparisonOperator().equals("=")) {
                List<Node> operands = term.getNodes("children");
                planner.moveMembership(
                        term,
                        operands.getFirst(),
                        Nodes.createSelect(Nodes.createCall("unnest", operands.getLast()), List.of()));
            } else {
                planner.moveNode(term);
            }
        }
        return new FromPlanner.Input(input.relation(), planner.names);
    }

    private void moveNode(Node node) {
        // The subquery of ARRAY looks like a scalar one.
        if (node.isCallOf("array")) {
            return;
        }
        if (!node.hasClass("SUBQUERY")) {
            node.getChildren().forEach(this::moveNode);
            return;
        }
        Node query = node.getNode("subquery").getNode("node");
        if (node.getText("subquery_type").equals("ANY")
                && node.getComparisonOperator().equals("=")) {
            moveMembership(node, node.getNode("child"), query);
        } else if (node.getText("subquery_type").equals("SCALAR")) {
            findType(query).ifPresent(type -> addJoin(JoinKind.SCALAR, node, query, type, List.of(), List.of()));
        }
    }

    /** The operand is computed for all rows, so it must be unable to fail. */
    private void moveMembership(Node node, Node operand, Node query) {
        findType(query).ifPresent(type -> {
            Node candidate = Node.create();
            ColumnBindings candidateNames =
                    names.withGeneratedColumn(candidate, Broadcast.readColumn(relation.getColumnCount(), type));
            if (candidateNames
                                    .bindCondition(Nodes.createComparison("COMPARE_EQUAL", operand, candidate))
                                    .orElse(null)
                            instanceof Comparison equality
                    && !Expressions.canFailOnRow(equality.left())
                    && WorkerRelation.toVectorForm(equality.left()).isPresent()) {
                addJoin(
                        JoinKind.MEMBERSHIP,
                        node,
                        query,
                        type,
                        List.of(WorkerRelation.toVectorForm(equality.left()).orElseThrow()),
                        List.of(WorkerRelation.toVectorForm(equality.right()).orElseThrow()));
            }
        });
    }

    private void addJoin(
            JoinKind kind,
            Node node,
            Node query,
            SqlType type,
            List<BoundExpression> keys,
            List<BoundExpression> broadcastKeys) {
        int columnIndex = relation.getColumnCount();
        relation.addJoin(
                new Broadcast(kind, query.copyTree(), List.of(""), List.of(type), columnIndex, broadcastKeys), keys);
        names = names.withGeneratedColumn(
                node, Broadcast.readColumn(columnIndex, kind == JoinKind.SCALAR ? type : SqlType.of(PgType.BOOL)));
    }

    /** Returns the type of the one column of {@code query}, unless that reads an outer row, is volatile or cannot be sent. */
    private Optional<SqlType> findType(Node query) {
        return Compiler.tryCompile(() -> ColumnBindings.describeQuery(query, compiler))
                .filter(columns -> columns.size() == 1 && !query.containsMatch(BuiltInFunctions::isVolatile))
                .map(columns -> columns.getFirst().getValue())
                .filter(type -> RowEvaluator.canEvaluate(Broadcast.readColumn(0, type)));
    }
}
