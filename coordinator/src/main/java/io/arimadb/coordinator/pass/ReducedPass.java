package io.arimadb.coordinator.pass;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;
import static java.util.stream.Collectors.toList;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.BudgetedCache;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.pass.PartialSumJob.PartialSum;
import io.arimadb.coordinator.pass.PassRunner.PassResult;
import io.arimadb.model.series.Reduction;
import io.arimadb.model.series.TaskResult;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.chunk.MergeTree;
import io.arimadb.rpc.chunk.SumReduction;
import io.arimadb.rpc.proto.ReduceSumsRequest;
import io.arimadb.rpc.proto.ReduceSumsResponse;
import io.arimadb.rpc.scheduler.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs a summary task with fixed-point sums, which are too long for every worker to send to the coordinator
 * (journal/summary.md).
 *
 * <p>In a round, the workers store partial sums, under the usual hedging, and then add them up in a few groups. A failure
 * only leaves chunks uncovered. What two rounds leave comes straight to the coordinator, in an ordinary pass.
 */
public final class ReducedPass {
    private static final int ROUND_COUNT = 2;

    /** More groups make a write cheaper, and each costs one more vector in the first pass and in the cache. */
    private static final int MAX_GROUP_COUNT = 8;

    private static final int MIN_GROUP_CHUNK_COUNT = 128;

    /** Each chunk reads all chunks of its history. Past this total, a pass takes many minutes of a worker's cores. */
    private static final long MAX_HISTORY_READ_COUNT = 30_000_000;

    private final PassRunner runner;
    private final PassTask task;
    private final Scheduler scheduler;
    private final long startNanos;
    private final int chunkCount;
    private final SumGroups groups;
    private final PartialSumLocations locations;
    private BitSet failedIndexes = new BitSet();
    private int retryCount;

    private ReducedPass(PassRunner runner, PassTask task, BudgetedCache cache) {
        this.runner = runner;
        this.task = task;
        scheduler = runner.dispatcher().getScheduler();
        startNanos = scheduler.getClock().getNanos();
        chunkCount = runner.sequence().getChunks().size();
        groups = new SumGroups(runner.sequence(), task, cache);
        locations = new PartialSumLocations(cache, groups.getChunkKeys());
    }

    /** {@code cache} keeps the groups' sums for later versions of the series. Canceling the future cancels the pass. */
    public static ListenableFuture<PassResult> startPass(PassRunner runner, PassTask task, BudgetedCache cache) {
        checkHistoryReads(
                runner.sequence().getRowCount(),
                runner.sequence().getChunks().size(),
                task.task().historyLength());
        ReducedPass pass = new ReducedPass(runner, task, cache);
        List<PartialSum> knownSums = pass.locations.findSums(
                pass.groups.getCoveredIndexes(), runner.dispatcher().getWorkerFilter());
        // Known sums may have been evicted, so their round is an additional one.
        return pass.startRound(knownSums.isEmpty() ? ROUND_COUNT : ROUND_COUNT + 1, knownSums);
    }

    /** Refuses a long series whose chunks are much shorter than {@code historyLength}. */
    static void checkHistoryReads(long rowCount, int chunkCount, int historyLength) {
        long readCount = (long) ((double) chunkCount * chunkCount * Math.min(historyLength, rowCount) / rowCount);
        if (readCount > MAX_HISTORY_READ_COUNT) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "this order needs %d reads of earlier chunks, and the limit is %d; use a cluster with a --chunk-rows well above %d, or a shorter time range"
                            .formatted(readCount, MAX_HISTORY_READ_COUNT, rowCount / chunkCount));
        }
    }

    private ListenableFuture<PassResult> startRound(int remainingRoundCount, List<PartialSum> knownSums) {
        if (remainingRoundCount == 0 || groups.countUncoveredChunks() == 0) {
            return startDirectPass();
        }
        PartialSumJob job =
                new PartialSumJob(runner, task, groups.getChunkKeys(), groups.getCoveredIndexes(), failedIndexes);
        knownSums.forEach(job::addSum);
        ListenableFuture<List<ReduceSumsResponse>> reductions = Futures.transformAsync(
                runner.dispatcher().startJob(runner.context(), job),
                jobRetryCount -> {
                    retryCount += jobRetryCount;
                    failedIndexes = job.getFailedIndexes();
                    job.getSums().forEach(locations::addSum);
                    return Futures.allAsList(formGroups(job.getSums()).stream()
                            .map(this::startReduction)
                            .toList());
                },
                scheduler.getExecutor());
        return Futures.transformAsync(
                reductions,
                responses -> {
                    addGroups(job.getSums(), responses);
                    retryCount += groups.countUncoveredChunks();
                    return startRound(remainingRoundCount - 1, List.of());
                },
                scheduler.getExecutor());
    }

    /** Returns each group's sums by worker. The last chunk is a group by itself, because most writes are appends. */
    private List<List<List<PartialSum>>> formGroups(List<PartialSum> sums) {
        Map<Boolean, List<PartialSum>> sumsByIsLast = sums.stream()
                .sorted(Comparator.comparing(sum -> sum.indexes().getFirst()))
                .collect(partitioningBy(sum -> sum.indexes().getFirst() == chunkCount - 1));
        int groupChunkCount = Math.max(MIN_GROUP_CHUNK_COUNT, Math.ceilDiv(chunkCount, MAX_GROUP_COUNT));
        int groupCount = Math.max(1, Math.round((float) groups.countUncoveredChunks() / groupChunkCount));
        List<List<List<PartialSum>>> formed = new ArrayList<>();
        for (List<PartialSum> selected : sumsByIsLast.values()) {
            List<List<PartialSum>> sumsByWorker = List.copyOf(selected.stream()
                    .collect(groupingBy(PartialSum::workerId, LinkedHashMap::new, toList()))
                    .values());
            formed.addAll(Lists.partition(sumsByWorker, Math.max(1, Math.ceilDiv(sumsByWorker.size(), groupCount))));
        }
        return formed;
    }

    private ListenableFuture<ReduceSumsResponse> startReduction(List<List<PartialSum>> sumsByWorker) {
        ReduceSumsRequest.Builder request = ReduceSumsRequest.newBuilder()
                .setQueueKey(runner.context().getQueueKey())
                .setValueCount(groups.getTotal().length);
        for (List<PartialSum> sums : sumsByWorker) {
            request.addHoldersBuilder()
                    .setWorkerId(sums.getFirst().workerId())
                    .addAllSumIds(Lists.transform(sums, PartialSum::id));
        }
        return SumReduction.startReduction(runner.dispatcher().getClient(), request.build());
    }

    /** Ignores a response that includes other sums than {@code sums}, or one of them twice. */
    private void addGroups(List<PartialSum> sums, List<ReduceSumsResponse> responses) {
        Map<ByteString, PartialSum> sumsById = Maps.uniqueIndex(sums, PartialSum::id);
        for (ReduceSumsResponse response : responses) {
            if (response.getSumIdsCount() > 0 && sumsById.keySet().containsAll(response.getSumIdsList())) {
                List<Integer> indexes = response.getSumIdsList().stream()
                        .map(sumsById::get)
                        .flatMap(sum -> sum.indexes().stream())
                        .sorted()
                        .toList();
                groups.addGroup(indexes, ChunkMessages.decodeDoubles(response.getSums()));
            }
        }
    }

    /** Computes the uncovered chunks, if there are any. The first covered range carries the total of all of them. */
    private ListenableFuture<PassResult> startDirectPass() {
        MergeTree tree = new MergeTree();
        BitSet covered = groups.getCoveredIndexes();
        double[] zeros = new double[groups.getTotal().length];
        for (int first = covered.nextSetBit(0); first >= 0; first = covered.nextSetBit(covered.nextClearBit(first))) {
            int end = covered.nextClearBit(first);
            TaskResult result = new TaskResult(
                    tree.getNodes().isEmpty() ? groups.getTotal() : zeros,
                    Collections.nCopies(end - first, new double[0]),
                    Reduction.FIXED_POINT_SUM);
            tree.addNode(runner.sequence().createNode(first, end, List.of(result)));
        }
        return Futures.transform(
                runner.startPass(List.of(task), tree),
                direct -> new PassResult(
                        direct.results(),
                        new PassReport(
                                chunkCount,
                                runner.sequence().getRowCount(),
                                retryCount + direct.report().retryCount(),
                                Duration.ofNanos(scheduler.getClock().getNanos() - startNanos))),
                directExecutor());
    }
}
