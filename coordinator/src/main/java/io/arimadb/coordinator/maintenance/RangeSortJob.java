package io.arimadb.coordinator.maintenance;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.BlockLayout;
import io.arimadb.coordinator.chunk.BlockSources;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.SortRangesRequest;
import io.arimadb.rpc.proto.SortRangesResponse;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.Job;
import io.arimadb.rpc.scheduler.JobState;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRangeSet;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Has workers sort ranges into blocks on their own disks. A task is a range, and an attempt is a batch of them. A worker
 * that has finished its own ranges takes unsorted ones from the worker that would finish last, so slow machines sort less.
 * Once most workers are idle, they also repeat the batches that are still running.
 */
final class RangeSortJob implements Job {
    private static final int MAX_BATCH_RANGE_COUNT = 64;
    private static final long MIN_HEDGE_DELAY_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long FIRST_HEDGE_DELAY_NANOS = Duration.ofSeconds(30).toNanos();
    private static final int HEDGE_DELAY_FACTOR = 4;

    /** About the time of a batch on an idle cluster. */
    private static final long MIN_SPECULATION_DELAY_NANOS =
            Duration.ofMillis(500).toNanos();

    /** A worker keeps its ranges through failures for this long. A source may be the cause, and the placement is lasting. */
    private static final long FAILURE_TOLERANCE_NANOS = Duration.ofSeconds(2).toNanos();

    private final MaintenanceContext context;
    private final ChunkCluster cluster;
    private final TableSnapshot table;
    private final long transactionId;
    private final long rowBytes;

    /** The stored size of a row, and one byte for the work on rows that take almost none. */
    private final double sliceRowBytes;

    private final List<TableRange> ranges = new ArrayList<>();
    private final List<Integer> plannedWorkerIds = new ArrayList<>();
    private final Map<Integer, WrittenBlock> blocksByIndex = new ConcurrentSkipListMap<>();
    private final Set<Integer> placedWorkerIds;
    private final DiskLedger ledger;
    private final BatchSizer sizer;
    private final SourceWeights sourceWeights = new SourceWeights();
    /** The time from which each worker that failed or straggled gets no ranges, until it completes an attempt. */
    private final Map<Integer, Long> exclusionNanosByWorker = new HashMap<>();

    private final LongAdder fetchedByteCount = new LongAdder();
    private @Nullable BlockSources sources;
    private volatile @Nullable ArimadbException refusal;
    /** The ranges that are being repeated, or have been. */
    private final BitSet speculatedIndexes = new BitSet();

    private int blockCount;
    private int finishedCount;
    private long finishedNanos;

    RangeSortJob(
            MaintenanceContext context,
            RangePlacement targets,
            long transactionId,
            Map<Integer, List<TableRange>> rangesByWorker) {
        this.context = context;
        cluster = context.getChunkCluster();
        table = targets.table();
        this.transactionId = transactionId;
        rowBytes = table.estimateRowBytes();
        sliceRowBytes = 1 + (double) table.sumStoredBytes() / Math.max(1, table.sumStoredRows());
        rangesByWorker.forEach((workerId, assigned) -> {
            ranges.addAll(assigned);
            plannedWorkerIds.addAll(Collections.nCopies(assigned.size(), workerId));
        });
        long rowCount = ranges.stream().mapToLong(TableRange::rowCount).sum();
        ledger = new DiskLedger(targets, rowCount);
        rangesByWorker.forEach((workerId, assigned) -> assigned.forEach(range -> ledger.tryReserve(workerId, range)));
        placedWorkerIds = Set.copyOf(rangesByWorker.keySet());
        sizer = new BatchSizer(estimateSliceBytes(rowCount), rangesByWorker.size());
    }

    /** Returns the blocks that have been sorted so far, in key order, each with its one replica. */
    Map<TableRange, WrittenBlock> getSortedBlocks() {
        Map<TableRange, WrittenBlock> blocks =
                new TreeMap<>(Comparator.comparingLong(range -> range.keys().firstKey()));
        blocksByIndex.forEach((index, block) -> blocks.put(ranges.get(index), block));
        return blocks;
    }

    /** Returns the latest failure of a worker that lacked the memory or the disk space for its batch. */
    Optional<ArimadbException> findRefusal() {
        return Optional.ofNullable(refusal);
    }

    List<TableRange> getRanges() {
        return Collections.unmodifiableList(ranges);
    }

    long getFetchedByteCount() {
        return fetchedByteCount.sum();
    }

    @Override
    public int getTaskCount() {
        return ranges.size();
    }

    @Override
    public boolean isDone(int index) {
        return blocksByIndex.containsKey(index);
    }

    @Override
    public List<SortAttempt> assignTasks(List<Integer> indexes, JobState state) {
        context.checkRowsExist(table);
        Map<Integer, WorkerStatus> workers = new TreeMap<>();
        cluster.membership().getWorkers().stream()
                .filter(worker -> worker.isWritable()
                        && exclusionNanosByWorker.getOrDefault(worker.id(), Long.MAX_VALUE) > getNanos())
                .forEach(worker -> workers.put(worker.id(), worker));
        if (workers.isEmpty()) {
            exclusionNanosByWorker.clear();
            state.postponeAssignment(new ArimadbException(ErrorCode.UNAVAILABLE, "no worker can sort"));
            return List.of();
        }
        if (sources == null) {
            sources = new BlockSources(
                    cluster,
                    BlockLayout.of(table, cluster.catalog().getLocalState()),
                    new KeyRangeSet(Lists.transform(ranges, TableRange::keys)),
                    cluster.getWorkers());
        }
        Map<Integer, Deque<Integer>> queues = new TreeMap<>();
        indexes.forEach(index -> queues.computeIfAbsent(plannedWorkerIds.get(index), _ -> new ArrayDeque<>())
                .add(index));
        List<SortAttempt> attempts = new ArrayList<>();
        for (WorkerStatus worker : workers.values()) {
            Deque<Integer> queue = queues.getOrDefault(worker.id(), new ArrayDeque<>());
            while (!queue.isEmpty() && sizer.hasRoom(worker.id(), worker.coreCount())) {
                attempts.add(new SortAttempt(
                        worker.id(), takeBatch(queue, chooseBatchBytes(worker, sources, queue), _ -> true), sources));
            }
        }
        // A small table stays on the workers that it was placed on.
        boolean hasPlacedWorker = !Collections.disjoint(workers.keySet(), placedWorkerIds);
        for (WorkerStatus worker : ImmutableList.sortedCopyOf(
                Comparator.comparingDouble(helper -> -sizer.getWeight(helper.id())), workers.values())) {
            if ((placedWorkerIds.contains(worker.id()) || !hasPlacedWorker)
                    && sizer.hasRoom(worker.id(), worker.coreCount())) {
                BlockSources current = sources;
                queues.entrySet().stream()
                        .filter(queue -> !queue.getValue().isEmpty())
                        // Elsewhere than planned, a moved range would only be chosen for the next move.
                        .filter(queue -> !ranges.get(queue.getValue().getLast()).isMoved())
                        .filter(queue -> !workers.containsKey(queue.getKey())
                                || ranges.get(queue.getValue().getLast()).isUnsorted())
                        .max(Comparator.comparingDouble(queue -> workers.containsKey(queue.getKey())
                                ? sizer.estimateRemainingTime(
                                        queue.getKey(), estimateSliceBytes(sumRowCounts(queue.getValue())))
                                : Double.MAX_VALUE))
                        .map(queue -> takeOthersBatch(worker, workers.get(queue.getKey()), queue.getValue(), current))
                        .filter(batch -> !batch.isEmpty())
                        .ifPresent(batch -> attempts.add(new SortAttempt(worker.id(), batch, current)));
            }
        }
        if (attempts.isEmpty() && state.getTimelyWorkerCount() == 0) {
            exclusionNanosByWorker.clear();
            state.postponeAssignment(new ArimadbException(
                    ErrorCode.DISK_FULL,
                    "the workers that could sort the remaining ranges are busy or lack the disk space"));
        }
        return attempts;
    }

    private long getNanos() {
        return cluster.getScheduler().getClock().getNanos();
    }

    private long estimateSliceBytes(long rowCount) {
        return (long) (sliceRowBytes * rowCount);
    }

    private long sumRowCounts(Collection<Integer> indexes) {
        return indexes.stream().mapToLong(index -> ranges.get(index).rowCount()).sum();
    }

    private long chooseBatchBytes(WorkerStatus worker, BlockSources batchSources, Deque<Integer> queue) {
        int sourceCount = batchSources.getSourceCount();
        long batchBytes = sizer.getBatchBytes(worker.id(), worker.coreCount(), sourceCount);
        long queuedBytes = estimateSliceBytes(sumRowCounts(queue));
        // A short remainder would cost as many calls as a whole batch.
        return queuedBytes < batchBytes + BatchSizer.getMinBatchBytes(sourceCount) / 2 ? queuedBytes : batchBytes;
    }

    /** Removes a batch, which may be empty, from the end of another worker's queue. {@code owner} is null if it gets no ranges. */
    private List<Integer> takeOthersBatch(
            WorkerStatus helper, @Nullable WorkerStatus owner, Deque<Integer> queue, BlockSources batchSources) {
        long batchBytes = chooseBatchBytes(helper, batchSources, queue);
        if (owner != null) {
            long queuedBytes = estimateSliceBytes(sumRowCounts(queue));
            batchBytes = Math.min(
                    batchBytes,
                    sizer.getHelpBytes(helper.id(), owner.id(), queuedBytes, batchSources.getSourceCount()));
        }
        return batchBytes == 0
                ? List.of()
                : takeBatch(queue.reversed(), batchBytes, range -> ledger.tryReserve(helper.id(), range));
    }

    /** Removes a batch from the head of {@code queue}. It ends before the first range that {@code reserver} refuses. */
    private List<Integer> takeBatch(Deque<Integer> queue, long batchBytes, Predicate<TableRange> reserver) {
        List<Integer> batch = new ArrayList<>();
        long rowCount = 0;
        while (!queue.isEmpty() && batch.size() < MAX_BATCH_RANGE_COUNT) {
            TableRange range = ranges.get(queue.getFirst());
            rowCount += range.rowCount();
            if ((!batch.isEmpty() && estimateSliceBytes(rowCount) > batchBytes) || !reserver.test(range)) {
                break;
            }
            batch.add(queue.removeFirst());
        }
        Collections.sort(batch);
        return batch;
    }

    private final class SortAttempt implements Attempt<SortRangesResponse> {
        private final int workerId;
        private final List<Integer> indexes;
        private final BlockSources batchSources;
        private final long byteCount;

        /** Each attempt has its own block ids, since rows with equal keys can arrive in another order. */
        private final int firstSequence = blockCount;

        private boolean isHedgeSpeculative;

        SortAttempt(int workerId, List<Integer> indexes, BlockSources batchSources) {
            this.workerId = workerId;
            this.indexes = indexes;
            this.batchSources = batchSources;
            blockCount += indexes.size();
            byteCount = estimateSliceBytes(sumRowCounts(indexes));
            sizer.startBatch(workerId, byteCount);
        }

        @Override
        public int getWorkerId() {
            return workerId;
        }

        @Override
        public List<Integer> getTaskIndexes() {
            return indexes;
        }

        @Override
        public ListenableFuture<SortRangesResponse> startCall() {
            return Futures.submitAsync(
                    () -> cluster.client().startCall(workerId, stub -> stub.sortRanges(createRequest())),
                    cluster.getScheduler().getExecutor());
        }

        @Override
        public void acceptResult(SortRangesResponse response, long elapsedNanos) {
            exclusionNanosByWorker.remove(workerId);
            finishedCount++;
            finishedNanos += elapsedNanos;
            sourceWeights.addLatencies(response.getSourceLatenciesMap());

            long newRowCount = 0;
            for (int i = 0; i < indexes.size(); i++) {
                if (blocksByIndex.putIfAbsent(indexes.get(i), response.getBlocks(i)) == null) {
                    newRowCount += ranges.get(indexes.get(i)).rowCount();
                }
            }
            // Like a hedged build, a repeated range does not count.
            fetchedByteCount.add(
                    Math.round((double) response.getFetchedByteCount() * newRowCount / sumRowCounts(indexes)));
            sizer.endBatch(workerId, byteCount, estimateSliceBytes(newRowCount));
        }

        @Override
        public void acceptFailure(ArimadbException failure) {
            if (CompactionBackoff.isRefusal(failure)) {
                refusal = failure;
            }
            sizer.endBatch(workerId, byteCount, 0);
            exclusionNanosByWorker.putIfAbsent(workerId, getNanos() + FAILURE_TOLERANCE_NANOS);
            sources = null;
        }

        @Override
        public void markAsStraggler() {
            exclusionNanosByWorker.put(workerId, getNanos());
            if (isHedgeSpeculative) {
                indexes.forEach(speculatedIndexes::set);
            } else {
                sources = null;
            }
        }

        @Override
        public boolean isHedgeSpeculative() {
            return isHedgeSpeculative;
        }

        @Override
        public long getHedgeDelayNanos(long elapsedNanos) {
            long delayNanos = !cluster.membership().isLive(workerId)
                    ? 0
                    : finishedCount == 0
                            ? FIRST_HEDGE_DELAY_NANOS
                            : MIN_HEDGE_DELAY_NANOS + HEDGE_DELAY_FACTOR * finishedNanos / finishedCount;
            isHedgeSpeculative = elapsedNanos < delayNanos && canSpeculate();
            return isHedgeSpeculative ? MIN_SPECULATION_DELAY_NANOS : delayNanos;
        }

        /** The worker's earlier blocks have no other replica yet, so the search must not avoid it as it would a straggler. */
        private boolean canSpeculate() {
            return sizer.areMostWorkersIdle()
                    && indexes.stream()
                            .allMatch(index -> ranges.get(index).isUnsorted()
                                    && !ranges.get(index).isMoved()
                                    && !speculatedIndexes.get(index))
                    && ledger.hasRoomEverywhere(2 * sumRowCounts(indexes));
        }

        private SortRangesRequest createRequest() {
            List<TableRange> batch = Lists.transform(indexes, ranges::get);
            BlockSources.Selection selection = batchSources.selectForReader(
                    workerId, new KeyRangeSet(Lists.transform(batch, TableRange::keys)), sourceWeights::getWeight);
            SortRangesRequest.Builder request = SortRangesRequest.newBuilder()
                    .setQueueKey(TableClusterer.getQueueKey(table))
                    .setWorkerId(workerId)
                    .addAllSources(selection.sources())
                    .setTombstones(selection.tombstones())
                    .addAllColumnTypeCodes(Lists.transform(table.schema().getColumnTypes(), ColumnType::getCode))
                    .setKeyColumnIndex(table.schema().timeColumnIndex())
                    .setRowBytes(rowBytes)
                    .setSliceRowBytes(sliceRowBytes);
            for (int i = 0; i < batch.size(); i++) {
                request.addRangesBuilder()
                        .setKeys(BlockMessages.toMessage(batch.get(i).keys()))
                        .setRowCount((int) batch.get(i).rowCount())
                        .setBlockId(BlockMessages.toMessage(new BlockId(transactionId, firstSequence + i)));
            }
            return request.build();
        }
    }
}
