package io.arimadb.benchmarks;

import com.google.common.base.Suppliers;
import io.arimadb.cli.client.ConnectionOptions;
import io.arimadb.cli.client.Endpoint;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The cluster that a benchmark measures: a running one, or a temporary local one that ends with this process. */
public final class BenchmarkCluster {
    @Option(names = "--connect", description = "Use the running cluster at --host and --port instead of starting one.")
    private boolean usesRunningCluster;

    @Option(names = "--coordinators", description = "Coordinators of the temporary cluster.")
    private int coordinatorCount = 1;

    @Option(names = "--workers", description = "Workers of the temporary cluster.")
    private int workerCount = 4;

    @Option(names = "--chunk-rows", description = "The most rows in a chunk of the temporary cluster.")
    private @Nullable Integer chunkRows;

    @Mixin
    private ConnectionOptions connectionOptions = new ConnectionOptions();

    private final Supplier<ProcessCluster> localCluster =
            Suppliers.memoize(() -> startCluster(null, LaunchSettings.DEFAULT));

    public boolean usesRunningCluster() {
        return usesRunningCluster;
    }

    /** Starts a temporary cluster apart from the one of {@link #connect}. {@code --chunk-rows} overrides the default. */
    public ProcessCluster startCluster(@Nullable Integer defaultChunkRows, LaunchSettings settings) {
        return ProcessCluster.start(
                new ClusterOptions(
                        0, coordinatorCount, workerCount, null, null, chunkRows != null ? chunkRows : defaultChunkRows),
                settings);
    }

    /** Returns the temporary cluster, or empty if the benchmark uses a running one. */
    public Optional<ProcessCluster> findProcesses() {
        return usesRunningCluster ? Optional.empty() : Optional.of(localCluster.get());
    }

    /** Kills every process of the temporary cluster, and returns once all serve again. */
    public void restartProcesses() {
        localCluster.get().getCoordinators().forEach(ProcessNode::kill);
        localCluster.get().getWorkers().forEach(ProcessNode::kill);
        localCluster.get().startStoppedNodes();
    }

    public Connection connect() throws SQLException {
        return usesRunningCluster
                ? connectionOptions.connect().connection()
                : localCluster.get().connect();
    }

    public Endpoint getEndpoint() {
        return usesRunningCluster
                ? connectionOptions.getEndpoint()
                : localCluster.get().getEndpoint();
    }
}
