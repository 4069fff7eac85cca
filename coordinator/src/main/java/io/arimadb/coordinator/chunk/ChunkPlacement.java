package io.arimadb.coordinator.chunk;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.model.summary.Differencing;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.LoadedChunk;
import io.micrometer.core.instrument.Metrics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the worker that processes each chunk, and which builds it if it does not hold it. The choice of a builder is
 * remembered, so concurrent searches on a cold series share one build. Thread-safe.
 */
final class ChunkPlacement {
    private final ChunkCluster cluster;
    private final ChunkRegistry registry;
    private final SortedRanges sortedRanges;
    private final RecentAssignments recentAssignments;

    private int nextTargetIndex;

    /**
     * One worker's share of a job.
     *
     * @param absentChunks those that the worker is not known to hold
     * @param holderIds the workers that have held any of the chunks
     * @param sources the blocks of the absent chunks, if there are any
     */
    record Assignment(
            WorkerStatus worker,
            List<Integer> indexes,
            Set<Chunk> absentChunks,
            Set<Integer> holderIds,
            @Nullable BlockSources sources) {
        Assignment withIndexes(List<Integer> newIndexes) {
            return new Assignment(worker, newIndexes, absentChunks, holderIds, sources);
        }
    }

    ChunkPlacement(ChunkCluster cluster, ChunkRegistry registry, SortedRanges sortedRanges) {
        this.cluster = cluster;
        this.registry = registry;
        this.sortedRanges = sortedRanges;
        recentAssignments = new RecentAssignments(cluster.getScheduler().getClock()::getNanos);
    }

    void prepareChunks(
            SeriesContext context, List<Chunk> chunks, List<Differencing> differencings, ViewPredictor views) {
        List<Chunk> absent = listChunksWithoutHolder(chunks, cluster.getWorkers(), _ -> true);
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
                EarlySummaries summaries = new EarlySummaries(
                        chunks,
                        differencings,
                        views,
                        (workerId, request) -> cluster.client()
                                .startCall(
                                        workerId,
                                        stub -> stub.processChunks(request.setQueueKey(context.getQueueKey())
                                                .build())));
                EarlyBuilds builds = new EarlyBuilds(cluster, registry, this, context, absent, summaries);
                try {
                    sortedRanges.sortRanges(context, cluster.getScheduler(), builds::startBuilds);
                    builds.waitForDescriptions();
                } finally {
                    summaries.close();
                }
            }
        }
    }

    /**
     * Assigns the chunks at the ascending {@code indexes}, or throws {@code UNAVAILABLE}.
     *
     * @param helperRates the speed of a worker if it is idle, and otherwise 0. Idle workers divide the chunks that they hold
     * @param repeatsSummary whether a chunk stays on the worker that summarized it, even if it has a new primary one
     */
    List<Assignment> assignChunks(
            SeriesContext context,
            List<Chunk> chunks,
            List<Integer> indexes,
            WorkerSet workers,
            IntToDoubleFunction helperRates,
            boolean repeatsSummary) {
        Supplier<List<Assignment>> assigner =
                () -> computeAssignments(context, chunks, indexes, workers, helperRates, repeatsSummary);
        return indexes.size() < chunks.size()
                ? assigner.get()
                : recentAssignments.getAssignments(
                        chunks,
                        worker -> workers.isPreferred(worker.id())
                                && workers.getStatus(worker.id()).bootId() == worker.bootId()
                                && !context.isEvictingWorker(worker.id()),
                        assigner);
    }

    private List<Assignment> computeAssignments(
            SeriesContext context,
            List<Chunk> chunks,
            List<Integer> indexes,
            WorkerSet workers,
            IntToDoubleFunction helperRates,
            boolean repeatsSummary) {
        List<Chunk> selected = indexes.stream().map(chunks::get).toList();
        // A layout visits the whole manifest, so it is not used under the lock that every pass needs.
        Supplier<BlockLayout> layout = Suppliers.memoize(() -> sortedRanges.getLayout(context.getSnapshot(), cluster));
        List<Chunk> unheld = listChunksWithoutHolder(selected, workers, workers::isPreferred);
        if (!unheld.isEmpty() && workers.getLiveWorkers().isEmpty()) {
            throw new ArimadbException(ErrorCode.UNAVAILABLE, "no worker is reachable");
        }
        Map<Chunk, List<Integer>> replicas =
                unheld.isEmpty() ? Map.of() : layout.get().findReplicas(unheld);
        Map<Integer, Assignment> assignments = new LinkedHashMap<>();
        synchronized (registry) {
            unheld.forEach(chunk -> chunk.replicaIds = replicas.getOrDefault(chunk, List.of()));
            int[] workerIds = divideBetweenHelpers(selected, workers, helperRates)
                    .orElseGet(() -> chooseWorkers(selected, workers, repeatsSummary));
            for (int i = 0; i < workerIds.length; ) {
                int workerId = workerIds[i];
                Assignment assignment = assignments.computeIfAbsent(
                        workerId,
                        id -> new Assignment(
                                workers.getStatus(id),
                                new ArrayList<>(),
                                new LinkedHashSet<>(),
                                new HashSet<>(),
                                null));
                boolean isEvicting = context.isEvictingWorker(workerId);
                for (; i < workerIds.length && workerIds[i] == workerId; i++) {
                    Chunk chunk = selected.get(i);
                    assignment.indexes.add(indexes.get(i));
                    assignment.holderIds.addAll(chunk.bootIdsByHolder.keySet());
                    if (!chunk.isHeldBy(assignment.worker)) {
                        assignment.absentChunks.add(chunk);
                        recordBuilder(chunk, workerId);
                    } else if (isEvicting) {
                        assignment.absentChunks.add(chunk);
                    }
                }
            }
        }
        List<Chunk> absent = assignments.values().stream()
                .flatMap(assignment -> assignment.absentChunks.stream())
                .toList();
        BlockSources sources =
                absent.isEmpty() ? null : new BlockSources(cluster, layout.get(), ChunkBuilds.getKeys(absent), workers);
        return assignments.values().stream()
                .map(assignment -> new Assignment(
                        assignment.worker, assignment.indexes, assignment.absentChunks, assignment.holderIds, sources))
                .toList();
    }

    /** Returns whether {@code workers} can process the chunks without fetching their rows from others. */
    boolean areAllLocal(List<Chunk> chunks, WorkerSet workers) {
        synchronized (registry) {
            return chunks.stream()
                    .allMatch(chunk -> !chunk.getHolders(workers).isEmpty()
                            || chunk.replicaIds.stream().anyMatch(workers::isPreferred));
        }
    }

    /** Returns whether each chunk has a holder that matches {@code filter}. */
    boolean areAllHeld(List<Chunk> chunks, WorkerSet workers, Predicate<Integer> filter) {
        synchronized (registry) {
            return chunks.stream()
                    .allMatch(chunk -> chunk.getHolders(workers).stream().anyMatch(filter));
        }
    }

    /** Returns the indexes of the chunks whose primary worker differs from that of their predecessor. */
    List<Integer> listRunStarts(List<Chunk> chunks) {
        List<Integer> indexes = new ArrayList<>();
        synchronized (registry) {
            for (int index = 1; index < chunks.size(); index++) {
                if (!Objects.equals(chunks.get(index).primaryWorkerId, chunks.get(index - 1).primaryWorkerId)) {
                    indexes.add(index);
                }
            }
        }
        return indexes;
    }

    boolean isHeldBy(Chunk chunk, WorkerStatus worker) {
        synchronized (registry) {
            return chunk.isHeldBy(worker);
        }
    }

    Optional<Integer> findHolder(Chunk chunk, WorkerSet workers) {
        synchronized (registry) {
            return chunk.getHolders(workers).stream()
                    .filter(workers::isPreferred)
                    .findFirst();
        }
    }

    /** Records the chunks that the worker of {@code assignment} has loaded. */
    void addHolder(SeriesContext context, Assignment assignment, List<LoadedChunk> loadedChunks) {
        context.endStall();
        Map<ChunkId, Chunk> chunksById = Maps.uniqueIndex(assignment.absentChunks, chunk -> chunk.id);
        synchronized (registry) {
            for (LoadedChunk loaded : loadedChunks) {
                Chunk chunk = chunksById.get(loaded.getId());
                if (chunk == null) {
                    continue; // The response is a duplicate of an earlier one.
                }
                chunk.addHolder(assignment.worker);
                ChunkBuilds.countFetchedBytes(loaded.getFetchedByteCount());
                if (loaded.hasFetchedByteCount() && chunk.bootIdsByHolder.size() == 1) {
                    context.addBytesRedistributed(loaded.getFetchedByteCount());
                    Metrics.counter("arimadb.chunk.built.rows").increment(chunk.storedRowCount);
                }
            }
        }
    }

    void recordSummaries(List<Chunk> chunks, int workerId) {
        synchronized (registry) {
            chunks.forEach(chunk -> chunk.summaryWorkerId = workerId);
        }
    }

    void removeHolder(Chunk chunk, int workerId) {
        synchronized (registry) {
            chunk.bootIdsByHolder.remove(workerId);
        }
        recentAssignments.removeAllAssignments();
    }

    /** {@code filter} accepts at least the preferred workers. */
    private List<Chunk> listChunksWithoutHolder(List<Chunk> chunks, WorkerSet workers, Predicate<Integer> filter) {
        synchronized (registry) {
            return chunks.stream()
                    .filter(chunk -> !chunk.isReadyOnPrimary(workers)
                            && chunk.getHolders(workers).stream().noneMatch(filter))
                    .distinct()
                    .toList();
        }
    }

    /** Returns nothing if some chunk has no holder among the helpers. */
    private static Optional<int[]> divideBetweenHelpers(
            List<Chunk> chunks, WorkerSet workers, IntToDoubleFunction helperRates) {
        List<List<Integer>> candidates = new ArrayList<>();
        for (Chunk chunk : chunks) {
            List<Integer> helperIds = chunk.getHolders(workers).stream()
                    .filter(id -> helperRates.applyAsDouble(id) > 0 && workers.isPreferred(id))
                    .toList();
            if (helperIds.isEmpty()) {
                return Optional.empty();
            }
            candidates.add(helperIds);
        }
        return Optional.of(RunSplitter.assignWorkers(chunks, candidates, helperRates));
    }

    private int[] chooseWorkers(List<Chunk> chunks, WorkerSet workers, boolean repeatsSummary) {
        List<List<Integer>> candidates =
                new ArrayList<>(Lists.transform(chunks, chunk -> listCandidates(chunk, workers, repeatsSummary)));
        if (candidates.contains(List.of())) {
            spreadChunks(chunks, candidates, workers.getPlacementTargets());
        }
        IntToDoubleFunction capacities = id -> cluster.speeds().getCapacity(workers.getStatus(id));
        int[] workerIds = RunSplitter.assignWorkers(chunks, candidates, capacities);
        Set<Integer> overfullIds = findOverfullWorkers(chunks, workerIds, workers);
        if (overfullIds.isEmpty()) {
            return workerIds;
        }
        // Such a worker rebuilds chunks on every pass, and no second copy has the room that a new primary would need.
        for (int i = 0; i < workerIds.length; i++) {
            List<Integer> replicaIds = chunks.get(i).replicaIds.stream()
                    .filter(workers::isPreferred)
                    .sorted()
                    .toList();
            candidates.set(
                    i,
                    overfullIds.contains(workerIds[i]) && !replicaIds.isEmpty() ? replicaIds : List.of(workerIds[i]));
        }
        return RunSplitter.assignWorkers(chunks, candidates, capacities);
    }

    /** Returns the workers whose chunks exceed their memory. A worker's memory is 0 before its first heartbeat. */
    private static Set<Integer> findOverfullWorkers(List<Chunk> chunks, int[] workerIds, WorkerSet workers) {
        Map<Integer, Long> bytesByWorker = new HashMap<>();
        for (int i = 0; i < workerIds.length; ) {
            int workerId = workerIds[i];
            long rowCount = 0;
            for (; i < workerIds.length && workerIds[i] == workerId; i++) {
                rowCount += chunks.get(i).storedRowCount;
            }
            bytesByWorker.merge(workerId, Double.BYTES * rowCount, Long::sum);
        }
        bytesByWorker.entrySet().removeIf(entry -> {
            long memoryBytes = workers.getStatus(entry.getKey()).getMemoryBudgetBytes();
            return memoryBytes == 0 || entry.getValue() <= memoryBytes;
        });
        return bytesByWorker.keySet();
    }

    /** Returns the workers that are equally good for the chunk, or none if any worker is. */
    private static List<Integer> listCandidates(Chunk chunk, WorkerSet workers, boolean repeatsSummary) {
        if (!repeatsSummary && chunk.isReadyOnPrimary(workers)) {
            return List.of(Objects.requireNonNull(chunk.primaryWorkerId));
        }
        List<Integer> holderIds = chunk.getHolders(workers);
        List<Integer> preferredIds =
                holderIds.stream().filter(workers::isPreferred).toList();
        if (repeatsSummary && chunk.summaryWorkerId != null && preferredIds.contains(chunk.summaryWorkerId)) {
            return List.of(chunk.summaryWorkerId);
        }
        if (!preferredIds.isEmpty()) {
            // Until a new primary worker has built the chunk, it stays on the one that has had it longest.
            return List.of(
                    chunk.standbyWorkerId != null
                                    && preferredIds.contains(chunk.standbyWorkerId)
                                    && !isPreferred(chunk.primaryWorkerId, workers)
                            ? chunk.standbyWorkerId
                            : preferredIds.getFirst());
        }
        List<Integer> replicaIds =
                chunk.replicaIds.stream().filter(workers::isPreferred).toList();
        if (replicaIds.isEmpty() && !holderIds.isEmpty()) {
            return holderIds.subList(0, 1);
        }
        if (!chunk.replicaIds.isEmpty()
                && (chunk.primaryWorkerId == null || !chunk.replicaIds.contains(chunk.primaryWorkerId))) {
            chunk.primaryWorkerId = chunk.replicaIds.getFirst();
        }
        for (Integer workerId : Arrays.asList(chunk.primaryWorkerId, chunk.standbyWorkerId)) {
            if (workerId != null
                    && workers.isPreferred(workerId)
                    && (replicaIds.isEmpty() || replicaIds.contains(workerId))) {
                return List.of(workerId);
            }
        }
        return replicaIds;
    }

    private static boolean isPreferred(@Nullable Integer workerId, WorkerSet workers) {
        return workerId != null && workers.isPreferred(workerId);
    }

    /** Gives the chunks without candidates to {@code targetIds}, in consecutive runs of equal row counts. */
    private void spreadChunks(List<Chunk> chunks, List<List<Integer>> candidates, List<Integer> targetIds) {
        int[] indexes = IntStream.range(0, chunks.size())
                .filter(index -> candidates.get(index).isEmpty())
                .toArray();
        long totalRowCount = Arrays.stream(indexes)
                .mapToLong(index -> chunks.get(index).storedRowCount)
                .sum();
        int targetCount = Math.min(targetIds.size(), indexes.length);
        long placedRowCount = 0;
        for (int index : indexes) {
            int rowCount = chunks.get(index).storedRowCount;
            int offset = (int) ((placedRowCount + rowCount / 2) * targetCount / totalRowCount);
            candidates.set(index, List.of(targetIds.get((nextTargetIndex + offset) % targetIds.size())));
            placedRowCount += rowCount;
        }
        nextTargetIndex = (nextTargetIndex + targetCount) % targetIds.size();
    }

    private static void recordBuilder(Chunk chunk, int workerId) {
        if (chunk.primaryWorkerId == null) {
            chunk.primaryWorkerId = workerId;
        } else if (chunk.primaryWorkerId != workerId) {
            chunk.standbyWorkerId = workerId;
        }
    }
}
