package io.arimadb.coordinator.table;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.TaskGroup;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.GenerateBlocksRequest;
import io.arimadb.rpc.proto.SeriesSpecMessage;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.TableSchema;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Has each block of a synthetic series created by its first replica. Blocks that fail get new ids and replicas. */
final class TableGenerator {
    static final TableSchema SCHEMA = new TableSchema(
            List.of(new Column("ts", ColumnType.BIGINT), new Column("value", ColumnType.DOUBLE_PRECISION)), 0);

    private static final int MAX_ROUND_COUNT = 5;
    private static final Duration PROGRESS_INTERVAL = Duration.ofMillis(250);

    private final BlockClient client;
    private final SeriesSpecMessage series;
    private final Supplier<BlockTarget> targetSupplier;
    private final Map<Integer, WrittenBlock> blocksByIndex = new ConcurrentSkipListMap<>();

    TableGenerator(BlockClient client, SeriesSpecMessage series, Supplier<BlockTarget> targetSupplier) {
        this.client = client;
        this.series = series;
        this.targetSupplier = targetSupplier;
    }

    Collection<WrittenBlock> generateBlocks(LongConsumer progressListener) {
        int blockCount = BlockMessages.toSeriesSpec(series).getBlockCount();
        for (int round = 1; blocksByIndex.size() < blockCount; round++) {
            try (TaskGroup<Integer> calls = new TaskGroup<>()) {
                createRequests(blockCount)
                        .forEach((workerId, request) -> calls.start(() -> callWorker(workerId, request.build())));
                while (calls.getPendingCount() > 0) {
                    Future<Integer> call = calls.pollFinished(PROGRESS_INTERVAL);
                    progressListener.accept(blocksByIndex.values().stream()
                            .mapToLong(WrittenBlock::getRowCount)
                            .sum());
                    if (call != null && call.state() == Future.State.FAILED) {
                        ArimadbException failure = RpcCalls.toException(call.exceptionNow());
                        if (!failure.isRetryable() || round == MAX_ROUND_COUNT) {
                            throw failure;
                        }
                    }
                }
            }
        }
        return blocksByIndex.values();
    }

    private Map<Integer, GenerateBlocksRequest.Builder> createRequests(int blockCount) {
        Map<Integer, GenerateBlocksRequest.Builder> requests = new HashMap<>();
        for (int index = 0; index < blockCount; index++) {
            if (!blocksByIndex.containsKey(index)) {
                BlockTarget target = targetSupplier.get();
                requests.computeIfAbsent(
                                target.getReplicaWorkerIds(0),
                                _ -> GenerateBlocksRequest.newBuilder().setSeries(series))
                        .putTargets(index, target);
            }
        }
        return requests;
    }

    private int callWorker(int workerId, GenerateBlocksRequest request) {
        Map<Integer, Integer> indexesBySequence = new HashMap<>();
        request.getTargetsMap()
                .forEach((index, target) -> indexesBySequence.put(target.getId().getSequence(), index));
        client.getStub(workerId)
                .generateBlocks(request)
                .forEachRemaining(block -> blocksByIndex.put(
                        Objects.requireNonNull(
                                indexesBySequence.get(block.getId().getSequence())),
                        block));
        return workerId;
    }
}
