package io.arimadb.sql.session;

import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.table.TableService;
import io.arimadb.sql.query.QueryEngine;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;

/** The services that all sessions of a server share. {@code timer} runs timeouts. */
public record Backend(Catalog catalog, TableService tables, QueryEngine engine, ScheduledExecutorService timer)
        implements AutoCloseable {
    /** Takes ownership of {@code engine}. */
    public static Backend create(Catalog catalog, TableService tables, QueryEngine engine) {
        ScheduledThreadPoolExecutor timer = new ScheduledThreadPoolExecutor(
                1, Thread.ofPlatform().name("sql-timer").daemon().factory());
        timer.setRemoveOnCancelPolicy(true);
        return new Backend(catalog, tables, engine, timer);
    }

    @Override
    public void close() {
        timer.shutdownNow();
        engine.close();
    }
}
