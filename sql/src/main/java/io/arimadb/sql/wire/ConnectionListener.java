package io.arimadb.sql.wire;

import com.google.common.base.Stopwatch;
import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.GuardedTask;
import io.arimadb.sql.SqlServerConfig;
import io.arimadb.sql.auth.ServerTls;
import io.arimadb.sql.protocol.ConnectionException;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.session.Backend;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Accepts connections and serves each on its own platform thread.
 *
 * <p>A virtual thread would not do: interrupting one to cancel its statement closes the socket on which it is blocked.
 */
public final class ConnectionListener implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionListener.class);

    /** Sockets allowed beyond the session limit, for authentication and cancel requests. */
    private static final int EXTRA_SOCKET_COUNT = 500;

    private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

    private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(10);
    /** The time for the drained sessions to send their error. A socket that has not logged in may never get one. */
    private static final Duration LAST_ERROR_TIMEOUT = Duration.ofMillis(500);

    private final SqlServerConfig config;
    private final Backend backend;
    private final @Nullable ServerTls tls;
    private final ServerSocket serverSocket;
    private final SessionRegistry sessions;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final ExecutorService sessionThreads = Executors.newThreadPerTaskExecutor(Thread.ofPlatform()
            .name("sql-session-", 1)
            .stackSize(QueryEngine.THREAD_STACK_BYTES)
            .daemon()
            .factory());
    private final Thread acceptThread;

    /** Starts listening. */
    public ConnectionListener(SqlServerConfig config, Backend backend) {
        this.config = config;
        this.backend = backend;
        this.tls = config.tlsFiles() == null ? null : new ServerTls(config.tlsFiles());
        this.serverSocket = bindSocket(config);
        this.sessions = new SessionRegistry(config.maxConnectionCount(), backend.catalog());
        this.acceptThread = Thread.ofPlatform().name("sql-accept").daemon().start(this::acceptConnections);
    }

    private static ServerSocket bindSocket(SqlServerConfig config) {
        try {
            InetAddress address = InetAddress.getByName(config.bindHost());
            if (!address.isLoopbackAddress() && config.tlsFiles() == null) {
                throw new ArimadbException(
                        ErrorCode.INVALID_PARAMETER_VALUE,
                        "listening on " + config.bindHost() + " requires TLS, since it is not a loopback address");
            }
            return new ServerSocket(config.port(), EXTRA_SOCKET_COUNT, address);
        } catch (IOException e) {
            throw new ArimadbException(
                    ErrorCode.IO_ERROR,
                    "cannot listen on " + config.bindHost() + ':' + config.port() + ": " + e.getMessage(),
                    e);
        }
    }

    public int getPort() {
        return serverSocket.getLocalPort();
    }

    private void acceptConnections() {
        GuardedTask task = new GuardedTask("accept connection", this::acceptConnection);
        while (!serverSocket.isClosed()) {
            if (!task.tryRun()) {
                Blocking.sleep(ACCEPT_RETRY_DELAY);
            }
        }
    }

    private void acceptConnection() throws IOException {
        Socket socket;
        try {
            socket = serverSocket.accept();
        } catch (IOException e) {
            if (serverSocket.isClosed()) {
                return;
            }
            throw e;
        }
        if (sockets.size() - EXTRA_SOCKET_COUNT >= config.maxConnectionCount()) {
            socket.close();
            return;
        }
        sockets.add(socket);
        try {
            sessionThreads.execute(() -> serveSocket(socket));
        } catch (RuntimeException | Error e) {
            sockets.remove(socket);
            socket.close();
            throw e;
        }
    }

    private void serveSocket(Socket socket) {
        try (socket) {
            new ClientConnection(socket, config, tls, backend, sessions).serveClient();
        } catch (IOException | ConnectionException e) {
            LOGGER.debug("Lost the connection from {}: {}", socket.getRemoteSocketAddress(), e.toString());
        } finally {
            sockets.remove(socket);
        }
    }

    static void closeQuietly(Closeable socket) {
        try {
            socket.close();
        } catch (IOException e) {
            LOGGER.debug("Cannot close a socket", e);
        }
    }

    /** Returns once each session has ended its transaction and been told to reconnect, or after {@code timeout}. Cancel requests still work. */
    public void drainSessions(Duration timeout) {
        sessions.drainSessions();
        if (!waitUntil(() -> sessions.getSessionCount() == 0, timeout)) {
            LOGGER.warn(
                    "Closing {} sessions whose transactions did not end within {} s",
                    sessions.getSessionCount(),
                    timeout.toSeconds());
        }
        var _ = waitUntil(() -> sockets.stream().allMatch(Socket::isOutputShutdown), LAST_ERROR_TIMEOUT);
    }

    private static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (!condition.getAsBoolean()) {
            if (stopwatch.elapsed().compareTo(timeout) >= 0) {
                return false;
            }
            Blocking.sleep(DRAIN_POLL_INTERVAL);
        }
        return true;
    }

    /** Closes all connections, which aborts their transactions. */
    @Override
    public void close() {
        closeQuietly(serverSocket);
        Uninterruptibles.joinUninterruptibly(acceptThread);
        sockets.forEach(ConnectionListener::closeQuietly);
        sessions.cancelAllStatements();
        sessionThreads.shutdown();
        if (!Uninterruptibles.awaitTerminationUninterruptibly(sessionThreads, SHUTDOWN_TIMEOUT)) {
            LOGGER.warn("{} sessions did not end within {}", sockets.size(), SHUTDOWN_TIMEOUT);
        }
    }
}
