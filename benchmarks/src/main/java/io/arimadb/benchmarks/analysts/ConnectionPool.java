package io.arimadb.benchmarks.analysts;

import io.arimadb.benchmarks.Tasks.CheckedFunction;
import io.arimadb.cli.client.Endpoint;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/** One user's connections. Unbounded, since an open-loop request must never wait for an earlier one. Thread-safe. */
final class ConnectionPool implements AutoCloseable {
    private static final int VALIDATION_TIMEOUT_SECONDS = 10;

    private final Deque<Connection> idleConnections = new ConcurrentLinkedDeque<>();
    private final Endpoint endpoint;

    ConnectionPool(Endpoint endpoint, int initialCount) throws SQLException {
        this.endpoint = endpoint;
        for (int i = 0; i < initialCount; i++) {
            idleConnections.push(endpoint.connect());
        }
    }

    /** Skips the connections to a coordinator that has died. Discards the connection if {@code function} throws. */
    <T> T callWithConnection(CheckedFunction<Connection, T> function) throws Exception {
        Connection idleConnection = idleConnections.poll();
        while (idleConnection != null && !idleConnection.isValid(VALIDATION_TIMEOUT_SECONDS)) {
            idleConnection.close();
            idleConnection = idleConnections.poll();
        }
        Connection connection = idleConnection == null ? endpoint.connect() : idleConnection;
        try {
            T result = function.apply(connection);
            idleConnections.push(connection);
            return result;
        } catch (Exception e) {
            connection.close();
            throw e;
        }
    }

    @Override
    public void close() throws SQLException {
        for (Connection connection : idleConnections) {
            connection.close();
        }
    }
}
