package io.arimadb.coordinator.batch;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.arimadb.common.IdleMemoryReclaimer;
import io.arimadb.common.Memo;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.SeriesBlockIndex;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesBatchResponse;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.PeerTimes;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.SeriesKeys;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Applies one operation to many series of a table that is keyed by series, a few in each task on a worker. Thread-safe. */
public final class SeriesBatches {
    /** A search of twelve plain orders then takes about a third of a second, against a few milliseconds for its messages. */
    private static final long ROWS_PER_TASK = 1 << 19;

    private static final long RESULT_BYTES_PER_TASK = 1 << 20;
    private static final int MAX_SERIES_PER_TASK = 256;

    /** The request, the response and the thread of a task whose worker writes the results. */
    private static final long BYTES_PER_WRITING_TASK = 64 << 10;

    /** A view of its ordinals, and an entry under each replica. */
    private static final long BYTES_PER_QUEUED_BATCH = 256;

    /** One task reads while the other computes. */
    private static final int TASKS_PER_CORE = 2;

    private static final Duration MEMORY_TIMEOUT = Duration.ofMinutes(1);
    private static final String PURPOSE = "the results of series";

    private final ChunkCluster cluster;
    private final MemoryBudget budget;
    private final SeriesWorkers workers;

    /**
     * @param context the caller keeps its snapshot pinned
     * @param template has the operation, the columns and the most rows of a series
     * @param resultBytesPerSeries estimates the heap of a result, and of what the caller makes of it
     * @param targetReserver null unless the template has an output, whose block it places for the worker with the given id
     * @param peerTimes those of its finished tasks
     * @param broadcast that of the template's regressor table, from its first task on
     */
    public record Operation(
            SeriesContext context,
            SeriesBatchRequest template,
            long resultBytesPerSeries,
            @Nullable IntFunction<BlockTarget> targetReserver,
            PeerTimes peerTimes,
            Memo<RegressorBroadcast> broadcast) {
        public Operation(
                SeriesContext context,
                SeriesBatchRequest template,
                long resultBytesPerSeries,
                @Nullable IntFunction<BlockTarget> targetReserver) {
            this(context, template, resultBytesPerSeries, targetReserver, new PeerTimes(), new Memo<>());
        }

        public Operation(SeriesContext context, SeriesBatchRequest template, long resultBytesPerSeries) {
            this(context, template, resultBytesPerSeries, null);
        }

        /** See {@link SeriesBatchRequest#getMaxElementCount}. */
        public Operation withMaxElementCount(long count) {
            return new Operation(
                    context,
                    template.toBuilder().setMaxElementCount(count).build(),
                    resultBytesPerSeries,
                    targetReserver,
                    peerTimes,
                    broadcast);
        }
    }

    public SeriesBatches(ChunkCluster cluster, MemoryBudget budget) {
        this.cluster = cluster;
        this.budget = budget;
        workers = new SeriesWorkers(cluster);
    }

    /** Returns the most rows of a series that are certainly one chunk, so that a task gives the bits of a table of those rows. */
    public int getMaxChunkRowCount() {
        return Math.min(
                ChunkBoundaries.DEFAULT_CHUNK_ROWS,
                cluster.catalog().getLocalState().getChunkRows());
    }

    /** Returns whether all workers accept the {@linkplain SeriesKeys#listCorners corners} of series and times in place of their key ranges. */
    public boolean usesCorners() {
        return isAtThirdVersion();
    }

    /** Returns how many series a task takes, so that all cores get several tasks. */
    public int chooseBatchSize(Operation operation) {
        TableSnapshot table = operation.context.getSnapshot();
        int seriesCount = Math.max(1, table.series().size());
        long size = Math.min(
                ROWS_PER_TASK * seriesCount / Math.max(1, table.sumStoredRows()),
                RESULT_BYTES_PER_TASK / operation.resultBytesPerSeries);
        return Math.clamp(Math.min(size, seriesCount / (2L * countTaskSlots())), 1, MAX_SERIES_PER_TASK);
    }

    /**
     * Applies {@code task}, which calls {@link #runBatch}, to several of {@code batches} at once, in no particular order. The caller has reserved
     * {@code maxTaskCount} tasks until it closes the stream.
     */
    public <B, T> Stream<T> mapBatches(Iterator<B> batches, int maxTaskCount, Function<B, T> task) {
        return TaskStream.open(Iterators.transform(batches, batch -> () -> task.apply(batch)), maxTaskCount);
    }

    /** Returns how many tasks of {@code taskBytes} one operation runs at once. */
    public int chooseConcurrency(long taskBytes) {
        return Math.clamp(budget.getMaxStepBytes() / 2 / taskBytes, 1, countTaskSlots());
    }

    /**
     * Returns the results of {@code job} in the order of {@code inputs}, for a consumer that may become idle. The stream must be closed.
     *
     * @param reclaimer has an idle stream return its memory
     * @param spillDirectory receives the inputs that an idle stream has read ahead
     */
    public <I, T> Stream<T> mapInOrder(
            SeriesContext context,
            Iterator<I> inputs,
            BatchJob<I, T> job,
            BatchJob.TaskSize taskSize,
            IdleMemoryReclaimer reclaimer,
            Path spillDirectory) {
        BatchWindow<I, T> window = new BatchWindow<>(
                job,
                inputs,
                taskSize,
                ordinal -> listHolders(context.getSnapshot(), ordinal),
                listTaskSlots(),
                budget.openReservation(context.getOwner(), PURPOSE),
                reclaimer,
                spillDirectory);
        return Streams.stream(window).onClose(window::close);
    }

    /** Runs {@code operation} on {@code ordinals}, and applies {@code mapper} to each task's response, in no particular order and from many threads. */
    public <T> Stream<T> mapSeries(
            Operation operation,
            List<Integer> ordinals,
            IntFunction<SeriesItem> itemFactory,
            Function<SeriesBatchResponse, T> mapper) {
        TableSnapshot table = operation.context.getSnapshot();
        int batchSize = chooseBatchSize(operation);
        long taskBytes =
                operation.targetReserver == null ? operation.resultBytesPerSeries * batchSize : BYTES_PER_WRITING_TASK;
        int concurrency = chooseConcurrency(taskBytes);
        long queueBytes = (long) Integer.BYTES * ordinals.size()
                + BYTES_PER_QUEUED_BATCH * Math.ceilDiv(ordinals.size(), batchSize);
        MemoryBudget.Reservation reservation = budget.reserveBytes(
                operation.context.getOwner(), PURPOSE, concurrency * taskBytes + queueBytes, MEMORY_TIMEOUT);
        BatchQueue queue = new BatchQueue(
                groupOrdinals(table, ordinals, batchSize),
                group -> listHolders(table, group.get(group.size() / 2)),
                listTaskSlots());
        return mapBatches(queue, concurrency, batch -> {
                    try {
                        return mapper.apply(runTask(
                                operation,
                                batch.ordinals().stream()
                                        .map(itemFactory::apply)
                                        .toList(),
                                batch.workerId()));
                    } finally {
                        queue.releaseSlot(batch);
                    }
                })
                .onClose(reservation::close);
    }

    /** Returns the replicas of the {@linkplain SeriesBlockIndex#findMainBlock main block} of {@code ordinal}, or none. */
    public List<Integer> listHolders(TableSnapshot table, int ordinal) {
        return SeriesBlockIndex.of(table)
                .findMainBlock(ordinal)
                .map(block -> cluster.catalog().getLocalState().getReplicas(block.id()))
                .orElse(List.of());
    }

    /** Returns consecutive groups of about {@code size} and at most 1.5 times as many, which end with a main block unless it is small. */
    private static List<List<Integer>> groupOrdinals(TableSnapshot table, List<Integer> ordinals, int size) {
        SeriesBlockIndex blocks = SeriesBlockIndex.of(table);
        List<List<Integer>> groups = new ArrayList<>();
        for (int startIndex = 0, endIndex; startIndex < ordinals.size(); startIndex = endIndex) {
            long lastOrdinal = blocks.findMainBlock(ordinals.get(Math.min(startIndex + size / 2, ordinals.size() - 1)))
                    .map(block -> blocks.getOrdinals(block).lastKey())
                    .orElse(Long.MAX_VALUE);
            int maxEndIndex = Math.min(startIndex + size + size / 2, ordinals.size());
            endIndex = startIndex + 1;
            while (endIndex <= maxEndIndex && endIndex < ordinals.size() && ordinals.get(endIndex) <= lastOrdinal) {
                endIndex++;
            }
            endIndex = endIndex > maxEndIndex ? startIndex + size : endIndex;
            groups.add(ordinals.subList(startIndex, endIndex));
        }
        return groups;
    }

    /** Waits for a result for each of {@code items}. Interruption cancels the task. */
    public List<SeriesResult> runBatch(Operation operation, List<SeriesItem> items) {
        return runBatch(operation, items, Attempt.NO_WORKER);
    }

    /** As {@link #runBatch(Operation, List)}, on the worker {@code ownerId} unless it is slow or down. */
    public List<SeriesResult> runBatch(Operation operation, List<SeriesItem> items, int ownerId) {
        return items.isEmpty() ? List.of() : runTask(operation, items, ownerId).getResultsList();
    }

    private SeriesBatchResponse runTask(Operation operation, List<SeriesItem> items, int ownerId) {
        TableSnapshot table = operation.context.getSnapshot();
        TableSchema schema = table.schema();
        SeriesKeys keys = SeriesKeys.of(
                schema.getKeyCodec(), Lists.transform(items, SeriesItem::getOrdinal), List.of(TimeRange.ALL));
        List<KeyRange> ranges = SeriesBlockIndex.of(table).getExtents();
        RowSource.Builder source = RowSource.newBuilder();
        if (usesCorners()) {
            source.setCornerCodec(BlockMessages.toMessage(schema.getKeyCodec()));
        } else {
            ranges = SeriesRanges.listRanges(keys, ranges, /* usesCorners= */ false);
        }
        source.addAllRanges(Lists.transform(ranges, BlockMessages::toMessage));
        SeriesTask task =
                new SeriesTask(operation.context, keys, source.build(), ownerId, operation.peerTimes, items.size());
        SeriesBatchRequest request = operation.template.toBuilder()
                .setKeyCodec(BlockMessages.toMessage(schema.getKeyCodec()))
                .addAllItems(items)
                .build();
        Function<RowSource, SeriesBatchRequest.Builder> requestFactory = rows -> {
            SeriesBatchRequest.Builder attempt = request.toBuilder().setRows(rows);
            if (operation.targetReserver != null) {
                attempt.getOutputBuilder().setTarget(operation.targetReserver.apply(rows.getWorkerId()));
            }
            return attempt;
        };
        Supplier<SeriesBatchResponse> plainCall = () -> workers.runTask(
                task, (stub, rows) -> stub.runBatch(requestFactory.apply(rows).build()));
        if (!request.hasRegressorTable()) {
            return plainCall.get();
        }
        RegressorBroadcast broadcast = operation.broadcast.get(
                () -> new RegressorBroadcast(request.getRegressorTable(), budget, operation.context.getOwner()));
        return isAtThirdVersion()
                ? workers.runTask(task, (stub, rows) -> broadcast.startCall(stub, requestFactory.apply(rows)))
                : broadcast.callWithRequestMemory(plainCall);
    }

    private boolean isAtThirdVersion() {
        return cluster.catalog().getLocalState().getClusterVersion().isAtLeast(ClusterVersion.THIRD);
    }

    private int countTaskSlots() {
        return Math.max(TASKS_PER_CORE, listTaskSlots().size());
    }

    /** Returns each live worker's id once for each task that it can run. Every worker comes before the second slot of any. */
    private List<Integer> listTaskSlots() {
        List<WorkerStatus> remaining = new ArrayList<>(cluster.getWorkers().getLiveWorkers());
        List<Integer> workerIds = new ArrayList<>();
        for (int slotCount = 1; !remaining.isEmpty(); slotCount++) {
            remaining.forEach(worker -> workerIds.add(worker.id()));
            int usedCount = slotCount;
            remaining.removeIf(worker -> TASKS_PER_CORE * worker.coreCount() <= usedCount);
        }
        return workerIds;
    }

    public ChunkCluster getCluster() {
        return cluster;
    }
}
