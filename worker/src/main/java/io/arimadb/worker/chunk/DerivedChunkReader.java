package io.arimadb.worker.chunk;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.model.Order;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.search.ShortSearch;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BuildChunksRequest;
import io.arimadb.rpc.proto.DerivedChunk;
import io.arimadb.rpc.proto.PlannedChunk;
import io.arimadb.rpc.proto.RowSource;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.rpc.search.SeriesRanges;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.Tombstones;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** Computes the rows of chunks that derive from a table that is keyed by series. Thread-safe. */
final class DerivedChunkReader {
    private final ReadingsReader reader;
    private final FairExecutor executor;

    DerivedChunkReader(ReadingsReader reader, FairExecutor executor) {
        this.reader = reader;
        this.executor = executor;
    }

    /** Passes the rows to {@code sink} on a compute thread, and returns the bytes that came from other workers. */
    long deriveChunk(BuildChunksRequest request, PlannedChunk chunk, Consumer<Readings> sink) {
        DerivedChunk derivation = RpcCalls.call(() -> DerivedChunk.parseFrom(chunk.getDerivation()));
        List<KeyRange> keys = SeriesRanges.listRanges(List.of(derivation));
        Tombstones tombstones =
                BlockMessages.fromMessage(request.getTombstones()).select(new KeyRangeSet(keys), CommitOrder.FIRST);
        RowSource source = RowSource.newBuilder()
                .setQueueKey(request.getQueueKey())
                .addAllSources(request.getSourcesList())
                .setWorkerId(request.getWorkerId())
                .setTombstones(BlockMessages.toMessage(tombstones))
                .build();
        LongAdder fetchedBytes = new LongAdder();
        long rowsPerPiece = derivation.getReadRowCount() / derivation.getPiecesCount();
        try (MemoryBudget.Reservation _ = reader.reserveMemory(
                source,
                KeyedRows.BYTES_PER_ROW * derivation.getReadRowCount() + ShortSearch.estimateBytes(rowsPerPiece))) {
            Map<Integer, Readings> series = new KeyedRows(
                            reader, source, BlockMessages.fromMessage(derivation.getKeyCodec()))
                    .readSeries(
                            keys,
                            Maps.toMap(
                                    Lists.transform(derivation.getPiecesList(), DerivedChunk.Piece::getOrdinal),
                                    _ -> rowsPerPiece),
                            chunk.getId().getColumnIndex(),
                            fetchedBytes::add);
            executor.call(request.getQueueKey(), () -> {
                sink.accept(
                        derivation.hasRowOptions()
                                ? mergeSeries(derivation, series, chunk)
                                : requireNonNull(
                                        series.get(derivation.getPieces(0).getOrdinal())));
                return chunk;
            });
        }
        return fetchedBytes.sum();
    }

    private static Readings mergeSeries(DerivedChunk derivation, Map<Integer, Readings> series, PlannedChunk chunk) {
        KeyRange interval = BlockMessages.fromMessage(chunk.getId().getInterval());
        RowOptions options = SeriesMessages.toRowOptions(derivation.getRowOptions(), Order.of(0, 0, 0));
        SeriesColumns columns = SeriesMessages.toColumns(derivation.getColumns());
        KeyValueBuffer rows = new KeyValueBuffer();
        rows.reserve(chunk.getStoredRowCount());
        for (DerivedChunk.Piece piece : derivation.getPiecesList()) {
            PlannedReadings planned =
                    PlannedReadings.create(requireNonNull(series.get(piece.getOrdinal())), options, columns);
            for (int index = 0; index < planned.readings().count(); index++) {
                long position = piece.getFirstPosition() + planned.getPosition(index);
                if (interval.contains(position)) {
                    rows.append(position, planned.readings().values()[index]);
                }
            }
        }
        return new Readings(rows.getKeys(), rows.getValues(), rows.size());
    }
}
