package io.arimadb.cli.cluster;

import io.arimadb.cli.client.Endpoint;
import io.arimadb.cli.client.ResultTable;
import io.arimadb.cli.client.UsageException;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.worker.membership.IdentityFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code arimadb cluster}. */
@Command(name = "cluster", description = "Starts, inspects and stops a cluster of processes on this machine.")
public final class ClusterCommand {
    /** The option that all subcommands share. */
    static final class Directory {
        @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "The cluster's directory.")
        Path path;
    }

    /** The options of {@code start}. */
    static final class Topology {
        @Option(
                names = "--port",
                paramLabel = "PORT",
                description = "SQL port of the first coordinator (default: 5432 if it is free; 0: any free port).")
        @Nullable
        Integer port;

        @Option(
                names = "--coordinators",
                paramLabel = "N",
                description = "1, 3 or 5 (default: 1). Another number changes an existing cluster, even while it runs.")
        @Nullable
        Integer coordinatorCount;

        @Option(
                names = "--workers",
                paramLabel = "N",
                description = "Default: 3. A higher number adds workers to an existing cluster.")
        @Nullable
        Integer workerCount;

        @Option(names = "--segments-per-worker", paramLabel = "N", description = "Default: 4.")
        @Nullable
        Integer segmentsPerWorker;

        @Option(
                names = "--replication-factor",
                paramLabel = "N",
                description = "Copies of each block (default: 3, or the number of workers if lower).")
        @Nullable
        Integer replicationFactor;

        @Option(
                names = "--chunk-rows",
                paramLabel = "N",
                description = "The most rows in a chunk (default: " + ChunkBoundaries.DEFAULT_CHUNK_ROWS + ").")
        @Nullable
        Integer chunkRows;

        @Option(
                names = "--zones",
                paramLabel = "N",
                description = "Divides the processes between the zones zone-0 to zone-(N-1) (default: no zones).")
        @Nullable
        Integer zoneCount;

        ClusterOptions toOptions() {
            return new ClusterOptions(
                    port, coordinatorCount, workerCount, segmentsPerWorker, replicationFactor, chunkRows, zoneCount);
        }
    }

    @Command(
            name = "start",
            description = "Creates the cluster or restarts its stopped processes, and returns once SQL works.")
    void startCluster(@Mixin Directory directory, @Mixin Topology topology) throws IOException {
        UsageException.checkOptions(topology::toOptions);
        LocalCluster cluster =
                LocalCluster.configure(directory.path, topology.toOptions(), LaunchSettings.DEFAULT, false);
        for (LocalNode worker : cluster.start()) {
            System.err.printf(
                    "%s was decommissioned and is stopped. To add it again, empty %s.%n",
                    worker.getSpec().getName(), worker.getDataDirectory());
        }
        System.out.printf(
                """
                The cluster is running. To use it with psql and with the other arimadb commands:
                  export PGHOST=%s PGPORT=%s PGUSER=%s PGDATABASE=%s PGPASSFILE='%s'
                """,
                LocalCluster.HOST,
                cluster.getSqlPorts().getFirst(),
                Endpoint.ADMINISTRATOR,
                Endpoint.DATABASE,
                cluster.getPgpassFile().toString().replace("'", "'\\''"));
    }

    @Command(name = "status", description = "Lists the cluster's processes.")
    void printStatus(
            @Mixin Directory directory, @Option(names = "--json", description = "Prints a JSON array.") boolean json)
            throws IOException {
        ResultTable table = new ResultTable(LocalCluster.open(directory.path).getNodes().stream()
                .map(ClusterCommand::describeNode)
                .toList());
        System.out.println(json ? table.toJson() : table.toText());
    }

    @Command(name = "stop", description = "Stops the cluster's processes and keeps their data.")
    void stopCluster(@Mixin Directory directory) throws IOException {
        LocalCluster.open(directory.path).stop();
        System.out.println("The cluster is stopped.");
    }

    private static Map<String, @Nullable Object> describeNode(LocalNode node) {
        NodeSpec spec = node.getSpec();
        Long pid = node.findProcess().map(ProcessHandle::pid).orElse(null);
        Map<String, @Nullable Object> row = new LinkedHashMap<>();
        row.put("role", spec.role().getName());
        row.put("id", spec.index());
        row.put(
                "worker_id",
                spec.role() == Role.WORKER
                        ? IdentityFile.readWorkerId(node.getDataDirectory()).orElse(null)
                        : null);
        row.put("zone", node.findZone().orElse(null));
        row.put("pid", pid);
        row.put("running", pid != null);
        row.put("sql_port", spec.role() == Role.COORDINATOR ? spec.sqlPort() : null);
        row.put("rpc_port", spec.rpcPort());
        row.put("http_port", spec.httpPort());
        row.put("data_dir", node.getDataDirectory().toString());
        return row;
    }
}
