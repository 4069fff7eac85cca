package io.arimadb.sql.server;

import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.Coordinator;
import io.arimadb.sql.SqlServerConfig;
import io.arimadb.sql.engine.DuckDbQueryEngine;
import io.arimadb.sql.session.Backend;
import io.arimadb.sql.wire.ConnectionListener;
import java.time.Duration;
import java.util.Optional;

/** A coordinator's SQL endpoint, which speaks version 3 of the PostgreSQL protocol. */
public final class SqlServer implements AutoCloseable {
    private final Backend backend;
    private final ConnectionListener listener;
    private final ServerWarmUp warmUp;

    private SqlServer(Backend backend, ConnectionListener listener, ServerWarmUp warmUp) {
        this.warmUp = warmUp;
        this.backend = backend;
        this.listener = listener;
    }

    /** Starts listening.  */
    public static SqlServer start(Coordinator coordinator, SqlServerConfig config) {
        MemoryBudget budget = coordinator.getMemoryBudget();
        Backend backend = Backend.create(
                coordinator.getCatalog(),
                coordinator.getTables(),
                new DuckDbQueryEngine(coordinator, budget, coordinator.getDataDirectory()),
                budget);
        try {
            return new SqlServer(
                    backend, new ConnectionListener(config, backend), new ServerWarmUp(backend, config.tlsFiles()));
        } catch (RuntimeException e) {
            backend.close();
            throw e;
        }
    }

    public int getPort() {
        return listener.getPort();
    }

    /** Describes why queries cannot run, if so. It does not block. */
    public Optional<String> findFault() {
        return backend.engine().findFault();
    }

    /** See {@link ConnectionListener#drainSessions}. */
    public void drainSessions(Duration timeout) {
        listener.drainSessions(timeout);
    }

    @Override
    public void close() {
        warmUp.close();
        listener.close();
        backend.close();
    }
}
