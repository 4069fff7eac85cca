package io.arimadb.sql.function;

import static io.arimadb.sql.query.relation.Parameter.createOptional;
import static io.arimadb.sql.query.relation.Parameter.createRequired;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.SearchCleanupCommands;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.expression.type.PgInterval;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.relation.FunctionAccess;
import io.arimadb.sql.query.relation.FunctionCall;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.SqlFunction;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** The functions that delete old searches in bulk. They commit at once, whatever the session's transaction does. */
final class SearchCleanupFunctions {
    static final SqlFunction<Long> DELETE_SEARCHES = new SqlFunction<>(
            "arima_delete_searches",
            FunctionAccess.CHANGES_STATE,
            List.of(
                    createRequired("finished_before", PgType.TIMESTAMPTZ),
                    createOptional("source_table", PgType.TEXT),
                    createOptional("owner", PgType.TEXT)),
            new RowType<Long>().withColumn("search_count", PgType.INT8, count -> count),
            SearchCleanupFunctions::deleteSearches);

    static final SqlFunction<Optional<PgInterval>> SET_RETENTION = new SqlFunction<>(
            "arimadb_set_search_retention",
            FunctionAccess.CHANGES_STATE,
            List.of(createOptional("retention", PgType.INTERVAL)),
            new RowType<Optional<PgInterval>>()
                    .withColumn("search_retention", PgType.INTERVAL, retention -> retention.orElse(null)),
            SearchCleanupFunctions::setRetention);

    /** Lets a waiting client read the outcome of its search. */
    private static final Duration MIN_RETENTION = Duration.ofMinutes(1);

    private static final Duration MAX_RETENTION = Duration.ofDays(36_000);

    private SearchCleanupFunctions() {}

    private static List<Long> deleteSearches(FunctionCall call) {
        UserIdentity actor = call.getActor();
        return List.of(call.executeCommand(
                SearchCleanupCommands.deleteSearches(
                        actor,
                        call.getArgument("finished_before", Instant.class),
                        call.findArgument("source_table", String.class),
                        call.findArgument("owner", String.class).orElse(actor.name())),
                "searches were deleted"));
    }

    private static List<Optional<PgInterval>> setRetention(FunctionCall call) {
        Optional<PgInterval> interval = call.findArgument("retention", PgInterval.class);
        Duration retention =
                interval.map(SearchCleanupFunctions::checkRetention).orElse(Duration.ZERO);
        var _ = call.executeCommand(
                SearchCleanupCommands.setRetention(call.getActor(), retention), "the retention of searches was set");
        return List.of(interval);
    }

    private static Duration checkRetention(PgInterval interval) {
        Duration retention = interval.toDuration();
        if (retention.compareTo(MIN_RETENTION) < 0 || retention.compareTo(MAX_RETENTION) > 0) {
            throw new ArimadbException(
                    ErrorCode.INVALID_PARAMETER_VALUE,
                    "retention must be from 1 minute to 100 years, or NULL to keep all searches");
        }
        return retention;
    }
}
