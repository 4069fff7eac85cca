package io.arimadb.coordinator.chunk;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.SegmentUsage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.IntToDoubleFunction;

/**
 * For the series in use, chooses each chunk's {@linkplain SeriesRoles primary and standby workers}, and has them build it
 * in free memory before a search needs it. A worker builds one batch at a time. Not thread-safe.
 */
final class ChunkBalancer {
    private static final String QUEUE_KEY = "(second copies)";
    private static final long ACTIVE_NANOS = Duration.ofMinutes(10).toNanos();
    /** The time after a search until the cluster is idle, and between rounds unless an idle cluster is building. */
    private static final long QUIET_NANOS = Duration.ofSeconds(1).toNanos();

    /** A round holds the registry's lock for about a microsecond for each chunk, and searches wait for it. */
    private static final long INTERVAL_NANOS_PER_CHUNK = 100_000;

    private static final int IDLE_BATCH_ROWS = 1 << 22;
    private static final int BUSY_BATCH_ROWS = 1 << 19;
    private static final int MAX_BATCH_CHUNKS = 256;
    private static final double MAX_MEMORY_SHARE = 0.9;

    private final ChunkCluster cluster;
    private final ChunkRegistry registry;
    private final SortedRanges sortedRanges;
    private final Map<SeriesId, Long> lastUseNanosBySeries = new HashMap<>();
    private final Set<Integer> buildingWorkerIds = ConcurrentHashMap.newKeySet();
    private long nextRoundNanos;

    private record SeriesId(long tableId, ChunkColumns columns) {}

    private record Series(TableSnapshot table, List<Chunk> chunks) {}

    ChunkBalancer(ChunkCluster cluster, ChunkRegistry registry, SortedRanges sortedRanges) {
        this.cluster = cluster;
        this.registry = registry;
        this.sortedRanges = sortedRanges;
        nextRoundNanos = cluster.getScheduler().getClock().getNanos();
    }

    /** A build that fails is planned again in a later round. */
    void runRound(WorkerSet workers, boolean isPreloading) {
        long nanos = cluster.getScheduler().getClock().getNanos();
        if (nanos - nextRoundNanos < 0) {
            return;
        }
        List<Series> activeSeries = listActiveSeries(workers, nanos);
        boolean isIdle = isPreloading
                || lastUseNanosBySeries.values().stream().allMatch(useNanos -> nanos - useNanos >= QUIET_NANOS);
        SeriesRoles roles = new SeriesRoles(workers, limitCapacities(workers, activeSeries));
        for (Series series : activeSeries) {
            // During a sort, a second copy would cost a call to every source. Just after it, the copy would slow the
            // first search.
            boolean hasUncommittedSort = sortedRanges.hasUncommittedSort(series.table, cluster);
            if (sortedRanges.isSorting(series.table) || (hasUncommittedSort && !isIdle)) {
                continue;
            }
            BlockLayout layout = sortedRanges.getLayout(series.table, cluster);
            Map<Chunk, List<Integer>> replicas = layout.findReplicas(series.chunks);
            // The replication of sorted blocks takes half a minute. Meanwhile, only the chunks that have one are
            // copied.
            List<Chunk> copiedChunks = hasUncommittedSort
                    ? series.chunks.stream().filter(replicas::containsKey).toList()
                    : series.chunks;
            Map<Integer, List<Chunk>> batches;
            synchronized (registry) {
                series.chunks.forEach(chunk -> chunk.replicaIds = replicas.getOrDefault(chunk, List.of()));
                roles.assignRoles(series.chunks);
                batches = selectBatches(copiedChunks, workers, isIdle);
            }
            startBuilds(layout, batches, workers);
        }
        nextRoundNanos = isIdle && !buildingWorkerIds.isEmpty() ? nanos : nanos + chooseIntervalNanos(activeSeries);
    }

    private long chooseIntervalNanos(List<Series> activeSeries) {
        long chunkCount =
                activeSeries.stream().mapToLong(series -> series.chunks.size()).sum();
        return buildingWorkerIds.isEmpty() ? Math.max(QUIET_NANOS, INTERVAL_NANOS_PER_CHUNK * chunkCount) : QUIET_NANOS;
    }

    /** Returns the built, current chunks of each series in use, in key order. Others lose their second copies. */
    private List<Series> listActiveSeries(WorkerSet workers, long nanos) {
        Map<SeriesId, List<Chunk>> chunksBySeries = new LinkedHashMap<>();
        Map<Long, TableSnapshot> tables = registry.getCurrentTables();
        List<Series> activeSeries = new ArrayList<>();
        synchronized (registry) {
            for (Chunk chunk : registry.getChunks()) {
                SeriesId id = new SeriesId(chunk.id.getTableId(), ChunkColumns.of(chunk.id));
                if (chunk.useCount > 0 || chunk.isRecentlyAcquired) {
                    lastUseNanosBySeries.put(id, nanos);
                    chunk.isRecentlyAcquired = false;
                }
                chunksBySeries.computeIfAbsent(id, _ -> new ArrayList<>()).add(chunk);
            }
            lastUseNanosBySeries.keySet().retainAll(chunksBySeries.keySet());
            chunksBySeries.forEach((id, chunks) -> {
                Long useNanos = lastUseNanosBySeries.get(id);
                TableSnapshot table = tables.get(id.tableId);
                if (useNanos != null && nanos - useNanos > ACTIVE_NANOS) {
                    lastUseNanosBySeries.remove(id);
                    chunks.forEach(chunk -> registry.removeSecondCopies(chunk, workers));
                } else if (useNanos != null && table != null) {
                    activeSeries.add(new Series(table, selectCurrentChunks(chunks, table)));
                }
            });
        }
        return activeSeries;
    }

    /** After a deletion, a chunk can overlap the unchanged half that it has replaced. */
    private static List<Chunk> selectCurrentChunks(List<Chunk> chunks, TableSnapshot table) {
        List<Chunk> current = new ArrayList<>();
        chunks.sort(Comparator.comparingLong(chunk -> chunk.interval.firstKey()));
        for (Chunk chunk : chunks) {
            if (chunk.validVersion == table.version()
                    && chunk.storedRowCount > 0
                    && (current.isEmpty() || !current.getLast().interval.overlaps(chunk.interval))) {
                current.add(chunk);
            }
        }
        return current;
    }

    /** Narrows the range of the speeds until the fastest worker's share of the series in use fits in its memory. */
    private IntToDoubleFunction limitCapacities(WorkerSet workers, List<Series> activeSeries) {
        double requiredBytes = activeSeries.stream()
                        .mapToLong(series -> sumBytes(series.chunks))
                        .sum()
                + 1.0;
        double budgetBytes = workers.getLiveWorkers().stream()
                .mapToLong(WorkerStatus::getMemoryBudgetBytes)
                .sum();
        double meanCapacity = workers.getLiveWorkers().stream()
                .mapToDouble(cluster.speeds()::getCapacity)
                .average()
                .orElse(1);
        double maxRatio = Math.sqrt(Math.max(1, MAX_MEMORY_SHARE * budgetBytes / requiredBytes));
        return workerId -> Math.clamp(
                cluster.speeds().getCapacity(workers.getStatus(workerId)) / meanCapacity, 1 / maxRatio, maxRatio);
    }

    /** A worker's primary chunks precede its second copies. A chunk that no search has built yet is left to the search. */
    private Map<Integer, List<Chunk>> selectBatches(List<Chunk> chunks, WorkerSet workers, boolean isIdle) {
        Map<Integer, List<Chunk>> batches = new LinkedHashMap<>();
        Map<Integer, Long> bytesByWorker = new HashMap<>();
        for (boolean isPrimary : new boolean[] {true, false}) {
            for (Chunk chunk : chunks) {
                Integer workerId = isPrimary ? chunk.primaryWorkerId : chunk.standbyWorkerId;
                if (workerId == null
                        || chunk.bootIdsByHolder.isEmpty()
                        // Its many sources would slow the search that is using it.
                        || (chunk.isDerived() && chunk.useCount > 0)
                        || !workers.isPreferred(workerId)
                        || buildingWorkerIds.contains(workerId)
                        || chunk.isHeldBy(workers.getStatus(workerId))) {
                    continue;
                }
                List<Chunk> batch = batches.computeIfAbsent(workerId, _ -> new ArrayList<>());
                long byteCount = bytesByWorker.getOrDefault(workerId, 0L);
                long grownByteCount = byteCount + (long) Double.BYTES * chunk.storedRowCount;
                // A move shortens every later pass, so it keeps its pace during searches.
                int maxRowCount = isIdle || (isPrimary && chunk.replicaIds.contains(workerId))
                        ? IDLE_BATCH_ROWS
                        : BUSY_BATCH_ROWS;
                if (byteCount < (long) Double.BYTES * maxRowCount
                        && batch.size() < MAX_BATCH_CHUNKS
                        && hasFreeMemory(workers.getStatus(workerId), grownByteCount)) {
                    batch.add(chunk);
                    bytesByWorker.put(workerId, grownByteCount);
                }
            }
        }
        batches.values().removeIf(List::isEmpty);
        return batches;
    }

    private void startBuilds(BlockLayout layout, Map<Integer, List<Chunk>> batches, WorkerSet workers) {
        if (batches.isEmpty()) {
            return;
        }
        BlockSources sources;
        try {
            sources = new BlockSources(
                    cluster,
                    layout,
                    ChunkBuilds.getKeys(
                            batches.values().stream().flatMap(List::stream).toList()),
                    workers);
        } catch (ArimadbException e) {
            return; // A block has no live replica.
        }
        batches.forEach((workerId, chunks) -> {
            BuildChunksRequest request = ChunkBuilds.createRequest(sources, QUEUE_KEY, workerId, chunks);
            buildingWorkerIds.add(workerId);
            ListenableFuture<BuildChunksResponse> call =
                    cluster.client().startCall(workerId, stub -> stub.buildChunks(request));
            call.addListener(
                    () -> finishBuild(workers.getStatus(workerId), chunks, call),
                    cluster.getScheduler().getExecutor());
        });
    }

    private void finishBuild(WorkerStatus worker, List<Chunk> chunks, Future<BuildChunksResponse> call) {
        if (call.state() == Future.State.SUCCESS) {
            call.resultNow().getFetchedByteCountsList().forEach(ChunkBuilds::countFetchedBytes);
            synchronized (registry) {
                chunks.forEach(chunk -> chunk.addHolder(worker));
            }
        }
        buildingWorkerIds.remove(worker.id());
    }

    private static boolean hasFreeMemory(WorkerStatus worker, long byteCount) {
        long usedBytes = worker.segments().stream()
                .mapToLong(SegmentUsage::getMemoryUsedBytes)
                .sum();
        return usedBytes + byteCount <= MAX_MEMORY_SHARE * worker.getMemoryBudgetBytes();
    }

    private static long sumBytes(List<Chunk> chunks) {
        return Double.BYTES
                * chunks.stream().mapToLong(chunk -> chunk.storedRowCount).sum();
    }
}
