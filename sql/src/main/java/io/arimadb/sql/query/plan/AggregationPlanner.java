package io.arimadb.sql.query.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.evaluator.RowEvaluator;
import io.arimadb.expression.plan.AggregateCall;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.translate.BuiltInFunctions;
import io.arimadb.sql.query.translate.ColumnBindings;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/** Moves the GROUP BY and the aggregates of a SELECT to the workers. */
final class AggregationPlanner {
    private final Node select;
    private final ColumnBindings inputNames;
    private final Set<Node> outputReferences;
    private final List<BoundExpression> keys = new ArrayList<>();
    private final List<BoundAggregate> aggregates = new ArrayList<>();
    private ColumnBindings groupedNames;

    /** A call whose argument is NULL for the rows that its FILTER rejects. */
    record BoundAggregate(AggregateCall.Kind kind, BoundExpression argument, boolean isDistinct, SqlType type) {
        AggregateCall toCall(int columnIndex) {
            return new AggregateCall(kind, columnIndex, argument.type());
        }
    }

    /** {@code select} is changed, even if the aggregation cannot move. */
    AggregationPlanner(Node select, ColumnBindings inputNames, Compiler compiler) {
        this.select = select;
        this.inputNames = inputNames;
        outputReferences = WorkerSelect.findOutputReferences(select);
        groupedNames = ColumnBindings.createEmpty(compiler);
    }

    /** Returns the call if workers can compute it. {@code filterField} holds the condition of its FILTER. */
    static Optional<BoundAggregate> bindAggregate(Node call, String filterField, ColumnBindings names) {
        if (call.findNode("order_bys").filter(order -> order.hasValue("orders")).isPresent()) {
            return Optional.empty();
        }
        return names.resolveCall(call)
                .filter(resolved -> resolved.arguments().size() <= 1)
                .flatMap(resolved -> {
                    BoundExpression value = Objects.requireNonNull(Iterables.getFirst(
                            resolved.arguments(), new BoundExpression.Constant(true, SqlType.of(PgType.BOOL))));
                    Optional<BoundExpression> argument = call.hasValue(filterField)
                            ? names.bindCondition(call.getNode(filterField))
                                    .map(condition -> Expressions.createCase(List.of(
                                            condition, value, new BoundExpression.Constant(null, value.type()))))
                            : Optional.of(value);
                    return argument.filter(found -> RowEvaluator.canEvaluate(found)
                                    && WorkerRelation.toVectorForm(found).isPresent()
                                    && !found.type().isArray())
                            .flatMap(found -> AggregateCall.findKind(call.getFunctionName(), found.type())
                                    .map(kind ->
                                            new BoundAggregate(kind, found, call.isTrue("distinct"), resolved.type())));
                });
    }

    /**
     * Adds the operators to {@code relation}, makes the SELECT an ungrouped one of their columns, and returns the names of those.
     * If it returns empty, {@code relation} is unchanged.
     */
    Optional<ColumnBindings> moveAggregation(WorkerRelation relation) {
        List<Node> keyNodes = select.getNodes("group_expressions").stream()
                .map(key -> inputNames.hasColumn(String.join(".", key.getTexts("column_names")))
                        ? key
                        : WorkerSelect.resolveOutputKey(select, key))
                .toList();
        Optional<List<BoundExpression>> boundKeys = WorkerSelect.bindKeys(keyNodes, inputNames);
        if (boundKeys.isEmpty() || select.getIntegerLists("group_sets").size() > 1) {
            return Optional.empty();
        }
        keys.addAll(new LinkedHashSet<>(boundKeys.get()));
        if (!select.getChildren("from_table", "group_expressions").stream().allMatch(this::replaceGroupedValues)) {
            return Optional.empty();
        }
        List<BoundExpression> arguments =
                aggregates.stream().map(BoundAggregate::argument).toList();
        boolean isDistinct = aggregates.stream().anyMatch(BoundAggregate::isDistinct);
        if (isDistinct
                && (Set.copyOf(arguments).size() > 1 || !aggregates.stream().allMatch(BoundAggregate::isDistinct))) {
            return Optional.empty();
        }
        addOperators(relation, arguments, isDistinct);
        select.setField("where_clause", select.findNode("having").orElse(null))
                .setField("having", null)
                .setField("group_expressions", List.of())
                .setField("group_sets", List.of());
        return Optional.of(groupedNames);
    }

    /** DISTINCT first groups by the one argument too. */
    private void addOperators(WorkerRelation relation, List<BoundExpression> arguments, boolean isDistinct) {
        List<Integer> indexes = relation.addColumns(ImmutableList.copyOf(Iterables.concat(keys, arguments)));
        if (isDistinct) {
            relation.addAggregation(indexes.subList(0, keys.size() + 1), List.of());
            indexes = IntStream.range(0, indexes.size())
                    .mapToObj(index -> Math.min(index, keys.size()))
                    .toList();
        }
        relation.addAggregation(
                indexes.subList(0, keys.size()),
                Streams.zip(aggregates.stream(), indexes.stream().skip(keys.size()), BoundAggregate::toCall)
                        .toList());
    }

    /** Replaces the keys and aggregates in {@code node}. Returns false if something remains that needs the input rows. */
    private boolean replaceGroupedValues(Node node) {
        if (outputReferences.contains(node)) {
            return true;
        }
        if (BuiltInFunctions.isAggregate(node)) {
            Optional<BoundAggregate> aggregate = bindAggregate(node, "filter", inputNames);
            aggregate.ifPresent(found -> {
                if (!aggregates.contains(found)) {
                    aggregates.add(found);
                }
                replaceNode(node, keys.size() + aggregates.indexOf(found), found.type());
            });
            return aggregate.isPresent();
        }
        Optional<BoundExpression> value =
                node.hasValue("class") && node.containsMatch(part -> part.hasClass("COLUMN_REF"))
                        ? inputNames.bindExpression(node)
                        : Optional.empty();
        if (value.filter(keys::contains).isPresent()) {
            replaceNode(node, keys.indexOf(value.get()), value.get().type());
            return true;
        }
        return !node.hasClass("COLUMN_REF")
                && !node.hasType("GROUPING_FUNCTION")
                && node.getChildren().stream().allMatch(this::replaceGroupedValues);
    }

    private void replaceNode(Node node, int columnIndex, SqlType type) {
        groupedNames = groupedNames.withGeneratedColumn(node, WorkerRelation.readColumn(columnIndex, type));
    }
}
