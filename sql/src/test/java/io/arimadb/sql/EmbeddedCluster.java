package io.arimadb.sql;

import static org.awaitility.Awaitility.await;

import com.google.common.base.Suppliers;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.Coordinator;
import io.arimadb.coordinator.catalog.User;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.sql.auth.ScramVerifier;
import io.arimadb.sql.server.SqlServer;
import io.arimadb.worker.Worker;
import io.arimadb.worker.WorkerConfig;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** One coordinator, one worker and a SQL server inside the test JVM. */
public final class EmbeddedCluster {
    public static final String HOST = "127.0.0.1";
    public static final String PASSWORD = "administrator password";

    // Below the ephemeral range and below the range of local clusters.
    private static final int FIRST_PORT = 14_000;
    private static final int LAST_PORT = 16_999;
    private static final int MAX_START_ATTEMPTS = 10;
    private static final Supplier<EmbeddedCluster> SHARED = Suppliers.memoize(EmbeddedCluster::new);

    private final Path directory =
            Path.of(System.getProperty("java.io.tmpdir"), "arimadb-embedded-" + UUID.randomUUID());
    private final Coordinator coordinator;
    private final Worker worker;
    private final SqlServer server;
    private NodeAddress coordinatorAddress;

    private EmbeddedCluster() {
        coordinator = retryOnBindFailure(this::startCoordinator);
        worker = retryOnBindFailure(this::startWorker);
        server = SqlServer.start(coordinator, new SqlServerConfig(HOST, 0, null));
        Runtime.getRuntime().addShutdownHook(new Thread(this::stopCluster));
        await().atMost(Duration.ofMinutes(5))
                .until(() -> coordinator.isReady()
                        && worker.isJoined()
                        && !coordinator.getMembership().getLiveWorkers().isEmpty());
    }

    /** Returns the cluster that all tests of this JVM share. They must use distinct table and user names. */
    public static EmbeddedCluster getShared() {
        return SHARED.get();
    }

    public Coordinator getCoordinator() {
        return coordinator;
    }

    public int getPort() {
        return server.getPort();
    }

    /** Connects as the administrator. */
    public Connection connect() throws SQLException {
        return connect(getPort(), Map.of());
    }

    /** Connects as a user who is no administrator, and creates that user if necessary. */
    public Connection connectAnalyst(int port, String name) throws SQLException {
        if (coordinator.getCatalog().read().findUser(name).isEmpty()) {
            try (Connection administrator = connect();
                    var statement = administrator.createStatement()) {
                statement.execute("CREATE USER %s PASSWORD '%s'".formatted(name, PASSWORD));
            }
        }
        return connect(port, Map.of("user", name));
    }

    /** Connects with driver {@code properties}, which may override the administrator's credentials. */
    public static Connection connect(int port, Map<String, String> properties) throws SQLException {
        Properties allProperties = new Properties();
        allProperties.putAll(Map.of(
                "user",
                User.FIRST_ADMINISTRATOR,
                "password",
                PASSWORD,
                "connectTimeout",
                "300",
                "sslResponseTimeout",
                "300000"));
        allProperties.putAll(properties);
        return DriverManager.getConnection("jdbc:postgresql://" + HOST + ':' + port + "/arimadb", allProperties);
    }

    private Coordinator startCoordinator() {
        coordinatorAddress = chooseAddress();
        NodeAddress raftAddress = chooseAddress();
        return Coordinator.start(new CoordinatorConfig(
                directory.resolve("coordinator-" + raftAddress.port()),
                0,
                HOST,
                coordinatorAddress.port(),
                raftAddress.port(),
                List.of(new CoordinatorConfig.Peer(coordinatorAddress, raftAddress)),
                1,
                1024,
                ScramVerifier.createVerifier(PASSWORD),
                CoordinatorConfig.DEFAULT_FIT_WAIT_TIMEOUT,
                null,
                false));
    }

    private Worker startWorker() {
        NodeAddress address = chooseAddress();
        return Worker.start(new WorkerConfig(
                directory.resolve("worker-" + address.port()),
                address,
                address,
                "",
                List.of(coordinatorAddress),
                2,
                512L << 20,
                0,
                null,
                0));
    }

    private static NodeAddress chooseAddress() {
        while (true) {
            int port = ThreadLocalRandom.current().nextInt(FIRST_PORT, LAST_PORT + 1);
            try (ServerSocket probe = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
                return new NodeAddress(HOST, probe.getLocalPort());
            } catch (IOException e) {
                // The port is in use, so the loop draws another.
            }
        }
    }

    /** Another process can take a port between the probe and the bind. */
    private static <T> T retryOnBindFailure(Supplier<T> starter) {
        for (int attempt = 1; ; attempt++) {
            try {
                return starter.get();
            } catch (ArimadbException e) {
                if (e.getCode() != ErrorCode.IO_ERROR || attempt == MAX_START_ATTEMPTS) {
                    throw e;
                }
            }
        }
    }

    private void stopCluster() {
        server.close();
        worker.close();
        coordinator.close();
        try {
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
