package io.arimadb.cli.server;

import static java.util.Objects.requireNonNullElse;

import io.arimadb.cli.client.Endpoint;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.common.Blocking;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.Coordinator;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.config.CoordinatorConfig;
import io.arimadb.model.Arguments;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.chunk.ChunkLimits;
import io.arimadb.sql.SqlServerConfig;
import io.arimadb.sql.auth.ScramVerifier;
import io.arimadb.sql.server.SqlServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code arimadb coordinator}. */
@Command(name = "coordinator", description = "Runs one coordinator in the foreground.")
public final class CoordinatorCommand implements Callable<Integer> {
    private static final Duration HEALTH_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration JOIN_POLL_INTERVAL = Duration.ofMillis(100);

    @Mixin
    NodeOptions node;

    @Option(
            names = "--index",
            required = true,
            paramLabel = "N",
            description = "This coordinator's position in --coordinators, counted from 0.")
    int index;

    @Option(
            names = "--password-file",
            required = true,
            paramLabel = "FILE",
            description = "Holds the password that the administrator arimadb gets when the cluster is created.")
    Path passwordFile;

    @Option(
            names = "--replication-factor",
            paramLabel = "N",
            description = "Copies of each block; fixed when the cluster is created (default: ${DEFAULT-VALUE}).")
    int replicationFactor = 3;

    @Option(
            names = "--chunk-rows",
            paramLabel = "N",
            description = "The most rows in a chunk; fixed when the cluster is created (default: "
                    + ChunkBoundaries.DEFAULT_CHUNK_ROWS + ").")
    @Nullable
    Integer chunkRows;

    @Option(names = "--port", paramLabel = "PORT", description = "For SQL clients (default: ${DEFAULT-VALUE}).")
    int sqlPort = Endpoint.DEFAULT_PORT;

    @Option(
            names = "--rpc-port",
            paramLabel = "PORT",
            description = "For other nodes (default: this coordinator's port in --coordinators).")
    @Nullable
    Integer rpcPort;

    @Option(
            names = "--raft-port",
            paramLabel = "PORT",
            description = "For the catalog's replication (default: ${DEFAULT-VALUE}).")
    int raftPort = 7401;

    @Option(
            names = "--http-port",
            paramLabel = "PORT",
            description = "For /metrics and /health (default: ${DEFAULT-VALUE}).")
    int httpPort = 7402;

    @Option(
            names = "--raft-addresses",
            split = ",",
            paramLabel = "HOST[:PORT]",
            description = "The Raft addresses of all coordinators (default: their hosts with --raft-port).")
    List<String> raftAddresses = new ArrayList<>();

    @Option(
            names = "--override-addresses",
            description =
                    "Uses --coordinators and --raft-addresses even if arimadb_set_coordinators has stored other addresses.")
    boolean overridesAddresses;

    @Option(
            names = "--fit-wait-timeout",
            paramLabel = "SECONDS",
            description =
                    "How long a fit waits for unreachable blocks or for capacity before it fails (default: ${DEFAULT-VALUE}).")
    long fitWaitTimeoutSeconds = CoordinatorConfig.DEFAULT_FIT_WAIT_TIMEOUT.toSeconds();

    @Override
    public Integer call() throws Exception {
        CoordinatorConfig config = createConfig();
        return node.runNode(httpPort, () -> {
            Coordinator coordinator = Coordinator.start(config);
            SqlServer sqlServer = SqlServer.start(
                    coordinator, new SqlServerConfig(config.bindHost(), sqlPort, node.getClientTlsFiles()));
            String description = "coordinator " + index + " with SQL on " + new NodeAddress(config.bindHost(), sqlPort);
            return new NodeOptions.RunningNode(
                    description,
                    () -> checkHealth(coordinator, sqlServer),
                    () -> {
                        try (coordinator;
                                sqlServer) {
                            coordinator.drain(() -> sqlServer.drainSessions(node.getDrainTimeout()));
                        }
                    },
                    () -> checkChunkRows(coordinator));
        });
    }

    private CoordinatorConfig createConfig() throws IOException {
        List<CoordinatorConfig.Peer> peers = CoordinatorConfig.parsePeers(node.coordinators, raftAddresses, raftPort);
        Arguments.checkRange("--index", index, 0, peers.size() - 1);
        if (chunkRows != null) {
            Arguments.checkRange("--chunk-rows", chunkRows, 1, ChunkLimits.MAX_ROW_COUNT);
        }
        String password = Files.readString(passwordFile).lines().findFirst().orElse("");
        if (password.isEmpty()) {
            throw new InvalidInputException("the first line of --password-file %s is empty", passwordFile);
        }
        return new CoordinatorConfig(
                node.dataDirectory,
                index,
                node.getBindHost(),
                requireNonNullElse(rpcPort, peers.get(index).rpcAddress().port()),
                raftPort,
                peers,
                replicationFactor,
                requireNonNullElse(chunkRows, 0),
                ScramVerifier.createVerifier(password),
                Duration.ofSeconds(fitWaitTimeoutSeconds),
                node.getTlsFiles(),
                overridesAddresses);
    }

    /** The catalog's value is known once this coordinator has joined, and is the only one that searches use. */
    private void checkChunkRows(Coordinator coordinator) {
        if (chunkRows == null) {
            return;
        }
        while (!coordinator.isReady()) {
            Blocking.sleep(JOIN_POLL_INTERVAL);
        }
        int clusterChunkRows = coordinator.getCatalog().getLocalState().getChunkRows();
        if (chunkRows != clusterChunkRows) {
            throw new InvalidInputException(
                    "--chunk-rows is %d, but was fixed at %d when the cluster was created; omit the option",
                    chunkRows, clusterChunkRows);
        }
    }

    /** A coordinator is healthy if its catalog and query processes have no fault, it can complete a linearizable read, and a worker reaches it. */
    private static Health checkHealth(Coordinator coordinator, SqlServer sqlServer) {
        try (TaskGroup<CatalogState> group = new TaskGroup<>()) {
            group.start(coordinator.getCatalog()::readUnconfirmed);
            Future<CatalogState> read = group.pollFinished(HEALTH_TIMEOUT);
            Optional<String> fault = coordinator.findFault().or(sqlServer::findFault);
            if (fault.isPresent()) {
                return Health.of(fault.get());
            }
            if (read == null || read.state() != Future.State.SUCCESS) {
                return Health.of("no quorum of coordinators");
            }
            int liveWorkerCount = coordinator.getMembership().getLiveWorkers().size();
            return liveWorkerCount == 0
                            && !coordinator.getMembership().getWorkers().isEmpty()
                    ? Health.of(
                            "no worker sends heartbeats to this coordinator; start the workers, with its address in --coordinators")
                    : new Health(Health.OK, liveWorkerCount);
        }
    }
}
