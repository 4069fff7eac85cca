package io.arimadb.sql.session;

import io.arimadb.common.FairExecutor;
import io.arimadb.common.KeyedSemaphore;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.TableService;
import io.arimadb.expression.SqlLimits;
import io.arimadb.sql.query.QueryEngine;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/** The services that all sessions of a server share. {@code timer} runs timeouts. */
public record Backend(
        Catalog catalog,
        TableService tables,
        QueryEngine engine,
        MemoryBudget budget,
        KeyedSemaphore<UserIdentity> scanPermits,
        ScheduledExecutorService timer,
        FairExecutor copyExecutor)
        implements AutoCloseable {
    /** This many threads parse faster than one session thread reads its socket. */
    private static final int MAX_COPY_THREAD_COUNT = 12;

    /** Takes ownership of {@code engine}. */
    public static Backend create(Catalog catalog, TableService tables, QueryEngine engine, MemoryBudget budget) {
        ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("sql-timer").daemon().factory());
        timer.setRemoveOnCancelPolicy(true);
        int copyThreadCount =
                Math.min(MAX_COPY_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
        return new Backend(
                catalog,
                tables,
                engine,
                budget,
                new KeyedSemaphore<>(SqlLimits.ADMISSION_PERMIT_COUNT),
                timer,
                new FairExecutor("sql-copy", copyThreadCount));
    }

    @Override
    public void close() {
        timer.shutdownNow();
        copyExecutor.close();
        engine.close();
    }
}
