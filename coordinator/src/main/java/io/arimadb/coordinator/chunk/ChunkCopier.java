package io.arimadb.coordinator.chunk;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.proto.CopyChunksRequest;
import io.arimadb.rpc.proto.CopyChunksResponse;
import io.arimadb.rpc.proto.SegmentUsage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.function.Predicate;

/**
 * Gives each chunk a second copy on a random worker, so that a straggler's share can be hedged on many others, and
 * returns chunks to a primary worker that lost them. Each round, a worker sends and receives at most one small batch, which
 * leaves most of its network and processor to searches.
 */
final class ChunkCopier {
    private static final int BATCH_ROWS = 1 << 19;
    private static final int BATCH_CHUNKS = 64;
    private static final int LARGE_BUILD_ROWS = 1 << 25;
    private static final int IDLE_ROUNDS = 4;
    private static final int BUSY_ROUND_INTERVAL = 12;
    /** A second copy must not displace a first one. */
    private static final double MAX_MEMORY_SHARE = 0.9;

    private final ChunkCluster cluster;
    private final ChunkRegistry registry;
    /** Guarded by the registry. */
    private final Set<Batch> runningBatches = new HashSet<>();

    private long roundCount;
    private long idleRoundCount;

    ChunkCopier(ChunkCluster cluster, ChunkRegistry registry) {
        this.cluster = cluster;
        this.registry = registry;
    }

    /** Starts this round's copies. One that fails is planned again in a later round. */
    void startCopies(WorkerSet workers) {
        if (!isRoundDue()) {
            return;
        }
        List<Integer> shuffledIds = new ArrayList<>(workers.getPlacementTargets());
        shuffledIds.removeIf(workerId -> !hasFreeMemory(workers.getStatus(workerId)));
        Collections.shuffle(shuffledIds, cluster.getScheduler().getRandom());
        SequencedSet<Integer> idleTargetIds = new LinkedHashSet<>(shuffledIds);
        Set<Integer> busySourceIds = new HashSet<>();
        Map<Integer, Batch> batchesBySource = new LinkedHashMap<>();
        synchronized (registry) {
            for (Batch batch : runningBatches) {
                idleTargetIds.remove(batch.target.id());
                busySourceIds.add(batch.sourceId);
            }
            for (Chunk chunk : registry.getChunks()) {
                List<Integer> holders = chunk.getHolders(workers);
                if (holders.isEmpty()
                        || chunk.storedRowCount == 0
                        || !chunk.buildsByWorker.isEmpty()
                        || busySourceIds.contains(holders.getFirst())) {
                    continue;
                }
                Integer primaryId = chunk.primaryWorkerId;
                boolean returnsToPrimary =
                        primaryId != null && workers.isPreferred(primaryId) && !holders.contains(primaryId);
                if (returnsToPrimary || holders.size() == 1) {
                    int sourceId = holders.getFirst();
                    Predicate<Integer> isTarget =
                            workerId -> returnsToPrimary ? workerId.equals(primaryId) : workerId != sourceId;
                    Batch batch = batchesBySource.computeIfAbsent(
                            sourceId,
                            _ -> idleTargetIds.stream()
                                    .filter(isTarget)
                                    .findFirst()
                                    .map(targetId -> new Batch(sourceId, workers.getStatus(targetId)))
                                    .orElse(null));
                    if (batch != null && isTarget.test(batch.target.id())) {
                        idleTargetIds.remove(batch.target.id());
                        batch.addIfNotFull(chunk);
                    }
                }
            }
            runningBatches.addAll(batchesBySource.values());
        }
        batchesBySource.values().forEach(Batch::startCopy);
    }

    /** Copies at full pace when no series is open, slowly during searches, and not during a large redistribution. */
    private boolean isRoundDue() {
        synchronized (registry) {
            idleRoundCount =
                    registry.getChunks().stream().anyMatch(chunk -> chunk.useCount > 0) ? 0 : idleRoundCount + 1;
            long buildingRowCount = registry.getChunks().stream()
                    .filter(chunk -> !chunk.buildsByWorker.isEmpty())
                    .mapToLong(chunk -> chunk.storedRowCount)
                    .sum();
            roundCount = buildingRowCount > LARGE_BUILD_ROWS ? 1 : roundCount + 1;
            return idleRoundCount >= IDLE_ROUNDS || roundCount % BUSY_ROUND_INTERVAL == 0;
        }
    }

    private static boolean hasFreeMemory(WorkerStatus worker) {
        long usedBytes = worker.segments().stream()
                .mapToLong(SegmentUsage::getMemoryUsedBytes)
                .sum();
        return usedBytes < MAX_MEMORY_SHARE * worker.getMemoryBudgetBytes();
    }

    private final class Batch {
        final int sourceId;
        final WorkerStatus target;
        final List<Chunk> chunks = new ArrayList<>();
        long rowCount;

        Batch(int sourceId, WorkerStatus target) {
            this.sourceId = sourceId;
            this.target = target;
        }

        void addIfNotFull(Chunk chunk) {
            if (rowCount < BATCH_ROWS && chunks.size() < BATCH_CHUNKS) {
                chunks.add(chunk);
                rowCount += chunk.storedRowCount;
            }
        }

        void startCopy() {
            CopyChunksRequest.Builder request = CopyChunksRequest.newBuilder().setSourceWorkerId(sourceId);
            chunks.forEach(chunk -> request.addIds(chunk.id));
            ListenableFuture<CopyChunksResponse> call =
                    cluster.client().startCall(target.id(), stub -> stub.copyChunks(request.build()));
            call.addListener(() -> finishCopy(call), directExecutor());
        }

        private void finishCopy(Future<CopyChunksResponse> call) {
            synchronized (registry) {
                runningBatches.remove(this);
                for (int i = 0; call.state() == Future.State.SUCCESS && i < chunks.size(); i++) {
                    if (call.resultNow().getCopied(i)) {
                        chunks.get(i).bootIdsByHolder.put(target.id(), target.bootId());
                    } else {
                        chunks.get(i).bootIdsByHolder.remove(sourceId);
                    }
                }
            }
        }
    }
}
