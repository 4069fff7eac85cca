package io.arimadb.sql.query.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.InputColumn;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.plan.Operator.Exchange;
import io.arimadb.expression.plan.Operator.FirstRows;
import io.arimadb.expression.plan.Operator.TopRows;
import io.arimadb.expression.plan.SortKey;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.expression.vector.GroupTable;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.Nodes;
import io.arimadb.sql.query.translate.BuiltInFunctions;
import io.arimadb.sql.query.translate.ColumnBindings;
import io.arimadb.sql.query.translate.FromTranslator;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A copy of a SELECT, whose clauses move to a {@link WorkerRelation} in their order of evaluation, until one cannot. What remains
 * is a valid SELECT of that relation's columns.
 */
final class WorkerSelect {
    /** A task sorts this many rows in a few milliseconds. */
    private static final int MAX_TOP_ROW_COUNT = 50_000;

    private static final String SOURCE_ALIAS = "fragment";

    private final Compiler compiler;
    private final WorkerRelation relation;
    private Node select;
    private ColumnBindings names;

    /** Whether no clause remains but the select list, ORDER BY and LIMIT. */
    private boolean isRowwise;

    private WorkerSelect(Node select, FromPlanner.Input input, Compiler compiler) {
        this.select = select;
        this.relation = input.relation();
        this.names = input.names();
        this.compiler = compiler;
    }

    /** Returns empty if the workers cannot read the FROM clause of {@code original}, or if a subquery in another clause cannot move. */
    static Optional<WorkerSelect> planSelect(Node original, Compiler compiler) {
        if (!original.hasType("SELECT_NODE")
                || original.getChildren("from_table", "where_clause").stream()
                        .anyMatch(clause -> clause.containsMatch(Node::isQuery))) {
            return Optional.empty();
        }
        Node select = original.copyTree();
        return new FromPlanner(select, compiler)
                .planItem(select.getNode("from_table"))
                .map(input -> SubqueryPlanner.moveSubqueries(select, input, compiler))
                .filter(_ -> select.findNode("where_clause")
                        .filter(where -> where.containsMatch(Node::isQuery))
                        .isEmpty())
                .map(input -> {
                    WorkerSelect planned = new WorkerSelect(select, input, compiler);
                    planned.moveClauses();
                    return planned;
                });
    }

    /** Moves only terms of WHERE, in place, if {@code select} reads one table. Its columns keep their names, for subqueries. */
    static Optional<FragmentSource> filterTable(Node select, Compiler compiler) {
        Node table = select.getNode("from_table");
        Optional<TableSource> scan =
                compiler.findTableSource(table).filter(found -> found.order() == ScanRequest.RowOrder.UNORDERED);
        if (scan.isEmpty()) {
            return Optional.empty();
        }
        Node copy = select.copyTree();
        Optional<FragmentSource> source = new FromPlanner(copy, compiler)
                .planItem(table)
                .map(input -> {
                    var _ = new WorkerSelect(copy, input, compiler).moveFilters();
                    return input.relation().createSource(FromPlanner.listColumns(scan.get()), compiler);
                })
                .filter(found -> !found.operators().isEmpty() && compiler.canRunOnWorkers(found));
        source.ifPresent(found -> {
            select.setField("where_clause", copy.findNode("where_clause").orElse(null));
            compiler.replaceTable(table, found);
        });
        return source;
    }

    Node getSelect() {
        return select;
    }

    WorkerRelation getRelation() {
        return relation;
    }

    boolean isOrdered() {
        return findModifier("ORDER_MODIFIER").isPresent();
    }

    /** Returns the select list if the workers compute all but the order of the rows. */
    Optional<List<ColumnBindings.NamedExpression>> findResults() {
        if (!isRowwise || findModifier("LIMIT_MODIFIER").isPresent()) {
            return Optional.empty();
        }
        List<Node> items = select.getNodes("select_list");
        return bindAll(items)
                .map(values -> Streams.zip(
                                items.stream().map(item -> item.getText("alias")),
                                values.stream(),
                                ColumnBindings.NamedExpression::new)
                        .toList());
    }

    /** Makes the SELECT read a new source, which it returns, unless that would gain nothing or lacks a column that it needs. */
    Optional<FragmentSource> replaceInput() {
        boolean isLimited = findModifier("LIMIT_MODIFIER").isPresent();
        if (isRowwise && isLimited) {
            moveTopRows();
        }
        boolean hasWork = relation.getOperatorCount() > 0;
        // A row beyond the limit must not raise an error.
        for (Node item : isRowwise && !isLimited ? select.getNodes("select_list") : List.<Node>of()) {
            Optional<BoundExpression> value = bindVector(item)
                    .filter(bound -> !Expressions.findInputColumns(bound).isEmpty());
            value.ifPresent(bound -> names = names.withGeneratedColumn(item, bound));
            hasWork |= !isOrdered()
                    && value.filter(bound -> !(bound instanceof InputColumn)).isPresent();
        }
        if (!hasWork || relation.hasDroppedOrder()) {
            return Optional.empty();
        }
        List<BoundExpression> columns = new ArrayList<>();
        for (Node reference : listInputReferences()) {
            Optional<BoundExpression> value = bindVector(reference);
            if (value.isEmpty()) {
                return Optional.empty();
            }
            if (!columns.contains(value.get())) {
                columns.add(value.get());
            }
            reference.setField("column_names", List.of(SOURCE_ALIAS, getColumnName(columns.indexOf(value.get()))));
        }
        if (columns.isEmpty()) {
            columns.add(new BoundExpression.Constant(true, SqlType.of(PgType.BOOL)));
        }
        FragmentSource source = relation.createSource(
                IntStream.range(0, columns.size())
                        .mapToObj(index -> new ColumnBindings.NamedExpression(getColumnName(index), columns.get(index)))
                        .toList(),
                compiler);
        Node table = Node.create().setField("alias", SOURCE_ALIAS);
        compiler.replaceTable(table, source);
        select.setField("from_table", table.setField(FromTranslator.HAS_DECIMAL_TEXTS, true));
        return Optional.of(source);
    }

    private static String getColumnName(int index) {
        return "column_" + index;
    }

    private void moveClauses() {
        expandStars();
        isRowwise = moveFilters()
                && (!isGrouped() || (moveAggregation() && moveFilters()))
                && (findInClauses(node -> node.hasClass("WINDOW")).isEmpty() || moveWindows())
                && findInClauses(BuiltInFunctions::isSetReturning).isEmpty()
                && findModifier("DISTINCT_MODIFIER").map(this::moveDistinct).orElse(true);
    }

    private void expandStars() {
        List<Node> items = new ArrayList<>();
        for (Node item : select.getNodes("select_list")) {
            if (!item.hasClass("STAR")) {
                items.add(item);
                continue;
            }
            for (ColumnBindings.NamedExpression column : names.expandStar(item)) {
                items.add(Node.create().setField("alias", column.name()));
                names = names.withGeneratedColumn(items.getLast(), column.expression());
            }
        }
        select.setField("select_list", items);
    }

    /**
     * Returns whether no term of WHERE remains. A term that can fail follows all that cannot, as a costlier one does in
     * PostgreSQL, and moves only if none that may guard it stays.
     */
    private boolean moveFilters() {
        List<Node> remaining = new ArrayList<>();
        List<BoundExpression> conditions = new ArrayList<>();
        for (Node term : FromPlanner.listConjuncts(select, "where_clause")) {
            names.bindCondition(term)
                    .filter(condition -> remaining.isEmpty() || !Expressions.canFailOnRow(condition))
                    .ifPresentOrElse(conditions::add, () -> remaining.add(term));
        }
        conditions.stream()
                .sorted(Comparator.comparing(Expressions::canFailOnRow))
                .forEach(relation::addFilter);
        if (!conditions.isEmpty()) {
            select.setField(
                    "where_clause",
                    remaining.size() > 1 ? Nodes.createConjunction(remaining) : Iterables.getFirst(remaining, null));
        }
        return remaining.isEmpty();
    }

    private boolean isGrouped() {
        return SelectBlock.isGrouped(select)
                || !findInClauses(BuiltInFunctions::isAggregate).isEmpty();
    }

    /** HAVING becomes WHERE. */
    private boolean moveAggregation() {
        Node copy = select.copyTree();
        Optional<ColumnBindings> grouped = new AggregationPlanner(copy, names, compiler).moveAggregation(relation);
        grouped.ifPresent(groupedNames -> {
            names = groupedNames;
            select = copy;
        });
        return grouped.isPresent();
    }

    private boolean moveWindows() {
        Optional<ColumnBindings> extended = relation.hasDroppedOrder()
                ? Optional.empty()
                : WindowPlanner.moveWindows(findInClauses(node -> node.hasClass("WINDOW")), names, relation);
        extended.ifPresent(extendedNames -> names = extendedNames);
        return extended.isPresent();
    }

    /** A plain DISTINCT keeps the first row of each group of all items. */
    private boolean moveDistinct(Node modifier) {
        boolean hasKeys = modifier.hasValue("distinct_on_targets");
        Optional<List<BoundExpression>> keys = bindKeys(
                hasKeys
                        ? Lists.transform(
                                modifier.getNodes("distinct_on_targets"), key -> resolveOutputKey(select, key))
                        : select.getNodes("select_list"),
                names);
        Optional<SortOrder> order =
                SortOrder.bindOrder(hasKeys ? listOrders() : List.of(), key -> resolveOutputKey(select, key), names);
        if (keys.isEmpty() || order.isEmpty() || relation.hasDroppedOrder()) {
            return false;
        }
        List<Integer> indexes = relation.addColumns(
                ImmutableList.copyOf(Iterables.concat(keys.get(), order.get().values())));
        List<Integer> keyIndexes = indexes.subList(0, keys.get().size());
        List<SortKey> sortKeys = order.get().toSortKeys(indexes.subList(keyIndexes.size(), indexes.size()), keyIndexes);
        if (!hasKeys) {
            // Otherwise the columns from which the items are computed would cross the exchange too.
            List<Node> items = select.getNodes("select_list");
            for (Node sortKey : Lists.transform(listOrders(), term -> term.getNode("expression"))) {
                int position = keys.get()
                        .indexOf(names.bindExpression(resolveOutputKey(select, sortKey))
                                .orElseThrow());
                sortKey.replaceWith(Nodes.createInteger(position + 1));
            }
            for (int index = 0; index < items.size(); index++) {
                names = names.withGeneratedColumn(
                        items.get(index),
                        WorkerRelation.readColumn(
                                keyIndexes.get(index), keys.get().get(index).type()));
            }
        }
        relation.addOperator(new FirstRows(keyIndexes, sortKeys, /* isFinal= */ false));
        relation.addOperator(new Exchange(keyIndexes));
        relation.addOperator(new FirstRows(keyIndexes, sortKeys, /* isFinal= */ true));
        select.setField(
                "modifiers",
                select.getNodes("modifiers").stream()
                        .filter(other -> !other.hasType("DISTINCT_MODIFIER"))
                        .toList());
        return true;
    }

    /** ORDER BY and LIMIT stay, to merge the rows of the tasks. */
    private void moveTopRows() {
        Node limit = findModifier("LIMIT_MODIFIER").orElseThrow();
        long rowCount = limit.hasValue("limit") ? 0 : Long.MAX_VALUE;
        for (Node term : limit.getChildren()) {
            rowCount = LongMath.saturatedAdd(
                    rowCount, term.findLiteral("INTEGER").map(Longs::tryParse).orElse(Long.MAX_VALUE));
        }
        Optional<SortOrder> order = SortOrder.bindOrder(listOrders(), key -> resolveOutputKey(select, key), names);
        if (rowCount > 0
                && rowCount <= MAX_TOP_ROW_COUNT
                && order.isPresent()
                && (isOrdered() || relation.getOperatorCount() > 0)) {
            List<Integer> indexes = relation.addColumns(order.get().values());
            relation.addOperator(new TopRows(order.get().toSortKeys(indexes, List.of()), (int) rowCount));
        }
    }

    /** Returns the item of the select list that {@code key} names by position or alias, or else {@code key}. */
    static Node resolveOutputKey(Node select, Node key) {
        List<Node> items = select.getNodes("select_list");
        return key.findLiteral("INTEGER")
                .map(position -> items.get(Integer.parseInt(position) - 1))
                .or(() -> items.stream()
                        .filter(item -> key.getTexts("column_names").equals(List.of(item.getText("alias"))))
                        .findFirst())
                .orElse(key);
    }

    /** Binds the keys of a hash table, which must have a vector form. */
    static Optional<List<BoundExpression>> bindKeys(List<Node> keys, ColumnBindings names) {
        List<BoundExpression> values = keys.stream()
                .flatMap(key -> names.bindExpression(key).stream())
                .filter(value -> WorkerRelation.toVectorForm(value).isPresent()
                        && !value.type().isArray())
                .toList();
        return Optional.of(values).filter(_ -> values.size() == keys.size() && keys.size() < GroupTable.MAX_KEY_COUNT);
    }

    /** Returns the keys of ORDER BY and DISTINCT ON that name an item of the select list. */
    static Set<Node> findOutputReferences(Node select) {
        return select.getNodes("modifiers").stream()
                .flatMap(modifier -> Stream.concat(
                        modifier.getNodes("orders").stream().map(order -> order.getNode("expression")),
                        modifier.getNodes("distinct_on_targets").stream()))
                .filter(key -> !resolveOutputKey(select, key).equals(key))
                .collect(Collectors.toSet());
    }

    /** Returns the references to columns of FROM. A grouping key names an input column in preference to an item. */
    private List<Node> listInputReferences() {
        Set<Node> outputReferences = new HashSet<>(findOutputReferences(select));
        select.getNodes("group_expressions").stream()
                .filter(key -> !names.hasColumn(String.join(".", key.getTexts("column_names")))
                        && !resolveOutputKey(select, key).equals(key))
                .forEach(outputReferences::add);
        return findInClauses(node -> node.hasClass("COLUMN_REF")
                && !outputReferences.contains(node)
                && (!BuiltInFunctions.isKeywordFunction(node)
                        || names.hasColumn(node.getTexts("column_names").getFirst())));
    }

    private Optional<List<BoundExpression>> bindAll(List<Node> expressions) {
        return Optional.of(expressions.stream()
                        .flatMap(item -> names.bindExpression(item).stream())
                        .toList())
                .filter(values -> values.size() == expressions.size());
    }

    private Optional<BoundExpression> bindVector(Node expression) {
        return names.bindExpression(expression)
                .filter(value -> WorkerRelation.toVectorForm(value).isPresent());
    }

    private List<Node> findInClauses(Predicate<Node> predicate) {
        return select.getChildren("from_table").stream()
                .flatMap(clause -> clause.findAll(predicate).stream())
                .toList();
    }

    private List<Node> listOrders() {
        return findModifier("ORDER_MODIFIER")
                .map(modifier -> modifier.getNodes("orders"))
                .orElse(List.of());
    }

    private Optional<Node> findModifier(String type) {
        return select.getNodes("modifiers").stream()
                .filter(modifier -> modifier.hasType(type))
                .findFirst();
    }
}
