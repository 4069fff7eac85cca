package io.arimadb.sql.query.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ObjectArrays;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.arimadb.common.Blocking;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.duckdb.Scan;
import io.arimadb.sql.query.duckdb.ScanSource;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.translate.FromTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query whose tables are all {@link Source}s.
 *
 * @param outline what the coordinator computes from the sources
 * @param wholeQuery the source of the same rows in any order, if the workers can compute all of them
 */
record CompiledSelect(
        SelectOutline outline,
        List<ResultColumn> columns,
        Function<Execution, RowCursor> executor,
        Optional<FragmentSource> wholeQuery) {
    CompiledSelect(Node query, List<ResultColumn> columns, Function<Execution, RowCursor> executor) {
        this(SelectOutline.describeQuery(query), columns, executor, Optional.empty());
    }

    /**
     * Returns a plan without DuckDB if {@code query} only selects columns of one source, as
     * {@code SELECT * FROM arima_fit(...)} does. That saves milliseconds (journal/query-engine.md). The rows of a function may
     * also be tested for a NULL in one column, as with {@code WHERE error IS NULL}, which spares them two conversions.
     */
    static Optional<CompiledSelect> findProjection(Node query, Map<String, Source> sources) {
        Node table = query.findNode("from_table").orElse(null);
        if (table == null
                || table.hasValue("column_name_alias")
                || table.hasValue(FromTranslator.VISIBLE_COLUMNS)
                || !table.hasValue("source_name")
                || hasOtherClauses(query, "where_clause")) {
            return Optional.empty();
        }
        String sourceName = table.getText("source_name");
        Source source = requireNonNull(sources.get(sourceName));
        List<ResultColumn> sourceColumns = source.getColumns();
        List<ResultColumn> columns = new ArrayList<>();
        List<Integer> columnIndexes = new ArrayList<>();
        for (Node expression : query.getNodes("select_list")) {
            List<Integer> matches = findColumnIndexes(expression, sourceColumns);
            if (matches.isEmpty() || source instanceof AggregateSource) {
                return Optional.empty();
            }
            for (int index : matches) {
                ResultColumn column = sourceColumns.get(index);
                columns.add(expression.hasClass("STAR") ? column : column.withName(expression.getText("alias")));
                columnIndexes.add(index);
            }
        }
        Function<ScanSource, Scan> opener = scans -> scans.opener().apply(columnIndexes);
        if (query.findNode("where_clause").orElse(null) instanceof Node condition) {
            boolean selectsNulls = condition.hasType("OPERATOR_IS_NULL");
            List<Integer> testedIndexes = (selectsNulls || condition.hasType("OPERATOR_IS_NOT_NULL"))
                            && !condition.getChildren().getFirst().hasClass("STAR")
                    ? findColumnIndexes(condition.getChildren().getFirst(), sourceColumns)
                    : List.of();
            if (testedIndexes.size() != 1 || !(source instanceof FunctionSource<?>)) {
                return Optional.empty();
            }
            opener = scans -> openFilteredScan(scans, columnIndexes, testedIndexes.getFirst(), selectsNulls);
        }
        Function<Execution, Scan> scanFactory = opener.compose(execution -> execution.getScanSource(sourceName));
        return Optional.of(new CompiledSelect(query, List.copyOf(columns), scanFactory.andThen(Scan::toCursor)));
    }

    private static Scan openFilteredScan(
            ScanSource source, List<Integer> columnIndexes, int testedIndex, boolean selectsNulls) {
        Scan scan = source.opener()
                .apply(Stream.concat(columnIndexes.stream(), Stream.of(testedIndex))
                        .toList());
        int columnCount = columnIndexes.size();
        return Scan.ofRows(Streams.stream(scan.getRows())
                .filter(row -> {
                    Blocking.checkInterrupted();
                    return (row.get(columnCount) == null) == selectsNulls;
                })
                .map(row -> row.subList(0, columnCount))
                .onClose(scan::close));
    }

    /**
     * Returns a plan without DuckDB if {@code query} only selects integer literals, as a connection pool's
     * {@code SELECT 1} does. Such a check then neither waits for a query process nor occupies one.
     */
    static Optional<CompiledSelect> findIntegerRow(Node query, List<ResultColumn> columns) {
        if (query.findNode("from_table").filter(table -> table.hasType("EMPTY")).isEmpty() || hasOtherClauses(query)) {
            return Optional.empty();
        }
        List<@Nullable Object> row = new ArrayList<>();
        for (Node expression : query.getNodes("select_list")) {
            Optional<Integer> value = expression.findLiteral("INTEGER").map(Ints::tryParse);
            if (value.isEmpty() || columns.get(row.size()).type() != PgType.INT4) {
                return Optional.empty();
            }
            row.add(value.get());
        }
        return Optional.of(new CompiledSelect(
                query, columns, _ -> Scan.ofRows(Stream.of(row)).toCursor()));
    }

    private static boolean hasOtherClauses(Node select, String... allowedFields) {
        return select.getNode("cte_map").hasValue("map")
                || !select.getChildren(ObjectArrays.concat(
                                new String[] {"cte_map", "select_list", "from_table"}, allowedFields, String.class))
                        .isEmpty()
                || SelectBlock.isGrouped(select);
    }

    private static List<Integer> findColumnIndexes(Node expression, List<ResultColumn> columns) {
        boolean isPlainStar = expression.hasClass("STAR")
                && expression.getChildren().isEmpty()
                && !expression.hasValue("relation_name")
                && !expression.hasValue("exclude_list");
        return IntStream.range(0, columns.size())
                .filter(index -> isPlainStar
                        || expression
                                .getTexts("column_names")
                                .equals(List.of(columns.get(index).name())))
                .boxed()
                .toList();
    }
}
