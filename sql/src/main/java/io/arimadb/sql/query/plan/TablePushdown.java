package io.arimadb.sql.query.plan;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.table.ScanRequest.RowOrder;
import io.arimadb.coordinator.table.TableDescription;
import io.arimadb.expression.bound.BoundExpression.ColumnReference;
import io.arimadb.expression.bound.ColumnCondition.Form;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.plan.AggregateSource.Aggregate;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.Nodes;
import io.arimadb.sql.query.syntax.SqlParser;
import io.arimadb.sql.query.syntax.TokenRewriter;
import io.arimadb.sql.query.translate.BuiltInFunctions;
import io.arimadb.sql.query.translate.FromTranslator;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Moves time ranges, conditions on the series, value filters, ordering by time, limits and simple aggregates from a SELECT into the scan of its table. */
final class TablePushdown {
    /** A scan holds and sends the filters once for each block. */
    private static final int MAX_FILTER_COUNT = 32;

    /** A filter makes one pass over a column for each range, and OR and IN can have any number of them. */
    private static final ImmutableSet<Form> FILTER_FORMS = ImmutableSet.of(Form.INTERVAL, Form.FILTER);

    private final TableSchema schema;
    private final SelectBlock block;
    private final Node select;

    private TablePushdown(TableSchema schema, SelectBlock block) {
        this.schema = schema;
        this.block = block;
        this.select = block.select();
    }

    /** Returns the source for {@code table}, and removes from {@code block} the work that the source does. */
    static Source createSource(TableDescription table, SelectBlock block) {
        checkColumnNames(table);
        TablePushdown pushdown = new TablePushdown(table.schema(), block);
        Column timeColumn = table.schema().getTimeColumn();
        KeyCondition condition =
                block.extractCondition(new ResultColumn(timeColumn.name(), ColumnTypes.toPgType(timeColumn.type())));
        SeriesCondition seriesCondition = table.schema().hasSeriesColumn()
                ? SeriesCondition.extractCondition(table.schema().getSeriesColumn(), block)
                : SeriesCondition.NONE;
        List<ScanCondition> valueConditions = pushdown.extractFilters();
        boolean mapsRows = pushdown.mapsRowsInOrder();
        boolean isKeyOrderByTime = !table.schema().hasSeriesColumn() || seriesCondition.isSingleSeries();
        RowOrder order = mapsRows && isKeyOrderByTime ? pushdown.extractOrder() : RowOrder.UNORDERED;
        List<Constant> limitTerms = mapsRows && block.isUnfiltered() ? pushdown.findLimitTerms() : List.of();
        TableSource scan = new TableSource(
                table.name(), table.schema(), condition, seriesCondition, valueConditions, order, limitTerms);
        List<Aggregate> aggregates = pushdown.extractAggregates();
        return aggregates.isEmpty() ? scan : new AggregateSource(scan, aggregates);
    }

    /** DuckDB resolves names without regard to case, and would read the wrong column. */
    private static void checkColumnNames(TableDescription table) {
        Set<String> names = new HashSet<>();
        for (Column column : table.schema().columns()) {
            if (!names.add(Ascii.toLowerCase(column.name()))) {
                throw new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "cannot query table \"%s\": the name of column \"%s\" differs from another only in case"
                                .formatted(table.name(), column.name()));
            }
        }
    }

    /** Removes the terms that the workers evaluate from the WHERE clause of a single-table query. */
    private List<ScanCondition> extractFilters() {
        List<ColumnReference> columns = TableColumns.getVisibleColumns(schema).stream()
                .map(column -> block.createReference(column.name(), TableSource.getSqlType(column)))
                .toList();
        AtomicInteger count = new AtomicInteger();
        return block.extractConjuncts(term -> {
            Optional<ScanCondition> filter = block.isSingleTable() && count.get() < MAX_FILTER_COUNT
                    ? ScanCondition.bindTerm(term, columns, FILTER_FORMS, /* parsesStrings= */ false, block)
                    : Optional.empty();
            filter.ifPresent(_ -> count.incrementAndGet());
            return filter;
        });
    }

    /** Returns whether the SELECT returns one row for each row that passes its filter, in the order of the scan. */
    private boolean mapsRowsInOrder() {
        // DuckDB turns subqueries, which macros may contain, and long IN lists into joins, which may reorder rows.
        Predicate<Node> changesRows = node -> BuiltInFunctions.isAggregate(node)
                || BuiltInFunctions.isSetReturning(node)
                || node.hasClass("WINDOW")
                || node.hasClass("SUBQUERY")
                || node.hasType("DISTINCT_MODIFIER")
                || node.hasType("COMPARE_IN")
                || node.hasType(SqlParser.ARRAY_COMPARISON)
                || node.isCallOf(TokenRewriter.LIKE_ANY)
                || node.isCallOf(TokenRewriter.LIKE_ALL)
                || PgCatalog.hasFunction(node.getFunctionName());
        return block.isSingleTable()
                && !SelectBlock.isGrouped(select)
                && select.getChildren("cte_map").stream().noneMatch(clause -> clause.containsMatch(changesRows));
    }

    private RowOrder extractOrder() {
        List<Node> modifiers = select.getNodes("modifiers");
        List<Node> keys = modifiers.isEmpty() ? List.of() : modifiers.getFirst().getNodes("orders");
        if (keys.size() != 1 || !isTimeColumn(keys.getFirst().getNode("expression")) || isCorrelated()) {
            return RowOrder.UNORDERED;
        }
        select.setField("modifiers", modifiers.subList(1, modifiers.size()));
        return keys.getFirst().hasType("DESCENDING") ? RowOrder.DESCENDING : RowOrder.ASCENDING;
    }

    /** DuckDB runs a correlated subquery as a join with the outer rows, which does not keep the order of the scan. */
    private boolean isCorrelated() {
        List<Node> expressions = new ArrayList<>(select.getChildren("cte_map", "modifiers"));
        expressions.addAll(select.getNodes("modifiers")
                .subList(1, select.getNodes("modifiers").size()));
        return expressions.stream()
                .anyMatch(expression -> expression.containsMatch(node -> node.hasClass("COLUMN_REF")
                        && !BuiltInFunctions.isKeywordFunction(node)
                        && TableColumns.getVisibleColumns(schema).stream()
                                .noneMatch(column -> block.isColumn(node, column.name()))));
    }

    /** Resolves a sort key: a number is a position in the select list, and an alias takes precedence over a column. */
    private boolean isTimeColumn(Node sortKey) {
        List<Node> columns = select.getNodes("select_list").stream()
                .flatMap(this::expandStar)
                .toList();
        List<Node> candidates = IntStream.range(0, columns.size())
                .filter(index -> sortKey.findLiteral("INTEGER").equals(Optional.of(Integer.toString(index + 1)))
                        || sortKey.getTexts("column_names")
                                .equals(List.of(columns.get(index).getText("alias"))))
                .mapToObj(columns::get)
                .toList();
        return (candidates.isEmpty() ? List.of(sortKey) : candidates)
                .stream()
                        .allMatch(candidate ->
                                block.isColumn(candidate, schema.getTimeColumn().name()));
    }

    private Stream<Node> expandStar(Node expression) {
        List<String> columnNames = block.table().hasValue(FromTranslator.VISIBLE_COLUMNS)
                ? block.table().getTexts(FromTranslator.VISIBLE_COLUMNS)
                : Lists.transform(TableColumns.getVisibleColumns(schema), Column::name);
        return expression.hasClass("STAR")
                ? columnNames.stream().map(Nodes::createColumnReference)
                : Stream.of(expression);
    }

    private List<Constant> findLimitTerms() {
        List<Node> modifiers = select.getNodes("modifiers");
        if (modifiers.size() != 1
                || !modifiers.getFirst().hasValue("limit")
                || !modifiers.getFirst().getText("limit_type").equals("ROW_COUNT")) {
            return List.of();
        }
        List<Node> expressions = modifiers.getFirst().getChildren();
        List<Constant> terms = expressions.stream()
                .flatMap(expression -> block.findConstant(expression, PgType.INT8).stream())
                .toList();
        return terms.size() == expressions.size() ? terms : List.of();
    }

    /** Replaces the aggregates by columns of an {@link AggregateSource}, if the workers can compute all of them. */
    private List<Aggregate> extractAggregates() {
        List<Node> calls = block.findInSelectList(BuiltInFunctions::isAggregate);
        for (Node call : calls) {
            if (call.isCallOf("count")
                    && !call.isTrue("distinct")
                    && Lists.transform(call.getArguments(), argument -> argument.findLiteral("INTEGER"))
                            .equals(List.of(Optional.of("1")))) {
                call.setField("arguments", List.of()).setField("function_name", "count_star");
            }
        }
        List<Aggregate> aggregates =
                calls.stream().flatMap(call -> findAggregate(call).stream()).toList();
        int argumentCount =
                calls.stream().mapToInt(call -> call.getArguments().size()).sum();
        int referenceCount = block.findInSelectList(
                        node -> node.hasClass("COLUMN_REF") || node.hasClass("STAR") || node.isQuery())
                .size();
        if (!block.isUnfiltered()
                || SelectBlock.isGrouped(select)
                || aggregates.size() != calls.size()
                || referenceCount != argumentCount
                || !select.getNodes("modifiers").stream().allMatch(modifier -> modifier.hasType("LIMIT_MODIFIER"))) {
            return List.of();
        }
        for (int index = 0; index < calls.size(); index++) {
            calls.get(index).replaceWith(Nodes.createColumnReference(AggregateSource.getColumnName(index)));
        }
        return aggregates;
    }

    private Optional<Aggregate> findAggregate(Node call) {
        List<Node> arguments = call.getArguments();
        if (call.isTrue("distinct")
                || call.hasValue("filter")
                || arguments.size() != (call.isCallOf("count_star") ? 0 : 1)) {
            return Optional.empty();
        }
        return IntStream.range(0, schema.columns().size())
                .filter(index -> arguments.isEmpty()
                        || block.isColumn(
                                arguments.getFirst(),
                                schema.columns().get(index).name()))
                .mapToObj(index -> new Aggregate(
                        call.getFunctionName(),
                        index,
                        schema.columns().get(index).type(),
                        schema.columns().get(index).declaredNumeric()))
                .filter(aggregate -> aggregate.findResultType().isPresent())
                .findFirst();
    }
}
