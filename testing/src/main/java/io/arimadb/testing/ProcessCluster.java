package io.arimadb.testing;

import com.google.common.base.Suppliers;
import io.arimadb.cli.client.Endpoint;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.cli.cluster.LocalCluster;
import io.arimadb.cli.cluster.LocalNode;
import io.arimadb.cli.cluster.Role;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A temporary cluster of real processes on this JVM's class path. Closing it, or the exit of this JVM, kills the
 * processes and deletes their data.
 */
public final class ProcessCluster implements AutoCloseable {
    /** Gives the series of the tests hundreds of chunks. */
    public static final int CHUNK_ROWS = 256;

    private static final Supplier<ProcessCluster> SHARED = Suppliers.memoize(() -> start(1, 3));

    private final LaunchSettings settings;
    private volatile LocalCluster cluster;

    private ProcessCluster(LocalCluster cluster, LaunchSettings settings) {
        this.cluster = cluster;
        this.settings = settings;
    }

    /**
     * Returns the cluster of one coordinator and three workers that the tests of this JVM share; the first call starts
     * it. Its users choose unique table and user names, inject no faults and do not close it.
     */
    public static ProcessCluster getShared() {
        return SHARED.get();
    }

    /** Starts a cluster with two segments per worker, {@link #CHUNK_ROWS} and {@link TestLaunchSettings}. */
    public static ProcessCluster start(int coordinatorCount, int workerCount) {
        return start(coordinatorCount, workerCount, CHUNK_ROWS);
    }

    public static ProcessCluster start(int coordinatorCount, int workerCount, int chunkRows) {
        return start(
                new ClusterOptions(0, coordinatorCount, workerCount, 2, null, chunkRows), new TestLaunchSettings());
    }

    /** Returns once every coordinator serves SQL and sees every worker. */
    public static ProcessCluster start(ClusterOptions options, LaunchSettings settings) {
        return start(options, settings, _ -> {});
    }

    /** Calls {@code initializer} with the cluster's directory before any process starts, to write nodes' files. */
    public static ProcessCluster start(ClusterOptions options, LaunchSettings settings, Consumer<Path> initializer) {
        ProcessCluster result = configure(options, settings, initializer);
        try {
            result.startStoppedNodes();
            return result;
        } catch (RuntimeException e) {
            result.close();
            throw e;
        }
    }

    /** Like {@link #start(ClusterOptions, LaunchSettings, Consumer)}, but starts no process. */
    public static ProcessCluster configure(
            ClusterOptions options, LaunchSettings settings, Consumer<Path> initializer) {
        ProcessCluster result;
        try {
            Path directory = Files.createTempDirectory("arimadb-cluster-");
            LocalCluster.configure(directory, options, settings, true);
            initializer.accept(directory);
            // The second call reads the password file, which the initializer may have replaced.
            result = new ProcessCluster(LocalCluster.configure(directory, options, settings, true), settings);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Runtime.getRuntime().addShutdownHook(new Thread(result::close));
        return result;
    }

    /** Launches the nodes that are down, and waits until the whole cluster is ready. No node may be paused. */
    public void startStoppedNodes() {
        try {
            cluster.start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Adds workers, and starts them together with any node that is down. */
    public void addWorkers(int count) throws IOException {
        applyOptions(new ClusterOptions(null, null, getWorkers().size() + count, null, null));
    }

    /** Starts the nodes that are down, and makes the cluster continue with {@code count} coordinators. */
    public void setCoordinatorCount(int count) throws IOException {
        applyOptions(new ClusterOptions(null, count, null, null, null));
    }

    private void applyOptions(ClusterOptions options) throws IOException {
        cluster = LocalCluster.configure(getDirectory(), options, settings, true);
        cluster.start();
    }

    /** Returns the directory that the {@code --data-dir} option of the commands takes. */
    public Path getDirectory() {
        return cluster.getDirectory();
    }

    public List<ProcessNode> getCoordinators() {
        return getNodes(Role.COORDINATOR);
    }

    public List<ProcessNode> getWorkers() {
        return getNodes(Role.WORKER);
    }

    /** Connects as the administrator to the first coordinator that accepts the connection. */
    public Connection connect() throws SQLException {
        return getEndpoint().connect();
    }

    public Connection connect(String user, String password) throws SQLException {
        return Endpoint.of(getEndpoint().addresses(), user, password).connect();
    }

    /** Connects as the administrator to one coordinator. */
    public Connection connect(int coordinatorIndex) throws SQLException {
        return Endpoint.of(
                        LocalCluster.HOST + ":" + getSqlPort(coordinatorIndex), Endpoint.ADMINISTRATOR, getPassword())
                .connect();
    }

    /** Returns the multi-host JDBC URL and the administrator's credentials. */
    public Endpoint getEndpoint() {
        return cluster.getEndpoint();
    }

    public String getPassword() {
        return cluster.getPassword();
    }

    public int getSqlPort(int coordinatorIndex) {
        return cluster.getSqlPorts().get(coordinatorIndex);
    }

    /** Returns the variables with which psql, psycopg2 and arimadb reach the first coordinator as the administrator. */
    public Map<String, String> getClientEnvironment() {
        return Map.of(
                "PGHOST", LocalCluster.HOST,
                "PGPORT", Integer.toString(getSqlPort(0)),
                "PGUSER", Endpoint.ADMINISTRATOR,
                "PGDATABASE", Endpoint.DATABASE,
                "PGPASSFILE", cluster.getPgpassFile().toString());
    }

    /** Keeps the logs in the directory that the system property {@code arimadb.logDirectory} names, if it is set. */
    @Override
    public synchronized void close() {
        try {
            String logDirectory = System.getProperty("arimadb.logDirectory");
            if (logDirectory != null) {
                copyLogs(Path.of(logDirectory).resolve(getDirectory().getFileName()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } finally {
            cluster.destroy();
        }
    }

    private void copyLogs(Path targetDirectory) throws IOException {
        Files.createDirectories(targetDirectory);
        for (LocalNode node : cluster.getNodes()) {
            if (Files.exists(node.getLogFile())) {
                Files.copy(
                        node.getLogFile(),
                        targetDirectory.resolve(node.getLogFile().getFileName()));
            }
        }
    }

    private List<ProcessNode> getNodes(Role role) {
        return cluster.getNodes().stream()
                .filter(node -> node.getSpec().role() == role)
                .map(ProcessNode::new)
                .toList();
    }
}
