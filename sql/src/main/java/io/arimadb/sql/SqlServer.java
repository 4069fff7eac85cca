package io.arimadb.sql;

import io.arimadb.coordinator.Coordinator;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.table.TableService;
import io.arimadb.sql.query.DuckDbQueryEngine;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.session.Backend;
import io.arimadb.sql.wire.ConnectionListener;

/** A coordinator's SQL endpoint, which speaks version 3 of the PostgreSQL protocol. */
public final class SqlServer implements AutoCloseable {
    private final Backend backend;
    private final ConnectionListener listener;

    private SqlServer(Backend backend, ConnectionListener listener) {
        this.backend = backend;
        this.listener = listener;
    }

    /** Starts listening. Closing the server closes {@code engine}. */
    public static SqlServer start(Catalog catalog, TableService tables, QueryEngine engine, SqlServerConfig config) {
        Backend backend = Backend.create(catalog, tables, engine);
        try {
            return new SqlServer(backend, new ConnectionListener(config, backend));
        } catch (RuntimeException e) {
            backend.close();
            throw e;
        }
    }

    public static SqlServer start(Coordinator coordinator, SqlServerConfig config) {
        return start(coordinator.getCatalog(), coordinator.getTables(), new DuckDbQueryEngine(coordinator), config);
    }

    public int getPort() {
        return listener.getPort();
    }

    @Override
    public void close() {
        listener.close();
        backend.close();
    }
}
