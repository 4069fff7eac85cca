package io.arimadb.worker.chunk;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.TaskGroup;
import io.arimadb.common.WorkingMemory;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.regression.Design;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.BuildChunksResponse;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.rpc.proto.ChunkView;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.rpc.proto.RegressorColumns;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.storage.KeyRangeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Builds the chunks whose ids have {@link RegressorColumns}: each column as an ordinary chunk, and then their join. */
final class RegressionChunks {
    /** The keys, the times and the readings of one part, beside the joined columns. */
    private static final int WORKING_COLUMN_COUNT = 4;

    private final ChunkStore store;
    private final ReadingsReader reader;
    private final Function<BuildChunksRequest, BuildChunksResponse> builder;
    private final FairExecutor executor;

    /** @param builder builds chunks of one column */
    RegressionChunks(
            ChunkStore store,
            ReadingsReader reader,
            Function<BuildChunksRequest, BuildChunksResponse> builder,
            FairExecutor executor) {
        this.store = store;
        this.reader = reader;
        this.builder = builder;
        this.executor = executor;
    }

    static int countColumns(ChunkId id) {
        return id.hasRegressorColumns()
                ? Design.FIRST_STORED_COLUMN + id.getRegressorColumns().getIndexesCount()
                : 1;
    }

    /** Derives a view of the values of {@code whole}, and gives it the other columns of that chunk. */
    static ChunkContents deriveView(MemoryPool pool, ChunkContents whole, ChunkView view) {
        ChunkContents values = ChunkViews.deriveView(pool, whole, view.getSelection());
        if (!view.getId().hasRegressorColumns()) {
            return values;
        }
        try (values) {
            int rowCount = whole.getValues().getRowCount();
            return callWithColumns(
                    view.getId(), (long) rowCount + values.getValues().getRowCount(), () -> {
                        long[] keys = whole.decodeAllKeys();
                        List<Readings> storedColumns = whole.getValues().readRows(0, rowCount).columns().stream()
                                .skip(Design.FIRST_STORED_COLUMN)
                                .map(column -> new Readings(keys, column, rowCount))
                                .toList();
                        return values.addRegressors(pool, storedColumns);
                    });
        }
    }

    /** Leaves a request for ordinary chunks to the builder. */
    BuildChunksResponse buildChunks(BuildChunksRequest request) {
        if (request.getChunksList().stream().noneMatch(chunk -> chunk.getId().hasRegressorColumns())) {
            return builder.apply(request);
        }
        return BuildChunksResponse.newBuilder()
                .addAllFetchedByteCounts(TaskGroup.mapConcurrently(
                        request.getChunksList(), executor.getThreadCount(), chunk -> buildChunk(request, chunk)))
                .build();
    }

    /** Returns the bytes that came from other workers. */
    private long buildChunk(BuildChunksRequest request, PlannedChunk chunk) {
        ChunkId id = chunk.getId();
        checkHeapSize(id, chunk.getStoredRowCount());
        RegressorColumns partMarker =
                id.getRegressorColumns().toBuilder().setIsPart(true).build();
        List<ChunkId> partIds = Stream.concat(Stream.of(id.getColumnIndex()), partMarker.getIndexesList().stream())
                .map(column -> id.toBuilder()
                        .setColumnIndex(column)
                        .setRegressorColumns(partMarker)
                        .build())
                .toList();
        List<ChunkStore.Window> pins = new ArrayList<>();
        try {
            long byteCount = 0;
            boolean omitsRows = false;
            for (ChunkId partId : partIds) {
                pins.add(store.openWindow(
                        List.of(ChunkStore.toWholeView(partId)), _ -> (long) Double.BYTES * chunk.getStoredRowCount()));
                PlannedChunk part = chunk.toBuilder().setId(partId).build();
                byteCount += omitsRows
                        ? buildMaskedPart(request, part, id.getColumnIndex())
                        : builder.apply(request.toBuilder()
                                        .clearChunks()
                                        .addChunks(part)
                                        .build())
                                .getFetchedByteCounts(0);
                // The first part has the values that are not NULL.
                omitsRows = partMarker.getOmitsNullRows()
                        && readPart(
                                        partIds.getFirst(),
                                        values -> values.getValues().getRowCount())
                                < chunk.getStoredRowCount();
            }
            List<Readings> storedColumns = Lists.transform(
                    partIds.subList(1, partIds.size()), partId -> readPart(partId, ChunkContents::toReadings));
            var _ = executor.call(
                    request.getQueueKey(),
                    () -> callWithColumns(
                            id,
                            chunk.getStoredRowCount(),
                            () -> readPart(partIds.getFirst(), values -> {
                                store.addChunk(id, pool -> values.addRegressors(pool, storedColumns));
                                return id;
                            })));
            return byteCount;
        } finally {
            store.dropChunks(partIds);
            pins.forEach(ChunkStore.Window::close);
        }
    }

    /** Builds a regressor's part from the rows whose {@code valueColumnIndex} is not NULL, and returns the bytes that came from other workers. */
    private long buildMaskedPart(BuildChunksRequest request, PlannedChunk part, int valueColumnIndex) {
        KeyRangeSet keys = KeyRangeSet.of(BlockMessages.fromMessage(part.getId().getInterval()));
        RowSource source =
                DerivedChunks.createSource(request, BlockMessages.fromMessage(request.getTombstones()), keys);
        long byteCount = (ReadingsReader.BYTES_PER_ROW + Double.BYTES) * part.getStoredRowCount();
        try (var _ = reader.reserveMemory(source, byteCount)) {
            ReadingsReader.Result rows = reader.readRegressor(
                    source, keys, part.getId().getColumnIndex(), valueColumnIndex, part.getStoredRowCount());
            return executor.call(
                    request.getQueueKey(),
                    () -> WorkingMemory.PROCESS.callWithBytes(
                            ChunkContents.HEAP_BYTES_PER_RUN * part.getStoredRowCount(), () -> {
                                store.addChunk(part.getId(), rows.getReadings(0));
                                return rows.fetchedByteCount();
                            }));
        }
    }

    /** A part is pinned, but a new leader may find it in this worker's inventory and drop it. */
    private <T> T readPart(ChunkId partId, Function<ChunkContents, T> reader) {
        return store.readChunk(ChunkStore.toWholeView(partId), reader)
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.UNAVAILABLE, "a column of a chunk was dropped during its build"));
    }

    private static <T> T callWithColumns(ChunkId id, long rowCount, Supplier<T> action) {
        return WorkingMemory.PROCESS.callWithBytes(checkHeapSize(id, rowCount), action);
    }

    /** Returns the heap that {@code rowCount} rows of all columns take, or throws if it exceeds a third. */
    private static long checkHeapSize(ChunkId id, long rowCount) {
        long byteCount = Double.BYTES * rowCount * (countColumns(id) + WORKING_COLUMN_COUNT);
        long maxBytes = Runtime.getRuntime().maxMemory() / 3;
        if (byteCount > maxBytes) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "a chunk with %d regressors of the source table needs %d MiB, over a third of a worker's heap, %d MiB; use regressor_table or fewer regressors, or give the workers a larger heap"
                            .formatted(
                                    id.getRegressorColumns().getIndexesCount(),
                                    Math.ceilDiv(byteCount, 1 << 20),
                                    maxBytes >> 20));
        }
        return byteCount;
    }
}
