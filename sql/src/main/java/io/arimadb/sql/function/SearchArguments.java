package io.arimadb.sql.function;

import static io.arimadb.sql.query.relation.Parameter.createOptional;
import static io.arimadb.sql.query.relation.Parameter.createRequired;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.fit.FitService;
import io.arimadb.coordinator.fit.SearchRequest;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.model.FitOptions;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.Parameter;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import java.util.Optional;

/** The parameters that select a series and configure a search. */
final class SearchArguments {
    static final Parameter SOURCE_TABLE = createRequired("source_table", PgType.TEXT);
    static final Parameter VALUE_COLUMN = createRequired("value_column", PgType.TEXT);

    /** The time bounds are text, since their type is that of the table's time column. */
    static final Parameter TIME_FROM = createOptional("time_from", PgType.TEXT);

    static final Parameter TIME_TO = createOptional("time_to", PgType.TEXT);

    private static final ImmutableList<Parameter> ROW_PARAMETERS = ImmutableList.of(
            TIME_FROM, TIME_TO, createOptional("on_duplicate", PgType.TEXT), createOptional("on_gap", PgType.TEXT));

    /** These parameters keep their positions, so that no positional argument silently gets another meaning. */
    private static final ImmutableMap<String, String> REMOVAL_ADVICE = ImmutableMap.of(
            "chunk_rows",
            "omit it; the chunk size is now set by --chunk-rows when the cluster is created",
            "lagging",
            "omit it",
            "seed_states",
            "omit it");

    static final ImmutableList<Parameter> SEARCH_PARAMETERS = appendRowParameters(
            SOURCE_TABLE,
            VALUE_COLUMN,
            createRequired("orders", PgType.TEXT),
            createOptional("chunk_rows", PgType.INT8),
            createOptional("include_mean", PgType.BOOL),
            createOptional("initial_values", PgType.TEXT),
            createOptional("lagging", PgType.TEXT),
            createOptional("seed_states", PgType.BOOL),
            createOptional("request_id", PgType.TEXT));

    private SearchArguments() {}

    static String getSourceTableName(FunctionCall call) {
        return call.getArgument(SOURCE_TABLE.name(), String.class);
    }

    static ImmutableList<Parameter> appendRowParameters(Parameter... parameters) {
        return ImmutableList.<Parameter>builder()
                .add(parameters)
                .addAll(ROW_PARAMETERS)
                .build();
    }

    static SearchRequest createRequest(FunctionCall call, String orders) {
        REMOVAL_ADVICE.forEach((name, advice) -> {
            if (call.arguments().containsKey(name)) {
                throw new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "argument %s was removed in release 0.3.0: %s".formatted(name, advice));
            }
        });
        FitOptions defaults = FitOptions.DEFAULT;
        return new SearchRequest(
                call.scope().getContext().getUserIdentity(),
                new SeriesDescriptor(
                        getSourceTableName(call),
                        call.getArgument("value_column", String.class),
                        getKeyRange(call),
                        call.findEnum("on_duplicate", OnDuplicate.class).orElse(OnDuplicate.ERROR),
                        call.findEnum("on_gap", OnGap.class).orElse(null)),
                orders,
                call.findArgument("request_id", String.class).orElse(null),
                defaults.withIncludeMean(
                                call.findArgument("include_mean", Boolean.class).orElse(null))
                        .withInitialValues(call.findEnum("initial_values", FitOptions.InitialValues.class)
                                .orElse(defaults.initialValues())));
    }

    private static KeyRange getKeyRange(FunctionCall call) {
        long firstKey = findKey(call, "time_from").orElse(Long.MIN_VALUE);
        long lastKey = findKey(call, "time_to").orElse(Long.MAX_VALUE);
        if (firstKey > lastKey) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "time_from %s is after time_to %s"
                            .formatted(
                                    call.getArgument("time_from", String.class),
                                    call.getArgument("time_to", String.class)));
        }
        return new KeyRange(firstKey, lastKey);
    }

    private static Optional<Long> findKey(FunctionCall call, String name) {
        return call.findArgument(name, String.class).map(text -> {
            Optional<ColumnType> originalType = findOriginalTimeType(call);
            if (originalType.isPresent()) {
                return parseKey(call, name, originalType.get(), text);
            }
            Column column = call.scope()
                    .getTables()
                    .getTable(getSourceTableName(call))
                    .schema()
                    .getTimeColumn();
            try {
                return parseKey(call, name, column.type(), text);
            } catch (ArimadbException e) {
                throw new ArimadbException(
                        e.getCode(),
                        "%s must be a value of the time column \"%s\": %s"
                                .formatted(name, column.name(), e.getMessage()),
                        e);
            }
        });
    }

    /** A repeated {@code request_id} must find its search even if the table has since been dropped or replaced. */
    private static Optional<ColumnType> findOriginalTimeType(FunctionCall call) {
        FitService fits = call.scope().getFits();
        return call.findArgument("request_id", String.class)
                .flatMap(
                        requestId -> fits.findSearchId(call.scope().getContext().getUserIdentity(), requestId))
                .map(searchId -> fits.getSearchFits(searchId).getFirst().timeColumnType());
    }

    private static long parseKey(FunctionCall call, String name, ColumnType timeType, String text) {
        return ColumnTypes.parseBound(
                timeType, text, call.scope().getContext().getTimeZone(), name.equals(TIME_FROM.name()));
    }
}
