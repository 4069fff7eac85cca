package io.arimadb.coordinator.chunk;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.storage.KeyRangeSet;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the worker that processes each chunk, and has it build the chunk if it does not hold it. A build is shared by
 * all who need it, so concurrent searches on a cold series cause one redistribution. Thread-safe.
 */
@SuppressWarnings("UndefinedEquals") // Builds are compared by identity.
final class ChunkPlacement {
    private final ChunkCluster cluster;
    private final ChunkRegistry registry;
    private final SortedRanges sortedRanges;
    private int nextTargetIndex;

    /**
     * One worker's share of a job.
     *
     * @param builds to be awaited before the chunks are processed
     */
    record Assignment(int workerId, List<Integer> indexes, Set<ListenableFuture<?>> builds) {}

    ChunkPlacement(ChunkCluster cluster, ChunkRegistry registry, SortedRanges sortedRanges) {
        this.cluster = cluster;
        this.registry = registry;
        this.sortedRanges = sortedRanges;
    }

    void prepareChunks(SeriesContext context, List<Chunk> chunks) {
        List<Chunk> absent = listAbsentChunks(chunks, cluster.getWorkers());
        if (absent.size() > 1) {
            Set<Chunk> clustered = sortedRanges
                    .getLayout(context.getSnapshot(), cluster)
                    .findReplicas(absent)
                    .keySet();
            long unsortedRowCount = absent.stream()
                    .filter(chunk -> !clustered.contains(chunk))
                    .mapToLong(chunk -> chunk.storedRowCount)
                    .sum();
            if (2 * unsortedRowCount >= context.getSnapshot().sumStoredRows()) {
                sortedRanges.sortRanges(context, cluster.getScheduler());
            }
        }
    }

    /** Assigns the chunks at the ascending {@code indexes}, or throws {@code UNAVAILABLE}. */
    Collection<Assignment> assignChunks(
            SeriesContext context, List<Chunk> chunks, List<Integer> indexes, WorkerSet workers) {
        if (workers.getLiveWorkers().isEmpty()) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "no worker is reachable");
        }
        List<Chunk> selected = Lists.transform(indexes, chunks::get);
        Set<Chunk> preparedChunks = Set.of();
        BlockSources sources = null;
        Map<Chunk, List<Integer>> replicas = Map.of();
        while (true) {
            synchronized (registry) {
                List<Chunk> absent = listAbsentChunks(selected, workers);
                if (preparedChunks.containsAll(absent)) {
                    int[] workerIds = chooseWorkers(selected, workers, replicas);
                    if (sources != null) {
                        startBuilds(context, sources, selected, workerIds, workers);
                    }
                    return createAssignments(selected, indexes, workerIds);
                }
                preparedChunks = ImmutableSet.<Chunk>builder()
                        .addAll(preparedChunks)
                        .addAll(absent)
                        .build();
            }
            // This visits the whole manifest, so it must not hold the lock that every pass needs.
            BlockLayout layout = sortedRanges.getLayout(context.getSnapshot(), cluster);
            sources = new BlockSources(cluster, layout, getKeys(List.copyOf(preparedChunks)), workers);
            replicas = layout.findReplicas(preparedChunks);
        }
    }

    private List<Chunk> listAbsentChunks(List<Chunk> chunks, WorkerSet workers) {
        synchronized (registry) {
            return chunks.stream()
                    .filter(chunk -> listCandidates(chunk, workers).isEmpty())
                    .toList();
        }
    }

    private static Collection<Assignment> createAssignments(
            List<Chunk> chunks, List<Integer> indexes, int[] workerIds) {
        Map<Integer, Assignment> assignments = new LinkedHashMap<>();
        for (int i = 0; i < workerIds.length; i++) {
            Assignment assignment = assignments.computeIfAbsent(
                    workerIds[i], workerId -> new Assignment(workerId, new ArrayList<>(), new LinkedHashSet<>()));
            assignment.indexes.add(indexes.get(i));
            ListenableFuture<?> build = chunks.get(i).buildsByWorker.get(workerIds[i]);
            if (build != null) {
                assignment.builds.add(build);
            }
        }
        return assignments.values();
    }

    /** Returns whether {@code workers} hold all the chunks, so that processing them there needs no build. */
    boolean areAllHeld(List<Chunk> chunks, WorkerSet workers) {
        synchronized (registry) {
            return chunks.stream().noneMatch(chunk -> chunk.getHolders(workers).isEmpty());
        }
    }

    Optional<Integer> findHolder(Chunk chunk, WorkerSet workers) {
        synchronized (registry) {
            return chunk.getHolders(workers).stream().findFirst();
        }
    }

    void cancelBuilds() {
        List<ListenableFuture<?>> builds = new ArrayList<>();
        synchronized (registry) {
            registry.getChunks().forEach(chunk -> builds.addAll(chunk.buildsByWorker.values()));
        }
        builds.forEach(build -> build.cancel(true));
    }

    void removeHolder(Chunk chunk, int workerId) {
        synchronized (registry) {
            chunk.bootIdsByHolder.remove(workerId);
        }
    }

    /** Builds a clustered chunk on one of its {@code replicas}, and spreads other new ones in consecutive runs of equal row counts. */
    private int[] chooseWorkers(List<Chunk> chunks, WorkerSet workers, Map<Chunk, List<Integer>> replicas) {
        int[] workerIds = new int[chunks.size()];
        List<Integer> unplacedIndexes = new ArrayList<>();
        long unplacedRowCount = 0;
        for (int i = 0; i < workerIds.length; i++) {
            Integer workerId = findWorker(chunks.get(i), workers, replicas.getOrDefault(chunks.get(i), List.of()), i);
            if (workerId != null) {
                workerIds[i] = workerId;
            } else {
                unplacedIndexes.add(i);
                unplacedRowCount += chunks.get(i).storedRowCount;
            }
        }
        List<Integer> targets = workers.getPlacementTargets();
        int targetCount = Math.min(targets.size(), unplacedIndexes.size());
        long placedRowCount = 0;
        for (int index : unplacedIndexes) {
            Chunk chunk = chunks.get(index);
            int offset = (int) ((placedRowCount + chunk.storedRowCount / 2) * targetCount / unplacedRowCount);
            workerIds[index] = targets.get((nextTargetIndex + offset) % targets.size());
            placedRowCount += chunk.storedRowCount;
            if (chunk.primaryWorkerId == null) {
                chunk.primaryWorkerId = workerIds[index];
            }
        }
        nextTargetIndex = (nextTargetIndex + targetCount) % targets.size();
        return workerIds;
    }

    /** Returns the live workers that hold the chunk or are building it. */
    private static List<Integer> listCandidates(Chunk chunk, WorkerSet workers) {
        List<Integer> candidates = chunk.getHolders(workers);
        for (int builderId : chunk.buildsByWorker.keySet()) {
            if (workers.isLive(builderId)) {
                candidates.add(builderId);
            }
        }
        return candidates;
    }

    private static @Nullable Integer findWorker(Chunk chunk, WorkerSet workers, List<Integer> replicaIds, int index) {
        List<Integer> candidates = listCandidates(chunk, workers);
        for (int workerId : candidates) {
            if (workers.isPreferred(workerId)) {
                return workerId;
            }
        }
        if (!candidates.isEmpty()) {
            return candidates.getFirst();
        }
        List<Integer> preferredIds =
                replicaIds.stream().filter(workers::isPreferred).toList();
        if (!preferredIds.isEmpty()) {
            chunk.primaryWorkerId = replicaIds.getFirst();
            return preferredIds.get(workers.isPreferred(replicaIds.getFirst()) ? 0 : index % preferredIds.size());
        }
        return chunk.primaryWorkerId != null && workers.isPreferred(chunk.primaryWorkerId)
                ? chunk.primaryWorkerId
                : null;
    }

    private void startBuilds(
            SeriesContext context, BlockSources sources, List<Chunk> chunks, int[] workerIds, WorkerSet workers) {
        // A job can have several items on one chunk.
        Map<Integer, SequencedSet<Chunk>> absentByWorker = new LinkedHashMap<>();
        for (int i = 0; i < workerIds.length; i++) {
            Chunk chunk = chunks.get(i);
            if (!chunk.getHolders(workers).contains(workerIds[i]) && !chunk.buildsByWorker.containsKey(workerIds[i])) {
                absentByWorker
                        .computeIfAbsent(workerIds[i], _ -> new LinkedHashSet<>())
                        .add(chunk);
            }
        }

        absentByWorker.forEach((workerId, absent) -> {
            ListenableFuture<?> build = startBuild(context, sources, workers.getStatus(workerId), List.copyOf(absent));
            absent.forEach(chunk -> chunk.buildsByWorker.put(workerId, build));
        });
    }

    /** Returns a future that ends after the registry has the build's outcome. The caller holds the registry's lock. */
    private ListenableFuture<?> startBuild(
            SeriesContext context, BlockSources sources, WorkerStatus worker, List<Chunk> chunks) {
        Executor executor = cluster.getScheduler().getExecutor();
        ListenableFuture<BuildChunksResponse> call = Futures.submitAsync(
                () -> {
                    BlockSources.Selection selection = sources.selectForReader(worker.id(), getKeys(chunks));
                    BuildChunksRequest.Builder request = BuildChunksRequest.newBuilder()
                            .setQueueKey(context.getQueueKey())
                            .setWorkerId(worker.id())
                            .addAllSources(selection.sources())
                            .setTombstones(selection.tombstones());
                    chunks.forEach(chunk -> request.addChunks(
                            PlannedChunk.newBuilder().setId(chunk.id).setStoredRowCount(chunk.storedRowCount)));
                    return cluster.client().startCall(worker.id(), stub -> stub.buildChunks(request.build()));
                },
                executor);
        return Futures.whenAllComplete(call)
                .callAsync(
                        () -> {
                            synchronized (registry) {
                                chunks.forEach(chunk -> chunk.buildsByWorker.remove(worker.id()));
                                if (call.state() == Future.State.SUCCESS) {
                                    addHolder(context, worker, chunks, call.resultNow());
                                }
                            }
                            return call;
                        },
                        executor);
    }

    private static void addHolder(
            SeriesContext context, WorkerStatus worker, List<Chunk> chunks, BuildChunksResponse response) {
        for (int i = 0; i < chunks.size(); i++) {
            Map<Integer, Long> holders = chunks.get(i).bootIdsByHolder;
            if (holders.isEmpty()) {
                context.addBytesRedistributed(response.getFetchedByteCounts(i));
                Metrics.counter("arimadb.chunk.built.rows").increment(chunks.get(i).storedRowCount);
            }
            holders.put(worker.id(), worker.bootId());
        }
        Metrics.counter("arimadb.redistribution.bytes")
                .increment(response.getFetchedByteCountsList().stream()
                        .mapToDouble(Long::doubleValue)
                        .sum());
    }

    private static KeyRangeSet getKeys(List<Chunk> chunks) {
        return new KeyRangeSet(Lists.transform(chunks, chunk -> chunk.interval));
    }
}
