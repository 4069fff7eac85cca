package io.arimadb.sql.function;

import static io.arimadb.sql.query.relation.Parameter.createOptional;
import static io.arimadb.sql.query.relation.Parameter.createRequired;

import com.google.common.base.Suppliers;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.fit.FitService;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.layout.SeriesSelection;
import io.arimadb.coordinator.option.OptionContext;
import io.arimadb.coordinator.option.OptionValues;
import io.arimadb.coordinator.option.SearchOption;
import io.arimadb.coordinator.option.SearchOption.Scope;
import io.arimadb.coordinator.option.SearchOptions;
import io.arimadb.coordinator.table.KeySelection;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RankRange;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The parameters that select a series and configure a search. */
final class SearchArguments {
    static final Parameter SOURCE_TABLE = createRequired("source_table", PgType.TEXT);
    static final Parameter VALUE_COLUMN = createRequired("value_column", PgType.TEXT);

    /** These parameters keep their positions, so that no positional argument silently gets another meaning. */
    private static final ImmutableMap<String, String> REMOVAL_ADVICE = ImmutableMap.of(
            "chunk_rows",
            "omit it; the chunk size is now set by --chunk-rows when the cluster is created",
            "lagging",
            "omit it",
            "seed_states",
            "omit it");

    static final ImmutableList<Parameter> SEARCH_PARAMETERS = appendOptions(
            Scope.SEARCH,
            SOURCE_TABLE,
            VALUE_COLUMN,
            createRequired("orders", PgType.TEXT),
            createOptional("chunk_rows", PgType.INT8),
            toParameter(SearchOptions.INCLUDE_MEAN),
            toParameter(SearchOptions.INITIAL_VALUES),
            createOptional("lagging", PgType.TEXT),
            createOptional("seed_states", PgType.BOOL));

    private SearchArguments() {}

    static String getSourceTableName(FunctionCall call) {
        return call.getArgument(SOURCE_TABLE.name(), String.class);
    }

    static Parameter toParameter(SearchOption<?> option) {
        return createOptional(option.name(), option.type().sqlType());
    }

    /** Returns {@code parameters}, and then the other options up to {@code scope}. */
    static ImmutableList<Parameter> appendOptions(Scope scope, Parameter... parameters) {
        return Stream.concat(
                        Stream.of(parameters),
                        SearchOptions.ALL.stream()
                                .filter(option -> option.scope().compareTo(scope) <= 0)
                                .map(SearchArguments::toParameter))
                .distinct()
                .collect(ImmutableList.toImmutableList());
    }

    static SearchRequest createRequest(FunctionCall call, String orders) {
        REMOVAL_ADVICE.forEach((name, advice) -> {
            if (call.arguments().containsKey(name)) {
                throw new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "argument %s was removed in release 0.3.0: %s".formatted(name, advice));
            }
        });
        return new SearchRequest(
                call.scope().getContext().getUserIdentity(),
                getSourceTableName(call),
                call.getArgument(VALUE_COLUMN.name(), String.class),
                orders,
                parseOptions(call, Suppliers.memoize(() -> getTimeType(call))));
    }

    /** As {@link #createRequest}, for a function of one sequence. It selects the only series with rows of a table that has had others. */
    static SearchRequest createSequenceRequest(FunctionCall call, String orders) {
        SearchRequest request = createRequest(call, orders);
        return request.series().selection().equals(SeriesSelection.NONE)
                        && call.scope()
                                .getTables()
                                .findUnconfirmedTable(request.tableName())
                                .filter(table -> table.series().size() > 1)
                                .isPresent()
                ? findOnlySeries(call.scope().getTables(), request.tableName())
                        .map(id -> request.withDefault(SearchOptions.SERIES_IDS, List.of(id)))
                        .orElse(request)
                : request;
    }

    /** Returns the id of the series that has all rows of a keyed table, if there is one. */
    private static Optional<String> findOnlySeries(ReadView tables, String tableName) {
        TableSchema schema = tables.getTable(tableName).schema();
        TableSnapshot table = tables.findUnconfirmedTable(tableName).orElseThrow();
        return findAnyId(tables, table, new KeySelection(KeyRangeSet.ALL, List.of()))
                .filter(id -> {
                    int ordinal = SeriesSelection.findOrdinal(table.series(), schema, id);
                    List<RankRange> others = new ArrayList<>();
                    if (ordinal > 0) {
                        others.add(new RankRange(0, ordinal - 1));
                    }
                    if (ordinal + 1 < table.series().size()) {
                        others.add(new RankRange(ordinal + 1, table.series().size() - 1));
                    }
                    return findAnyId(tables, table, KeySelection.selectSeries(table, others, List.of(TimeRange.ALL)))
                            .isEmpty();
                });
    }

    private static Optional<String> findAnyId(ReadView tables, TableSnapshot table, KeySelection rows) {
        if (rows.keys().isEmpty()) {
            return Optional.empty();
        }
        int columnIndex =
                table.schema().getColumnIndex(table.schema().getSeriesColumn().name());
        try (RowCursor cursor = tables.scanRows(new ScanRequest(
                table.name(), List.of(columnIndex), rows.keys(), rows.filters(), ScanRequest.RowOrder.UNORDERED, 1))) {
            return Optional.ofNullable(cursor.readBatch()).map(batch -> String.valueOf(batch.getValue(0, 0)));
        }
    }

    /** Returns the arguments of {@code call} that are options of a search. */
    static OptionValues parseOptions(FunctionCall call, Supplier<ColumnType> timeType) {
        ZoneId sessionZone = call.timeZone();
        Map<String, String> texts = new HashMap<>();
        SearchOptions.ALL.forEach(option -> call.findArgument(option.name(), Object.class)
                .ifPresent(value ->
                        texts.put(option.name(), option.type().sqlType().formatText(value, sessionZone))));
        return OptionValues.parse(texts, new OptionContext(timeType, sessionZone));
    }

    /** A repeated {@code request_id} must find its search even if the table has since been dropped or replaced. */
    private static ColumnType getTimeType(FunctionCall call) {
        FitService fits = call.scope().getFits();
        return call.findArgument(SearchOptions.REQUEST_ID.name(), String.class)
                .flatMap(
                        requestId -> fits.findSearchId(call.scope().getContext().getUserIdentity(), requestId))
                .map(searchId -> fits.getSearchFits(searchId).getFirst().timeColumnType())
                .orElseGet(() -> call.scope()
                        .getTables()
                        .getTable(getSourceTableName(call))
                        .schema()
                        .getTimeColumn()
                        .type());
    }
}
