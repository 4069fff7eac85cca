package io.arimadb.coordinator.layout;

import com.google.common.math.LongMath;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.ChunkDerivation;
import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.model.readings.SeriesMode;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.rpc.proto.AnalysisResponse;
import io.arimadb.rpc.proto.DerivedChunk;
import io.arimadb.storage.KeyRange;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Lays series end to end, and cuts them into chunks. Each grid time of a series has a <em>position</em>, which is its key in the
 * chunks. The chunks of series without gaps are those of a table whose rows are numbered from 1.
 */
final class MergedPlanner {
    /** The positions between pooled series, which are a long gap for every order. */
    private static final long POOL_GAP_LENGTH = 1 << 24;

    /** What that gap counts towards the size of a chunk, since the estimator fills it with about as many rows. */
    private static final long POOL_GAP_ROW_COUNT = 512;

    private final TableSnapshot table;
    private final DerivedChunk template;
    private final boolean isPooled;
    private final List<Piece> pieces = new ArrayList<>();
    private long totalRowCount;

    /** @param firstRow the estimated rows before the series, which determine the chunks */
    private record Piece(int ordinal, SeriesExtents.Extent extent, long firstPosition, long firstRow) {
        long getLastPosition() {
            return firstPosition + extent.positionCount() - 1;
        }
    }

    /**
     * Throws the error of the first series that has one.
     *
     * @param ordinals in the order of their ids, with one of {@code extents} each
     */
    MergedPlanner(
            TableSnapshot table,
            DerivedChunk template,
            SeriesMode mode,
            int[] ordinals,
            List<SeriesExtents.Extent> extents) {
        this.table = table;
        this.template = template;
        isPooled = mode == SeriesMode.POOL;
        long position = 1;
        for (int index = 0; index < ordinals.length; index++) {
            SeriesExtents.Extent extent = extents.get(index);
            if (extent.error() instanceof AnalysisResponse error) {
                throw new ArimadbException(
                        ErrorCode.valueOf(error.getErrorCode()),
                        describeSeries(ordinals[index], error.getErrorMessage()));
            }
            if (extent.readingCount() > 0) {
                pieces.add(new Piece(ordinals[index], extent, position, totalRowCount));
                position += extent.positionCount() + (isPooled ? POOL_GAP_LENGTH : 0);
                totalRowCount = LongMath.saturatedAdd(
                        totalRowCount, extent.positionCount() + (isPooled ? POOL_GAP_ROW_COUNT : 0));
            }
        }
    }

    DerivedLayout createLayout(int chunkRows) {
        MergedRows rows = new MergedRows(
                findInterval(),
                pieces.stream().mapToLong(piece -> piece.extent.gapCount()).sum(),
                describeWarnings());
        List<CountedInterval> intervals = new ArrayList<>();
        int firstIndex = 0;
        for (KeyRange range : listRanges(chunkRows)) {
            while (firstIndex < pieces.size() && pieces.get(firstIndex).getLastPosition() < range.firstKey()) {
                firstIndex++;
            }
            DerivedChunk.Builder chunk = template.toBuilder();
            long positionCount = 0;
            long readingCount = 0;
            for (int index = firstIndex;
                    index < pieces.size() && pieces.get(index).firstPosition <= range.lastKey();
                    index++) {
                Piece piece = pieces.get(index);
                chunk.addPiecesBuilder()
                        .setOrdinal(piece.ordinal)
                        .setFirstPosition(piece.firstPosition)
                        .setRowCount(piece.extent.readingCount());
                readingCount += piece.extent.readingCount();
                positionCount += Math.min(range.lastKey(), piece.getLastPosition())
                        - Math.max(range.firstKey(), piece.firstPosition)
                        + 1;
            }
            if (positionCount > 0) {
                intervals.add(new CountedInterval(
                        range, Math.min(positionCount, readingCount), ChunkDerivation.of(chunk.build())));
            }
        }
        ChunkBoundaries defaultBoundaries = new ChunkBoundaries(listRanges(ChunkBoundaries.DEFAULT_CHUNK_ROWS).stream()
                .mapToLong(KeyRange::lastKey)
                .toArray());
        return new DerivedLayout(intervals, _ -> defaultBoundaries, rows);
    }

    private List<KeyRange> listRanges(int chunkRows) {
        if (totalRowCount / chunkRows > ChunkPlanner.MAX_CHUNK_COUNT) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the merged series has %d times with or without a reading, and a cluster with --chunk-rows %d fits at most %d; narrow time_from and time_to"
                            .formatted(totalRowCount, chunkRows, (long) chunkRows * ChunkPlanner.MAX_CHUNK_COUNT));
        }
        List<KeyRange> ranges = new ArrayList<>();
        long lastRow = -1;
        int index = 0;
        for (int rowCount :
                ChunkBoundaries.of(row -> row + 1, totalRowCount, chunkRows).countRows(row -> row + 1, totalRowCount)) {
            lastRow += rowCount;
            while (index + 1 < pieces.size() && pieces.get(index + 1).firstRow <= lastRow) {
                index++;
            }
            Piece piece = pieces.get(index);
            ranges.add(new KeyRange(
                    ranges.isEmpty() ? 1 : ranges.getLast().lastKey() + 1,
                    piece.firstPosition + lastRow - piece.firstRow));
        }
        return ranges;
    }

    /** A lag of one position must be the same time in every series. */
    private @Nullable String findInterval() {
        List<Piece> regular = pieces.stream()
                .filter(piece -> !piece.extent.interval().isEmpty())
                .toList();
        for (Piece piece : regular) {
            Piece first = regular.getFirst();
            if (!piece.extent.interval().equals(first.extent.interval())) {
                throw new ArimadbException(
                        ErrorCode.INVALID_SERIES,
                        "series %s has the interval %s, but series %s has %s; select series of one interval with series_ids, or set time_interval"
                                .formatted(
                                        SeriesSelection.getId(table, first.ordinal),
                                        first.extent.interval(),
                                        SeriesSelection.getId(table, piece.ordinal),
                                        piece.extent.interval()));
            }
        }
        return regular.isEmpty() ? null : regular.getFirst().extent.interval();
    }

    private String describeWarnings() {
        List<Piece> warned = pieces.stream()
                .filter(piece -> !piece.extent.warning().isEmpty())
                .toList();
        return warned.isEmpty()
                ? ""
                : "%d of %d series %s a warning, such as %s"
                        .formatted(
                                warned.size(),
                                pieces.size(),
                                warned.size() == 1 ? "has" : "have",
                                describeSeries(
                                        warned.getFirst().ordinal,
                                        warned.getFirst().extent.warning()));
    }

    private String describeSeries(int ordinal, String message) {
        return "series %s: %s".formatted(SeriesSelection.getId(table, ordinal), message);
    }
}
