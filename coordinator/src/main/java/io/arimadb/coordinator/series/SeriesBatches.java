package io.arimadb.coordinator.series;

import com.google.common.collect.Iterators;
import com.google.common.collect.Lists;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.SeriesContext;
import io.arimadb.coordinator.layout.SeriesSchemas;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.arimadb.expression.SqlLimits;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.SeriesBatchRequest;
import io.arimadb.rpc.proto.SeriesItem;
import io.arimadb.rpc.proto.SeriesResult;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.TableSchema;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Applies one operation to many series of a table that is keyed by series, a few in each task on a worker. Thread-safe. */
public final class SeriesBatches {
    /** A search of twelve plain orders then takes about a third of a second, against a few milliseconds for its messages. */
    private static final long ROWS_PER_TASK = 1 << 19;

    private static final long RESULT_BYTES_PER_TASK = 1 << 20;
    private static final int MAX_SERIES_PER_TASK = 256;

    /** One task reads while the other computes. */
    private static final int TASKS_PER_CORE = 2;

    private final ChunkCluster cluster;
    private final MemoryBudget budget;
    private final SeriesWorkers workers;

    /**
     * @param context the caller keeps its snapshot pinned
     * @param template has the operation
     * @param resultBytesPerSeries estimates the heap of a result, and of what the caller makes of it
     */
    public record Operation(
            SeriesContext context, int valueColumnIndex, SeriesBatchRequest template, long resultBytesPerSeries) {}

    public SeriesBatches(ChunkCluster cluster, MemoryBudget budget) {
        this.cluster = cluster;
        this.budget = budget;
        workers = new SeriesWorkers(cluster);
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
     * Applies {@code task}, which calls {@link #runBatch}, to several of {@code batches} at once. The stream holds their memory until it
     * is closed.
     */
    public <B, T> Stream<T> mapBatches(
            Operation operation, Iterator<B> batches, boolean isOrdered, Function<B, T> task) {
        long taskBytes = operation.resultBytesPerSeries * chooseBatchSize(operation);
        int concurrency = Math.clamp(budget.getMaxStepBytes() / 2 / taskBytes, 1, countTaskSlots());
        MemoryBudget.Reservation reservation = budget.reserveBytes(
                operation.context.getOwner(),
                "the results of series",
                Math.min(concurrency * taskBytes, budget.getMaxStepBytes()),
                SqlLimits.MEMORY_TIMEOUT);
        return TaskStream.<T>open(
                        Iterators.transform(batches, batch -> () -> task.apply(batch)), concurrency, isOrdered)
                .onClose(reservation::close);
    }

    /** Waits for a result for each of {@code items}. Interruption cancels the task. */
    public List<SeriesResult> runBatch(Operation operation, List<SeriesItem> items) {
        if (items.isEmpty()) {
            return List.of();
        }
        TableSnapshot table = operation.context.getSnapshot();
        TableSchema schema = table.schema();
        List<KeyRange> keys = SeriesKeys.listRanges(table, Lists.transform(items, SeriesItem::getOrdinal));
        SeriesBatchRequest request = operation.template.toBuilder()
                .setKeyCodec(BlockMessages.toMessage(schema.getKeyCodec()))
                .setColumns(SeriesMessages.toMessage(
                        SeriesSchemas.describeColumns(schema, operation.valueColumnIndex),
                        schema.getTimeColumn().type(),
                        operation.valueColumnIndex))
                .setMaxRowCount(Math.min(
                        ChunkBoundaries.DEFAULT_CHUNK_ROWS,
                        cluster.catalog().getLocalState().getChunkRows()))
                .addAllItems(items)
                .build();
        return workers.runTask(
                        operation.context,
                        keys,
                        (stub, rows) ->
                                stub.runBatch(request.toBuilder().setRows(rows).build()))
                .getResultsList();
    }

    private int countTaskSlots() {
        return TASKS_PER_CORE
                * Math.max(
                        1,
                        cluster.getWorkers().getLiveWorkers().stream()
                                .mapToInt(WorkerStatus::coreCount)
                                .sum());
    }
}
