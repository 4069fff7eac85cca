package io.arimadb.model.plan;

import com.google.common.math.LongMath;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.grid.TimeInterval;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.SeriesColumns;
import io.arimadb.model.readings.SeriesMode;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.ChunkBoundaries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lays series end to end. Each grid time of a series has a <em>position</em>, which is its key in the merged series. The chunks of series
 * without gaps are those of a table whose rows are numbered from 1.
 */
public final class MergedSeries {
    /** The positions between pooled series, which are a long gap for every order. */
    private static final long POOL_GAP_LENGTH = 1 << 24;

    private final IntFunction<Object> idGetter;
    private final List<Piece> pieces = new ArrayList<>();
    private final int seriesCount;
    private long rowCount;

    /**
     * A series that has readings.
     *
     * @param index among all series
     * @param firstRow the estimated rows before it, which determine the chunks
     */
    public record Piece(int index, SeriesSpan span, long firstPosition, long firstRow) {
        public long getLastPosition() {
            return firstPosition + span.positionCount() - 1;
        }

        /** Returns a bound on the rows of this series at the positions from {@code first} to {@code last}, of which it has at least one. */
        public long computeRowBound(long first, long last) {
            return span.countedRows()
                    .computeRowBound(
                            Math.max(first - firstPosition, 0), Math.min(last, getLastPosition()) - firstPosition);
        }
    }

    /** @param spans in the order of their series' ids, which {@code idGetter} returns by index */
    public MergedSeries(List<SeriesSpan> spans, IntFunction<Object> idGetter, SeriesMode mode) {
        this.idGetter = idGetter;
        seriesCount = spans.size();
        boolean isPooled = mode == SeriesMode.POOL;
        long position = 1;
        for (int index = 0; index < spans.size(); index++) {
            SeriesSpan span = spans.get(index);
            if (span.readingCount() > 0) {
                pieces.add(new Piece(index, span, position, rowCount));
                position += span.positionCount() + (isPooled ? POOL_GAP_LENGTH : 0);
                rowCount = LongMath.saturatedAdd(
                        rowCount,
                        span.positionCount()
                                - span.countedRows().omittedCount()
                                + (isPooled ? CountedRows.LONG_GAP_ROW_COUNT : 0));
            }
        }
    }

    public static String formatMessage(Object seriesId, String message) {
        return "series %s: %s".formatted(seriesId, message);
    }

    public List<Piece> getPieces() {
        return pieces;
    }

    /** Returns the estimated rows that the chunks divide, with or without a reading. */
    public long getRowCount() {
        return rowCount;
    }

    /** Returns the last position of each chunk, for a cluster with {@code chunkRows}. */
    public long[] listLastPositions(int chunkRows) {
        int[] rowCounts =
                ChunkBoundaries.of(row -> row + 1, rowCount, chunkRows).countRows(row -> row + 1, rowCount);
        long[] lastPositions = new long[rowCounts.length];
        long lastRow = -1;
        for (int chunk = 0, index = 0; chunk < rowCounts.length; chunk++) {
            lastRow += rowCounts[chunk];
            while (index + 1 < pieces.size() && pieces.get(index + 1).firstRow <= lastRow) {
                index++;
            }
            Piece piece = pieces.get(index);
            lastPositions[chunk] = piece.firstPosition
                    + piece.span.countedRows().findCutPosition(lastRow - piece.firstRow, piece.span.positionCount());
        }
        return Arrays.stream(lastPositions).distinct().toArray();
    }

    public ChunkBoundaries findDefaultChunks() {
        return new ChunkBoundaries(listLastPositions(ChunkBoundaries.DEFAULT_CHUNK_ROWS));
    }

    /** Returns the merged readings, by position. {@code series} has those of each span. */
    public Readings mergeReadings(List<PlannedReadings> series) {
        int count = Math.toIntExact(
                pieces.stream().mapToLong(piece -> piece.span.readingCount()).sum());
        Readings merged = new Readings(new long[count], new double[count], count);
        int offset = 0;
        for (Piece piece : pieces) {
            Readings readings = series.get(piece.index).readings();
            System.arraycopy(readings.values(), 0, merged.values(), offset, readings.count());
            for (long position : series.get(piece.index).listPositions().readKeys(0, readings.count())) {
                merged.keys()[offset++] = piece.firstPosition + position;
            }
        }
        return merged;
    }

    /** Throws {@code INVALID_SERIES} unless a lag of one position is the same time in every series. */
    public MergedRows describeRows(SeriesColumns columns) {
        String interval = findInterval();
        TimeGrid calendar = findCalendar();
        return new MergedRows(
                calendar == null ? interval : columns.formatInterval(calendar),
                calendar,
                pieces.stream().mapToLong(piece -> piece.span.gapCount()).sum(),
                describeWarnings(),
                seriesCount,
                pieces.stream().mapToLong(piece -> piece.span.lastKey()).max().orElse(0));
    }

    /** Returns that of the series with the most readings, if all have one interval. */
    private @Nullable TimeGrid findCalendar() {
        long intervalCount = pieces.stream()
                .flatMap(piece -> Stream.ofNullable(piece.span.calendar()))
                .map(TimeInterval::of)
                .distinct()
                .limit(2)
                .count();
        return pieces.stream()
                .map(Piece::span)
                .filter(span -> intervalCount == 1 && span.calendar() != null)
                .max(Comparator.comparingLong(SeriesSpan::readingCount))
                .map(SeriesSpan::calendar)
                .orElse(null);
    }

    private @Nullable String findInterval() {
        List<Piece> regular = pieces.stream()
                .filter(piece -> !piece.span.interval().isEmpty())
                .toList();
        for (Piece piece : regular) {
            Piece first = regular.getFirst();
            if (!piece.span.interval().equals(first.span.interval())) {
                throw new ArimadbException(
                        ErrorCode.INVALID_SERIES,
                        "series %s has the interval %s, but series %s has %s; select series of one interval with series_ids, or set time_interval"
                                .formatted(
                                        idGetter.apply(first.index),
                                        first.span.interval(),
                                        idGetter.apply(piece.index),
                                        piece.span.interval()));
            }
        }
        return regular.isEmpty() ? null : regular.getFirst().span.interval();
    }

    private String describeWarnings() {
        List<Piece> warned =
                pieces.stream().filter(piece -> !piece.span.warning().isEmpty()).toList();
        return warned.isEmpty()
                ? ""
                : "%d of %d series %s a warning, such as %s"
                        .formatted(
                                warned.size(),
                                pieces.size(),
                                warned.size() == 1 ? "has" : "have",
                                formatMessage(
                                        idGetter.apply(warned.getFirst().index),
                                        warned.getFirst().span.warning()));
    }
}
