package io.arimadb.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import io.arimadb.cli.client.Endpoint;
import io.arimadb.cli.client.InvalidInputException;
import io.arimadb.model.Arguments;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.chunk.ChunkLimits;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The requested topology of a local cluster. A null keeps an existing cluster's value or selects the default.
 *
 * @param sqlPort the first coordinator's SQL port; 0 selects a free one
 */
public record ClusterOptions(
        @Nullable Integer sqlPort,
        @Nullable Integer coordinatorCount,
        @Nullable Integer workerCount,
        @Nullable Integer segmentsPerWorker,
        @Nullable Integer replicationFactor,
        @Nullable Integer chunkRows,
        @Nullable Integer zoneCount) {
    private static final int MAX_WORKER_COUNT = 1000;
    private static final int MAX_SEGMENTS_PER_WORKER = 256;

    public ClusterOptions {
        if (coordinatorCount != null && !Set.of(1, 3, 5).contains(coordinatorCount)) {
            throw new InvalidInputException("--coordinators must be 1, 3 or 5, but is %d", coordinatorCount);
        }
        checkRange("--port", sqlPort, 0, 65535);
        checkRange("--workers", workerCount, 1, MAX_WORKER_COUNT);
        checkRange("--segments-per-worker", segmentsPerWorker, 1, MAX_SEGMENTS_PER_WORKER);
        checkRange("--chunk-rows", chunkRows, 1, ChunkLimits.MAX_ROW_COUNT);
    }

    public ClusterOptions(
            @Nullable Integer sqlPort,
            @Nullable Integer coordinatorCount,
            @Nullable Integer workerCount,
            @Nullable Integer segmentsPerWorker,
            @Nullable Integer replicationFactor) {
        this(sqlPort, coordinatorCount, workerCount, segmentsPerWorker, replicationFactor, null);
    }

    public ClusterOptions(
            @Nullable Integer sqlPort,
            @Nullable Integer coordinatorCount,
            @Nullable Integer workerCount,
            @Nullable Integer segmentsPerWorker,
            @Nullable Integer replicationFactor,
            @Nullable Integer chunkRows) {
        this(sqlPort, coordinatorCount, workerCount, segmentsPerWorker, replicationFactor, chunkRows, null);
    }

    public ClusterOptions withZoneCount(@Nullable Integer count) {
        return new ClusterOptions(
                sqlPort, coordinatorCount, workerCount, segmentsPerWorker, replicationFactor, chunkRows, count);
    }

    public ClusterOptions withChunkRows(@Nullable Integer rowCount) {
        return new ClusterOptions(
                sqlPort, coordinatorCount, workerCount, segmentsPerWorker, replicationFactor, rowCount, zoneCount);
    }

    ClusterSpec createSpec(PortRegistry ports) throws IOException {
        int workers = requireNonNullElse(workerCount, 3);
        checkRange("--replication-factor", replicationFactor, 1, workers);
        checkRange("--zones", zoneCount, 1, workers);
        List<NodeSpec> nodes = new ArrayList<>();
        for (int index = 0; index < requireNonNullElse(coordinatorCount, 1); index++) {
            nodes.add(
                    createCoordinator(index, index == 0 ? reserveFirstSqlPort(ports) : ports.reserveFreePort(), ports));
        }
        ClusterSpec spec = new ClusterSpec(
                ClusterSpec.FORMAT_VERSION,
                requireNonNullElse(replicationFactor, Math.min(3, workers)),
                requireNonNullElse(segmentsPerWorker, 4),
                chunkRows,
                zoneCount,
                null,
                nodes);
        return addWorkers(spec, workers, ports);
    }

    /** Applies these options to an existing cluster, which can gain workers, and change its coordinators, SQL port and zones. */
    ClusterSpec updateSpec(ClusterSpec spec, PortRegistry ports) throws IOException {
        checkUnchanged("--segments-per-worker", segmentsPerWorker, spec.segmentsPerWorker());
        checkUnchanged("--replication-factor", replicationFactor, spec.replicationFactor());
        checkUnchanged(
                "--chunk-rows", chunkRows, requireNonNullElse(spec.chunkRows(), ChunkBoundaries.DEFAULT_CHUNK_ROWS));
        int existingCount = spec.getNodes(Role.WORKER).size();
        int requestedCount = requireNonNullElse(workerCount, existingCount);
        if (requestedCount < existingCount) {
            throw new InvalidInputException(
                    "--workers is %d, but the cluster has %d workers, and this command only adds workers",
                    requestedCount, existingCount);
        }
        checkRange("--zones", zoneCount, 1, requestedCount);
        ClusterSpec zoned = changeZoneCount(spec);
        // The registry is in the temporary directory, which a reboot may have cleared.
        for (NodeSpec node : spec.nodes()) {
            for (int port : node.getPorts()) {
                ports.tryReserve(port);
            }
        }
        return changeCoordinatorCount(
                addWorkers(
                        sqlPort == null || sqlPort == 0 ? zoned : changeSqlPort(zoned, sqlPort), requestedCount, ports),
                ports);
    }

    private ClusterSpec changeCoordinatorCount(ClusterSpec spec, PortRegistry ports) throws IOException {
        int existingCount = spec.getNodes(Role.COORDINATOR).size();
        ClusterSpec.CoordinatorChange pending = spec.coordinatorChange();
        if (coordinatorCount == null || (pending == null && coordinatorCount == existingCount)) {
            return spec;
        }
        List<NodeSpec> nodes = new ArrayList<>(spec.nodes());
        for (int index = existingCount; index < coordinatorCount; index++) {
            nodes.add(index, createCoordinator(index, ports.reserveFreePort(), ports));
        }
        return spec.withNodes(nodes)
                .withCoordinatorChange(new ClusterSpec.CoordinatorChange(
                        pending == null ? existingCount : pending.previousCount(), coordinatorCount));
    }

    private static NodeSpec createCoordinator(int index, int port, PortRegistry ports) throws IOException {
        return new NodeSpec(
                Role.COORDINATOR,
                index,
                ports.reserveFreePort(),
                ports.reserveFreePort(),
                port,
                ports.reserveFreePort());
    }

    /** A worker reads its zone when it starts. */
    private ClusterSpec changeZoneCount(ClusterSpec spec) {
        if (zoneCount == null || zoneCount.equals(spec.zoneCount())) {
            return spec;
        }
        if (!spec.getNodes(Role.WORKER).stream().map(NodeSpec::httpPort).allMatch(PortRegistry::isFree)) {
            throw new InvalidInputException(
                    "--zones is %d, but workers are running with other zones; stop the cluster before changing them",
                    zoneCount);
        }
        return spec.withZoneCount(zoneCount);
    }

    private int reserveFirstSqlPort(PortRegistry ports) throws IOException {
        if (sqlPort == null && PortRegistry.isFree(Endpoint.DEFAULT_PORT) && ports.tryReserve(Endpoint.DEFAULT_PORT)) {
            return Endpoint.DEFAULT_PORT;
        }
        if (sqlPort == null || sqlPort == 0) {
            return ports.reserveFreePort();
        }
        checkPortIsFree(sqlPort);
        ports.tryReserve(sqlPort);
        return sqlPort;
    }

    private static ClusterSpec changeSqlPort(ClusterSpec spec, int port) {
        NodeSpec first = spec.nodes().getFirst();
        if (first.sqlPort() == port) {
            return spec;
        }
        if (!PortRegistry.isFree(first.httpPort())) {
            throw new InvalidInputException(
                    "--port is %d, but the cluster is running on port %d; stop it before changing the port",
                    port, first.sqlPort());
        }
        checkPortIsFree(port);
        List<NodeSpec> nodes = new ArrayList<>(spec.nodes());
        nodes.set(0, new NodeSpec(Role.COORDINATOR, 0, first.rpcPort(), first.httpPort(), port, first.raftPort()));
        return spec.withNodes(nodes);
    }

    private static ClusterSpec addWorkers(ClusterSpec spec, int totalCount, PortRegistry ports) throws IOException {
        List<NodeSpec> nodes = new ArrayList<>(spec.nodes());
        for (int index = spec.getNodes(Role.WORKER).size(); index < totalCount; index++) {
            nodes.add(new NodeSpec(Role.WORKER, index, ports.reserveFreePort(), ports.reserveFreePort(), 0, 0));
        }
        return spec.withNodes(nodes);
    }

    private static void checkPortIsFree(int port) {
        if (!PortRegistry.isFree(port)) {
            throw new InvalidInputException("--port %d is in use by another process", port);
        }
    }

    private static void checkRange(String option, @Nullable Integer value, int minimum, int maximum) {
        if (value != null) {
            Arguments.checkRange(option, value, minimum, maximum);
        }
    }

    private static void checkUnchanged(String option, @Nullable Integer requested, int existing) {
        if (requested != null && requested != existing) {
            throw new InvalidInputException(
                    "%s is %d, but was fixed at %d when the cluster was created", option, requested, existing);
        }
    }
}
