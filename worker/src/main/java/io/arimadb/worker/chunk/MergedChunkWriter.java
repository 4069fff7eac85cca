package io.arimadb.worker.chunk;

import static com.google.common.base.Preconditions.checkState;

import io.arimadb.model.Order;
import io.arimadb.model.plan.PlannedReadings;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.Readings;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.DerivedChunk;
import io.arimadb.rpc.proto.RowOptionsMessage;
import io.arimadb.rpc.search.SeriesMessages;
import io.arimadb.storage.KeyRange;
import java.util.List;

/** Stores some chunks of a merged series, whose series arrive in the order of the pieces. Not thread-safe. */
final class MergedChunkWriter {
    private final ChunkStore store;
    private final List<DerivedChunks.Build> builds;
    private final int maxRowCount;

    /** The next piece to add. */
    private int buildIndex;

    private int pieceIndex;

    /** The rows of the current chunk. */
    private KeyRuns.Builder positions = new KeyRuns.Builder(1);

    private double[] values = {};
    private int rowCount;

    MergedChunkWriter(ChunkStore store, List<DerivedChunks.Build> builds) {
        this.store = store;
        this.builds = builds;
        maxRowCount = builds.stream()
                .mapToInt(build -> build.chunk().getStoredRowCount())
                .max()
                .orElseThrow();
    }

    /** Returns the memory that the first call of {@link #addSeries} allocates. */
    long estimateBytes() {
        return (long) Double.BYTES * maxRowCount;
    }

    /** Adds the next pieces, up to the first whose series {@code rows} lacks, and stores each chunk that is then complete. */
    void addSeries(SeriesCopies.Result rows) {
        values = values.length == 0 ? new double[maxRowCount] : values;
        SeriesCopy.Codec decoder = new SeriesCopy.Codec();
        for (; buildIndex < builds.size(); buildIndex++) {
            DerivedChunks.Build build = builds.get(buildIndex);
            for (; pieceIndex < build.derivation().getPiecesCount(); pieceIndex++) {
                DerivedChunk.Piece piece = build.derivation().getPieces(pieceIndex);
                SeriesCopy copy = rows.copiesByOrdinal().get(piece.getOrdinal());
                if (copy == null) {
                    return;
                }
                addPiece(build, piece, copy, decoder.decodeReadings(copy));
            }
            if (rowCount == 0) {
                store.addChunk(build.chunk().getId(), new Readings(new long[0], values, 0));
            } else {
                store.addChunk(build.chunk().getId(), positions.build(), values);
            }
            positions = new KeyRuns.Builder(1);
            rowCount = 0;
            pieceIndex = 0;
        }
    }

    private void addPiece(DerivedChunks.Build build, DerivedChunk.Piece piece, SeriesCopy copy, Readings stored) {
        DerivedChunk derivation = build.derivation();
        KeyRange interval = BlockMessages.fromMessage(build.chunk().getId().getInterval());
        RowOptionsMessage options = piece.hasRowOptions() ? piece.getRowOptions() : derivation.getRowOptions();
        Readings readings = stored;
        KeyRuns runs = copy.findPositions(options).orElse(null);
        if (runs == null) {
            PlannedReadings planned = PlannedReadings.create(
                    stored,
                    SeriesMessages.toRowOptions(options, Order.of(0, 0, 0)),
                    SeriesMessages.toColumns(derivation.getColumns()));
            readings = planned.readings();
            runs = planned.listPositions();
        }
        checkState(
                readings.count() == piece.getRowCount(),
                "read %s readings of a series, expected %s",
                readings.count(),
                piece.getRowCount());
        for (int run = 0; run < runs.firstKeys().length; run++) {
            long runStart = piece.getFirstPosition() + runs.firstKeys()[run];
            long start = Math.max(runStart, interval.firstKey());
            long end = Math.min(runStart + runs.firstRows()[run + 1] - runs.firstRows()[run], interval.lastKey() + 1);
            if (start < end) {
                int count = (int) (end - start);
                positions.addRun(start, count);
                System.arraycopy(
                        readings.values(), runs.firstRows()[run] + (int) (start - runStart), values, rowCount, count);
                rowCount += count;
            }
        }
    }
}
