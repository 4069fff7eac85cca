package io.arimadb.sql.query.plan;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.Comparison;
import io.arimadb.expression.bound.BoundExpression.InputColumn;
import io.arimadb.expression.bound.BoundExpression.Opaque;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.evaluator.RowEvaluator;
import io.arimadb.expression.plan.JoinKind;
import io.arimadb.expression.plan.Pipeline;
import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.expression.vector.GroupTable;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.Nodes;
import io.arimadb.sql.query.translate.ColumnBindings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Plans a FROM clause for the workers: its largest table, joined with broadcasts of the other items. */
final class FromPlanner {
    /** A table with more rows cannot fit a broadcast, which has at least a key and its column. */
    private static final long MAX_BROADCAST_ROW_COUNT = Broadcast.MAX_BYTES / (2 * Long.BYTES);

    private final Node select;
    private final Compiler compiler;

    /** The rows of a FROM item, and its names. */
    record Input(WorkerRelation relation, ColumnBindings names) {}

    /** {@code select} is changed: it gets back an ORDER BY that its scan has taken. */
    FromPlanner(Node select, Compiler compiler) {
        this.select = select;
        this.compiler = compiler;
    }

    Optional<Input> planItem(Node table) {
        if (table.hasType("JOIN")) {
            return planJoin(table);
        }
        if (table.hasType("SUBQUERY")) {
            return WorkerSelect.planSelect(table.getNode("subquery").getNode("node"), compiler)
                    .flatMap(inner -> inner.findResults()
                            .filter(FromPlanner::canInline)
                            .map(results -> {
                                inner.getRelation()
                                        .setDroppedOrder(inner.getRelation().hasDroppedOrder() || inner.isOrdered());
                                return new Input(inner.getRelation(), ColumnBindings.forItem(compiler, table, results));
                            }));
        }
        return compiler.findTableSource(table)
                .filter(scan -> compiler.isLarge(scan) && scan.limitTerms().isEmpty())
                .flatMap(scan -> planScan(table, scan));
    }

    /** Each use of a subquery's column repeats its expression, so a chain of subqueries can grow exponentially. */
    private static boolean canInline(List<ColumnBindings.NamedExpression> columns) {
        return columns.stream()
                .allMatch(column -> Pipeline.countVectors(List.of(column.expression())) <= Pipeline.MAX_VECTOR_COUNT);
    }

    /** Returns the visible columns of {@code scan}, as the input of its first operator. */
    static List<ColumnBindings.NamedExpression> listColumns(TableSource scan) {
        List<ResultColumn> columns = scan.getColumns();
        List<SqlType> types = scan.getTypes();
        return IntStream.range(0, columns.size())
                .mapToObj(index -> new ColumnBindings.NamedExpression(
                        columns.get(index).name(), new InputColumn(index, types.get(index))))
                .toList();
    }

    /** An ordered scan can stop at a LIMIT, which workers that filter all blocks cannot beat. */
    private Optional<Input> planScan(Node table, TableSource scan) {
        List<ColumnBindings.NamedExpression> columns = listColumns(scan);
        if (scan.order() != ScanRequest.RowOrder.UNORDERED) {
            if (select.hasValue("modifiers")) {
                return Optional.empty();
            }
            Node time = Nodes.createColumnReference("")
                    .setField(
                            "column_names",
                            List.of(
                                    table.getText("alias"),
                                    scan.schema().getTimeColumn().name()));
            select.setField(
                    "modifiers", List.of(Nodes.createOrder(time, scan.order() == ScanRequest.RowOrder.DESCENDING)));
        }
        return Optional.of(new Input(new WorkerRelation(scan), ColumnBindings.forItem(compiler, table, columns)));
    }

    private Optional<Input> planJoin(Node join) {
        String type = join.getText("ref_type").equals("CROSS") ? "INNER" : join.getText("join_type");
        boolean isLeftLarger = countRows(join.getNode("left")) >= countRows(join.getNode("right"));
        boolean streamsLeft = type.equals("LEFT") || (type.equals("INNER") && isLeftLarger);
        Node smaller = join.getNode(streamsLeft ? "right" : "left");
        if (!Set.of("INNER", "LEFT", "RIGHT").contains(type)
                || smaller.hasType("JOIN")
                || (!smaller.hasType("SUBQUERY") && countRows(smaller) > MAX_BROADCAST_ROW_COUNT)) {
            return Optional.empty();
        }
        return planItem(join.getNode(streamsLeft ? "left" : "right"))
                .flatMap(larger -> addBroadcast(join, larger, smaller, streamsLeft, !type.equals("INNER")));
    }

    private Optional<Input> addBroadcast(Node join, Input larger, Node smaller, boolean streamsLeft, boolean isOuter) {
        Node query = Nodes.createSelectAll(smaller.copyTree());
        List<Map.Entry<String, SqlType>> description = ColumnBindings.describeQuery(query, compiler);
        int firstIndex = larger.relation().getColumnCount();
        List<ColumnBindings.NamedExpression> columns = new ArrayList<>();
        for (Map.Entry<String, SqlType> column : description) {
            columns.add(new ColumnBindings.NamedExpression(
                    column.getKey(), Broadcast.readColumn(firstIndex + columns.size(), column.getValue())));
        }
        // The query has already selected and renamed the columns.
        ColumnBindings smallerNames =
                ColumnBindings.forItem(compiler, Node.create().setField("alias", smaller.getText("alias")), columns);
        ColumnBindings.MergedJoin merged =
                streamsLeft ? larger.names().joinWith(smallerNames, join) : smallerNames.joinWith(larger.names(), join);
        List<BoundExpression> conditions = new ArrayList<>(merged.conditions());
        for (Node term : listConjuncts(join, "condition")) {
            conditions.add(merged.names().bindCondition(term).orElse(new Opaque("NULL", SqlType.of(PgType.BOOL))));
        }
        JoinKeys keys = new JoinKeys(firstIndex);
        List<BoundExpression> filters = conditions.stream()
                .filter(condition -> !keys.addEquality(condition))
                .toList();
        // The terms stay in WHERE. An unqualified name is unique among all items, so it means the same column there.
        if (!isOuter
                && keys.largerKeys.isEmpty()
                && !select.getNode("from_table").containsMatch(FromPlanner::isOuterOrMerging)) {
            listConjuncts(select, "where_clause").stream()
                    .flatMap(term -> merged.names().bindCondition(term).stream())
                    .forEach(keys::addEquality);
        }
        if (keys.largerKeys.isEmpty()
                || (isOuter && !filters.isEmpty())
                || !filters.stream().allMatch(RowEvaluator::canEvaluate)) {
            return Optional.empty();
        }
        larger.relation()
                .addJoin(
                        new Broadcast(
                                isOuter ? JoinKind.OUTER : JoinKind.INNER,
                                query,
                                Lists.transform(description, Map.Entry::getKey),
                                Lists.transform(description, Map.Entry::getValue),
                                firstIndex,
                                keys.smallerKeys),
                        keys.largerKeys);
        filters.forEach(larger.relation()::addFilter);
        return Optional.of(new Input(larger.relation(), merged.names()));
    }

    static List<Node> listConjuncts(Node parent, String field) {
        return parent.findNode(field).stream()
                .flatMap(SelectBlock::getConjuncts)
                .toList();
    }

    private static boolean isOuterOrMerging(Node node) {
        return node.hasType("JOIN")
                && (!node.getText("join_type").equals("INNER")
                        || node.hasValue("using_columns")
                        || node.getText("ref_type").equals("NATURAL"));
    }

    private long countRows(Node item) {
        return item.findAll(node -> node.hasValue("source_name")).stream()
                .flatMap(table -> compiler.findTableSource(table).stream())
                .mapToLong(compiler::countStoredRows)
                .sum();
    }

    /** The equalities between the two sides of a join. */
    private static final class JoinKeys {
        final List<BoundExpression> largerKeys = new ArrayList<>();
        final List<BoundExpression> smallerKeys = new ArrayList<>();
        private final int firstSmallerIndex;

        JoinKeys(int firstSmallerIndex) {
            this.firstSmallerIndex = firstSmallerIndex;
        }

        /** Returns whether {@code condition} is one. */
        @CanIgnoreReturnValue
        boolean addEquality(BoundExpression condition) {
            return condition
                            instanceof
                            Comparison(BoundExpression left, ComparisonOperator operator, BoundExpression right)
                    && operator == ComparisonOperator.EQUAL
                    && largerKeys.size() < GroupTable.MAX_KEY_COUNT
                    && RowEvaluator.canEvaluate(condition)
                    && WorkerRelation.toVectorForm(left).isPresent()
                    && (addKeys(left, right) || addKeys(right, left));
        }

        private boolean addKeys(BoundExpression larger, BoundExpression smaller) {
            int largerLength = Expressions.findInputColumns(larger).length();
            boolean isPair = largerLength > 0
                    && largerLength <= firstSmallerIndex
                    && Expressions.findInputColumns(smaller).nextSetBit(0) >= firstSmallerIndex;
            if (isPair) {
                largerKeys.add(WorkerRelation.toVectorForm(larger).orElseThrow());
                smallerKeys.add(WorkerRelation.toVectorForm(smaller).orElseThrow());
            }
            return isPair;
        }
    }
}
