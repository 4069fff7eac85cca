package io.arimadb.sql.query.process;

import io.arimadb.common.MemoryBudget;
import io.arimadb.sql.query.PlanningMemory;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.duckdb.Database;
import io.arimadb.sql.query.duckdb.ScanSource;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a session's statements in query processes.
 *
 * @param readsTables keeps a user's queries of tables apart from that user's searches and status queries
 * @param planningMemory covers the results instead of {@code budget}, unless it is null
 */
public record RemoteDatabase(
        QueryProcessPool pool,
        MemoryBudget budget,
        QueryContext context,
        boolean readsTables,
        @Nullable PlanningMemory planningMemory)
        implements Database {
    public RemoteDatabase(QueryProcessPool pool, MemoryBudget budget, QueryContext context, boolean readsTables) {
        this(pool, budget, context, readsTables, /* planningMemory= */ null);
    }

    @Override
    public List<ResultColumn> describeQuery(String sql, Function<String, ScanSource> sourcesByName) {
        try (RetryingStatement statement =
                openStatement(Message.of(MessageType.DESCRIBE, sql), null, _ -> null, sourcesByName)) {
            return statement.startStatement().getColumns(0);
        }
    }

    @Override
    public RowCursor executeQuery(
            String sql,
            Function<String, @Nullable String> parametersByName,
            Function<String, ScanSource> sourcesByName,
            ZoneId timeZone) {
        return executeQuery(sql, Optional.empty(), parametersByName, sourcesByName, timeZone);
    }

    @Override
    public RowCursor executeQuery(
            String sql,
            Optional<String> guardedSql,
            Function<String, @Nullable String> parametersByName,
            Function<String, ScanSource> sourcesByName,
            ZoneId timeZone) {
        byte[] seed = StatementRandom.createSeed();
        Function<String, Message> requestFactory =
                text -> Message.of(MessageType.EXECUTE, text, timeZone.getId(), seed);
        RetryingStatement statement = openStatement(
                requestFactory.apply(sql),
                guardedSql.map(requestFactory).orElse(null),
                parametersByName,
                sourcesByName);
        try {
            var _ = statement.startStatement();
            return statement;
        } catch (RuntimeException | Error e) {
            statement.close();
            throw e;
        }
    }

    private RetryingStatement openStatement(
            Message startRequest,
            @Nullable Message guardedRequest,
            Function<String, @Nullable String> parametersByName,
            Function<String, ScanSource> sourcesByName) {
        return new RetryingStatement(
                isDedicated -> new RemoteStatement(
                        isDedicated
                                ? pool.acquireDedicatedProcess(context.getUserIdentity(), readsTables)
                                : pool.acquireProcess(context.getUserIdentity(), readsTables),
                        context,
                        budget,
                        planningMemory,
                        parametersByName,
                        sourcesByName),
                startRequest,
                guardedRequest);
    }
}
