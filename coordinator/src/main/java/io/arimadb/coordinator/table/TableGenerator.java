package io.arimadb.coordinator.table;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockIdMessage;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.GenerateBlocksRequest;
import io.arimadb.rpc.proto.SeriesSpecMessage;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Has each block of a synthetic series created by one of its replicas. The unfinished blocks of a worker that fails,
 * stops sending heartbeats or is far behind the others are started again elsewhere under new ids. The first copy of each
 * block counts; any other is never committed.
 */
final class TableGenerator {
    static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("ts", ColumnType.BIGINT), new Column("value", ColumnType.DOUBLE_PRECISION)), 0);

    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(250);
    private static final Duration MIN_HEDGE_DELAY = Duration.ofSeconds(5);
    /** A call is late at this multiple of the longest successful one. */
    private static final int HEDGE_FACTOR = 3;

    private final BlockClient client;
    private final SeriesSpecMessage series;
    private final Supplier<BlockTarget> targetSupplier;
    private final Map<Integer, WrittenBlock> blocksByIndex = new ConcurrentHashMap<>();
    /** The calls that have neither succeeded nor been repeated. */
    private final List<Call> monitoredCalls = new ArrayList<>();

    private final Set<Integer> avoidedWorkerIds = new HashSet<>();
    private Duration longestCallDuration = Duration.ZERO;

    TableGenerator(BlockClient client, SeriesSpecMessage series, Supplier<BlockTarget> targetSupplier) {
        this.client = client;
        this.series = series;
        this.targetSupplier = targetSupplier;
    }

    List<WrittenBlock> generateBlocks(LongConsumer progressListener) {
        int blockCount = BlockMessages.toSeriesSpec(series).getBlockCount();
        try (TaskGroup<Call> tasks = new TaskGroup<>()) {
            startCalls(tasks, IntStream.range(0, blockCount).boxed().toList(), 1);
            while (blocksByIndex.size() < blockCount) {
                Future<Call> finished = tasks.pollFinished(PROGRESS_INTERVAL);
                if (finished != null) {
                    finishCall(tasks, Blocking.await(finished));
                }
                monitoredCalls.stream().filter(this::isLate).toList().forEach(call -> repeatCall(tasks, call));
                reportProgress(progressListener);
            }
        }
        reportProgress(progressListener);
        return List.copyOf(blocksByIndex.values());
    }

    private void reportProgress(LongConsumer listener) {
        listener.accept(blocksByIndex.values().stream()
                .mapToLong(WrittenBlock::getRowCount)
                .sum());
    }

    private void startCalls(TaskGroup<Call> tasks, List<Integer> blockIndexes, int attempt) {
        Map<Integer, Call> callsByWorker = new HashMap<>();
        for (int blockIndex : blockIndexes) {
            BlockTarget target = targetSupplier.get();
            int workerId =
                    Collections.min(target.getReplicaWorkerIdsList(), Comparator.comparing(avoidedWorkerIds::contains));
            callsByWorker
                    .computeIfAbsent(workerId, _ -> new Call(workerId, attempt))
                    .targets
                    .put(blockIndex, target);
        }
        monitoredCalls.addAll(callsByWorker.values());
        callsByWorker.values().forEach(tasks::start);
    }

    private void finishCall(TaskGroup<Call> tasks, Call call) {
        if (call.failure == null) {
            monitoredCalls.remove(call);
            longestCallDuration = Comparators.max(longestCallDuration, call.stopwatch.elapsed());
        } else if (monitoredCalls.contains(call)) {
            // DISK_FULL means that the spares were full too.
            if (!call.failure.isRetryable()
                    || call.failure.getCode() == ErrorCode.DISK_FULL
                    || call.attempt == MAX_ATTEMPT_COUNT) {
                throw call.failure;
            }
            repeatCall(tasks, call);
        }
    }

    private boolean isLate(Call call) {
        Duration hedgeDelay = longestCallDuration.multipliedBy(HEDGE_FACTOR).plus(MIN_HEDGE_DELAY);
        boolean isSlow =
                longestCallDuration.isPositive() && call.stopwatch.elapsed().compareTo(hedgeDelay) > 0;
        return call.attempt < MAX_ATTEMPT_COUNT
                && (isSlow || !client.membership().isLive(call.workerId));
    }

    private void repeatCall(TaskGroup<Call> tasks, Call call) {
        monitoredCalls.remove(call);
        avoidedWorkerIds.add(call.workerId);
        startCalls(
                tasks,
                call.targets.keySet().stream()
                        .filter(index -> !blocksByIndex.containsKey(index))
                        .toList(),
                call.attempt + 1);
    }

    /** One request to one worker. */
    private final class Call implements Callable<Call> {
        /** Lets a worker learn the address of a new peer, or reconnect to a restarted one. */
        private static final Duration RETRY_DELAY = Duration.ofMillis(400);

        final int workerId;
        final int attempt;
        final Map<Integer, BlockTarget> targets = new HashMap<>();
        final Stopwatch stopwatch = Stopwatch.createStarted();

        @Nullable
        ArimadbException failure;

        Call(int workerId, int attempt) {
            this.workerId = workerId;
            this.attempt = attempt;
        }

        @Override
        public Call call() {
            Map<BlockIdMessage, Integer> indexesById = new HashMap<>();
            targets.forEach((index, target) -> indexesById.put(target.getId(), index));
            try {
                Blocking.sleep(RETRY_DELAY.multipliedBy(attempt - 1));
                client.getStub(workerId)
                        .generateBlocks(GenerateBlocksRequest.newBuilder()
                                .setSeries(series)
                                .putAllTargets(targets)
                                .build())
                        .forEachRemaining(block ->
                                blocksByIndex.putIfAbsent(requireNonNull(indexesById.get(block.getId())), block));
            } catch (RuntimeException e) {
                failure = RpcCalls.toException(e);
            }
            return this;
        }
    }
}
