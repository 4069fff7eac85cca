package io.arimadb.coordinator.table;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.generator.SeriesCollection;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.GeneratedSchemas;
import io.arimadb.rpc.proto.BlockIdMessage;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.GenerateBlocksRequest;
import io.arimadb.rpc.proto.SeriesSpecMessage;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.Job;
import io.arimadb.rpc.scheduler.JobState;
import io.arimadb.rpc.scheduler.RetryPolicy;
import io.arimadb.storage.TableSchema;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;

/**
 * Has each block of a synthetic series created by one of its replicas. The unfinished blocks of a worker that fails,
 * stops sending heartbeats or is far behind the others are started again elsewhere under new ids. The first copy of each
 * block counts; any other is never committed.
 */
final class TableGenerator implements Job {

    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(250);
    private static final Duration MIN_HEDGE_DELAY = Duration.ofSeconds(5);
    /** A call that reports no block for this long, plus the time of a slow pass over the series, has stalled. */
    private static final Duration MIN_STALL_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration STALL_TIMEOUT_PER_ROW = Duration.ofNanos(500);

    /** A call is a straggler at this multiple of the longest successful one. */
    private static final int HEDGE_FACTOR = 3;

    /** {@code DISK_FULL} means that the spares were full too. */
    private static final RetryPolicy RETRY_POLICY =
            RetryPolicy.withoutBackoff(failure -> failure.isRetryable() && failure.getCode() != ErrorCode.DISK_FULL);

    private final BlockClient client;
    private final SeriesSpecMessage series;
    private final IntFunction<List<BlockTarget>> targetReserver;
    private final Consumer<WrittenBlock> blockListener;
    private final Map<Integer, WrittenBlock> blocksByIndex = new ConcurrentHashMap<>();
    private final int[] attemptCounts;
    private long longestCallNanos;

    /**
     * @param targetReserver returns the given number of targets, all on the same workers
     * @param blockListener is called, on any thread, with each block that will be in the result
     */
    TableGenerator(
            BlockClient client,
            SeriesSpecMessage series,
            IntFunction<List<BlockTarget>> targetReserver,
            Consumer<WrittenBlock> blockListener) {
        this.client = client;
        this.series = series;
        this.targetReserver = targetReserver;
        this.blockListener = blockListener;
        this.attemptCounts = new int
                [BlockMessages.toSeriesCollection(series)
                        .map(SeriesCollection::getBlockCount)
                        .orElseGet(BlockMessages.toSeriesSpec(series)::getBlockCount)];
    }

    static TableSchema createSchema(SeriesSpecMessage series) {
        return series.getSeriesCount() > 0 ? GeneratedSchemas.MANY_SERIES : GeneratedSchemas.SINGLE_SERIES;
    }

    /** Calls {@code progressListener} on the calling thread, with the number of rows written. */
    List<WrittenBlock> generateBlocks(LongConsumer progressListener) {
        Future<?> completion = client.getScheduler().startJob(this, RETRY_POLICY);
        try {
            boolean isFinished = false;
            while (!isFinished) {
                isFinished = Blocking.waitUntilDone(completion, PROGRESS_INTERVAL);
                progressListener.accept(blocksByIndex.values().stream()
                        .mapToLong(WrittenBlock::getRowCount)
                        .sum());
            }
        } finally {
            completion.cancel(true);
        }
        return List.copyOf(blocksByIndex.values());
    }

    @Override
    public int getTaskCount() {
        return attemptCounts.length;
    }

    @Override
    public boolean isDone(int blockIndex) {
        return blocksByIndex.containsKey(blockIndex);
    }

    @Override
    public List<? extends Attempt<?>> assignTasks(List<Integer> blockIndexes, JobState state) {
        Map<Integer, Call> callsByWorker = new HashMap<>();
        // With consecutive series on each worker, the chunks of a merged series are built where their rows are stored.
        int runCount = series.getSeriesCount() == 0
                ? blockIndexes.size()
                : Math.clamp(client.membership().getLiveWorkers().size(), 1, blockIndexes.size());
        for (long runIndex = 0; runIndex < runCount; runIndex++) {
            List<Integer> run = blockIndexes.subList((int) (runIndex * blockIndexes.size() / runCount), (int)
                    ((runIndex + 1) * blockIndexes.size() / runCount));
            List<BlockTarget> targets = targetReserver.apply(run.size());
            int workerId = Collections.min(
                    targets.getFirst().getReplicaWorkerIdsList(),
                    Comparator.comparing(state.getAvoidedWorkerIds()::contains));
            Call call = callsByWorker.computeIfAbsent(workerId, Call::new);
            for (int index = 0; index < run.size(); index++) {
                call.targets.put(run.get(index), targets.get(index));
                call.attemptNumber = Math.max(call.attemptNumber, ++attemptCounts[run.get(index)]);
            }
        }
        return List.copyOf(callsByWorker.values());
    }

    /** One request to one worker. */
    private final class Call implements Attempt<Call> {
        /** Lets a worker learn the address of a new peer, or reconnect to a restarted one. */
        private static final Duration RETRY_DELAY = Duration.ofMillis(400);

        final int workerId;
        final Map<Integer, BlockTarget> targets = new HashMap<>();
        int attemptNumber;
        private final long startNanos = getNanos();

        /** The time from the start to the latest block. */
        private volatile long progressNanos;

        Call(int workerId) {
            this.workerId = workerId;
        }

        @Override
        public int getWorkerId() {
            return workerId;
        }

        @Override
        public List<Integer> getTaskIndexes() {
            return List.copyOf(targets.keySet());
        }

        @Override
        public ListenableFuture<Call> startCall() {
            return client.getScheduler().startBlockingCall(this::collectBlocks);
        }

        @Override
        public void acceptResult(Call result, long elapsedNanos) {
            longestCallNanos = Math.max(longestCallNanos, elapsedNanos);
        }

        @Override
        public void acceptFailure(ArimadbException failure) {
            if (attemptNumber >= MAX_ATTEMPT_COUNT) {
                throw failure;
            }
        }

        @Override
        public void markAsStraggler() {
            if (attemptNumber >= MAX_ATTEMPT_COUNT) {
                throw new ArimadbException(
                        ErrorCode.UNAVAILABLE,
                        "worker %d has generated no block for %d s, in the last of %d attempts"
                                .formatted(workerId, getStallTimeout().toSeconds(), MAX_ATTEMPT_COUNT));
            }
        }

        @Override
        public long getHedgeDelayNanos(long elapsedNanos) {
            long stallNanos = progressNanos + getStallTimeout().toNanos();
            if (attemptNumber >= MAX_ATTEMPT_COUNT) {
                return stallNanos;
            }
            if (!client.membership().isLive(workerId)) {
                return 0;
            }
            return longestCallNanos == 0
                    ? stallNanos
                    : Math.min(stallNanos, HEDGE_FACTOR * longestCallNanos + MIN_HEDGE_DELAY.toNanos());
        }

        private Duration getStallTimeout() {
            return MIN_STALL_TIMEOUT.plus(STALL_TIMEOUT_PER_ROW.multipliedBy(series.getRowCount()));
        }

        private long getNanos() {
            return client.getScheduler().getClock().getNanos();
        }

        private Call collectBlocks() {
            Map<BlockIdMessage, Integer> indexesById = new HashMap<>();
            targets.forEach((index, target) -> indexesById.put(target.getId(), index));
            Blocking.sleep(RETRY_DELAY.multipliedBy(attemptNumber - 1));
            client.getStub(workerId)
                    .generateBlocks(GenerateBlocksRequest.newBuilder()
                            .setSeries(series)
                            .putAllTargets(targets)
                            .build())
                    .forEachRemaining(block -> {
                        progressNanos = getNanos() - startNanos;
                        if (blocksByIndex.putIfAbsent(requireNonNull(indexesById.get(block.getId())), block) == null) {
                            blockListener.accept(block);
                        }
                    });
            return this;
        }
    }
}
