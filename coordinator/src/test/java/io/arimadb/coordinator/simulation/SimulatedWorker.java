package io.arimadb.coordinator.simulation;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.Acknowledgement;
import io.arimadb.rpc.proto.ActivityRequest;
import io.arimadb.rpc.proto.ActivityResponse;
import io.arimadb.rpc.proto.BlockData;
import io.arimadb.rpc.proto.BlockIdList;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.CompactBlocksRequest;
import io.arimadb.rpc.proto.CopyBlockRequest;
import io.arimadb.rpc.proto.CountKeysRequest;
import io.arimadb.rpc.proto.DropChunksRequest;
import io.arimadb.rpc.proto.ListBlocksRequest;
import io.arimadb.rpc.proto.ListChunksRequest;
import io.arimadb.rpc.proto.PreemptRequest;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ReduceSumsRequest;
import io.arimadb.rpc.proto.ReduceSumsResponse;
import io.arimadb.rpc.proto.RelayRequest;
import io.arimadb.rpc.proto.SegmentUsage;
import io.arimadb.rpc.proto.SortRangesRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A worker's process: its faults, its heartbeats and the timing of its calls. */
final class SimulatedWorker {
    private static final long HEARTBEAT_TIMEOUT_NANOS = Duration.ofSeconds(6).toNanos();
    private static final long CALL_NANOS = 200_000;
    private static final long PASS_NANOS_PER_CHUNK = 1_000_000;
    private static final long BUILD_NANOS_PER_CHUNK = 50_000_000;
    private static final long MEMORY_BUDGET_BYTES = 1L << 32;

    final int id;
    final String zone;
    final SimulatedBlockService blocks;
    final SimulatedChunkService chunks;
    /** Multiplies the time of each call. */
    double slowdownFactor = 1;

    long passNanosPerChunk = PASS_NANOS_PER_CHUNK;

    private final SimulatedCluster cluster;
    private final SimulatedExchange exchange;
    private final NodeAddress address;
    private final Set<SimulatedCall<?, ?>> openCalls = new LinkedHashSet<>();
    private final List<Runnable> deferredActions = new ArrayList<>();
    private final Map<SimulatedCall<?, ?>, RunningPass> preemptiblePasses = new LinkedHashMap<>();
    private State state = State.RUNNING;
    private long stateVersion;
    private long bootId = 1;

    private record RunningPass(ProcessChunksRequest request, long startNanos, long durationNanos) {}

    private record PreemptedPass(ProcessChunksRequest request, int itemCount) {}

    private enum State {
        RUNNING,
        /** Answers nothing and sends no heartbeats. */
        PAUSED,
        /** Answers nothing, but sends heartbeats. */
        STALLED,
        CRASHED
    }

    SimulatedWorker(SimulatedCluster cluster, int id, NodeAddress address, String zone, String diskId) {
        this.zone = zone;
        this.cluster = cluster;
        this.id = id;
        this.address = address;
        blocks = new SimulatedBlockService(cluster, id, diskId);
        exchange = new SimulatedExchange(cluster, id);
        chunks = new SimulatedChunkService(cluster, exchange);
        reportStatus(true);
    }

    boolean isRunning() {
        return state == State.RUNNING;
    }

    /** Returns whether the coordinator knows of the worker's last crash. */
    boolean hasReportedBoot() {
        return cluster.getStatus(id).orElseThrow().bootId() == bootId;
    }

    /** Reports the disk usage, unless the worker is down or has not yet registered again. */
    void sendHeartbeat() {
        if ((isRunning() || state == State.STALLED) && cluster.isLive(id) && hasReportedBoot()) {
            reportStatus(true);
        }
    }

    void crash() {
        enterState(State.CRASHED);
        openCalls.forEach(SimulatedCall::resetConnection);
        openCalls.clear();
        preemptiblePasses.clear();
        deferredActions.clear();
        chunks.evictChunks();
        blocks.recordCrash();
        reportStatusAfter(cluster.drawLatencyNanos(), false);
        bootId++;
    }

    void pause() {
        if (isRunning()) {
            enterState(State.PAUSED);
            reportStatusAfter(HEARTBEAT_TIMEOUT_NANOS, false);
        }
    }

    void stall() {
        if (isRunning()) {
            enterState(State.STALLED);
            reportStatusAfter(0, true);
        }
    }

    /** Restarts or resumes the worker. */
    void recover() {
        slowdownFactor = 1;
        if (!isRunning()) {
            enterState(State.RUNNING);
            reportStatusAfter(cluster.loop.drawNanos(Duration.ofSeconds(1)), true);
            deferredActions.forEach(cluster.loop::execute);
            deferredActions.clear();
        }
    }

    void receiveRequest(Object request, SimulatedCall<?, ?> call) {
        if (state == State.CRASHED) {
            call.resetConnection();
            return;
        }
        openCalls.add(call);
        long receivingBootId = bootId;
        long nanos = (long) (estimateNanos(request) * slowdownFactor * cluster.random.nextDouble(0.8, 1.25));
        cluster.loop.schedule(nanos, () -> respond(request, call, receivingBootId));
        if (request instanceof ProcessChunksRequest pass && pass.getIsPreemptible()) {
            preemptiblePasses.put(call, new RunningPass(pass, cluster.loop.getNanos(), nanos));
        }
    }

    /** A call is answered after its next chunk. Its full response is then ignored. */
    private Acknowledgement preemptPass(PreemptRequest request) {
        long receivingBootId = bootId;
        preemptiblePasses.forEach((call, pass) -> {
            long nanosPerItem = pass.durationNanos / pass.request.getItemsCount() + 1;
            long itemCount = (cluster.loop.getNanos() - pass.startNanos) / nanosPerItem + 1;
            if (pass.request.getPassId().equals(request.getPassId()) && itemCount + 1 < pass.request.getItemsCount()) {
                cluster.loop.schedule(
                        nanosPerItem,
                        () -> respond(new PreemptedPass(pass.request, (int) itemCount), call, receivingBootId));
            }
        });
        return Acknowledgement.getDefaultInstance();
    }

    private void respond(Object request, SimulatedCall<?, ?> call, long receivingBootId) {
        if (receivingBootId != bootId) {
            return;
        }
        if (!isRunning()) {
            deferredActions.add(() -> respond(request, call, receivingBootId));
            return;
        }
        if (request instanceof ReduceSumsRequest reduction) {
            ListenableFuture<?> response = chunks.partialSums.startReduction(reduction);
            response.addListener(() -> respond(response.resultNow(), call, receivingBootId), cluster.loop);
            return;
        }
        openCalls.remove(call);
        preemptiblePasses.remove(call);
        try {
            call.sendResponses(
                    request instanceof RelayRequest relayed
                            ? chunks.relayRequests(relayed)
                            : List.of(handleRequest(request)));
        } catch (ArimadbException e) {
            call.sendFailure(e);
        }
    }

    private Object handleRequest(Object message) {
        return switch (message) {
            case ProcessChunksRequest request -> chunks.processChunks(request);
            case PreemptRequest request -> preemptPass(request);
            case ActivityRequest _ ->
                ActivityResponse.newBuilder().setMarker(cluster.loop.getNanos()).build();
            case PreemptedPass pass -> chunks.processChunks(pass.request, pass.itemCount);
            case ReduceSumsResponse response -> response;
            case BuildChunksRequest request -> chunks.buildSpareChunks(request);
            case CountKeysRequest request -> exchange.countKeys(request);
            case SortRangesRequest request -> exchange.sortRanges(request);

            case ListChunksRequest _ -> chunks.listChunks();
            case DropChunksRequest request -> chunks.dropChunks(request);
            case BlockData request -> blocks.writeBlock(request);
            case CopyBlockRequest request -> blocks.copyBlock(request);
            case CompactBlocksRequest request -> blocks.compactBlocks(request);
            case ListBlocksRequest _ -> blocks.listBlocks();
            case BlockIdList request -> blocks.deleteBlocks(request);
            default -> throw new AssertionError("the simulation has no handler for " + message.getClass());
        };
    }

    /** A build is a tenth as long if the worker reads its own blocks. */
    private long estimateBuildNanos(BuildChunksRequest request) {
        boolean isLocal = request.getSourcesList().stream().allMatch(source -> source.getWorkerIds(0) == id);
        return BUILD_NANOS_PER_CHUNK
                / (isLocal ? 10 : 1)
                * chunks.listAbsentChunks(request).size();
    }

    private long estimateNanos(Object message) {
        return CALL_NANOS
                + switch (message) {
                    case ProcessChunksRequest request ->
                        estimateBuildNanos(request.getBuild())
                                + (request.getTasksCount() == 0 ? 0 : passNanosPerChunk * request.getItemsCount());
                    case BuildChunksRequest request -> estimateBuildNanos(request);
                    case SortRangesRequest request -> 2 * BUILD_NANOS_PER_CHUNK * request.getRangesCount();
                    default -> PASS_NANOS_PER_CHUNK;
                };
    }

    private void enterState(State newState) {
        state = newState;
        stateVersion++;
    }

    private void reportStatusAfter(long delayNanos, boolean isLive) {
        long reportedVersion = stateVersion;
        cluster.loop.schedule(delayNanos, () -> {
            if (stateVersion == reportedVersion) {
                reportStatus(isLive);
            }
        });
    }

    private void reportStatus(boolean isLive) {
        SegmentUsage usage = SegmentUsage.newBuilder()
                .setMemoryBudgetBytes(MEMORY_BUDGET_BYTES)
                .setDiskBudgetBytes(blocks.diskBudgetBytes)
                .setDiskUsedBytes(blocks.getUsedBytes())
                .build();
        String reportedZone = cluster.plantedFault == PlantedFault.ZONES_IGNORED ? "" : zone;
        cluster.updateStatus(new WorkerStatus(id, address, reportedZone, isLive, false, bootId, 1, 0, List.of(usage)));
    }
}
