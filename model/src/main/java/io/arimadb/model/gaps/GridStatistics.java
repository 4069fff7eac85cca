package io.arimadb.model.gaps;

import com.google.common.math.LongMath;
import io.arimadb.model.readings.Occurrences;
import io.arimadb.model.readings.Reading;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.readings.TimeGrid;

/**
 * Describes consecutive rows on a grid. The statistics of adjacent chunks combine into those of the series.
 *
 * @param readingCount the rows that {@link GridSelection} keeps; {@code firstKey} and {@code last} are among those
 * @param gaps each gap under the time that precedes it
 * @param filledCount the rows that a {@link GapFill} adds
 * @param offGridRows the rows that are not exactly at a grid time, kept or not
 */
public record GridStatistics(
        long readingCount,
        long firstKey,
        Reading last,
        Occurrences gaps,
        long missingCount,
        long filledCount,
        Occurrences offGridRows,
        SpacingRuns runs) {

    public static final GridStatistics EMPTY = createComplete(ReadingStatistics.EMPTY);

    /** Returns the statistics of rows that are at consecutive grid times. */
    public static GridStatistics createComplete(ReadingStatistics rows) {
        return new GridStatistics(
                rows.keyCount(),
                rows.firstKey(),
                rows.last(),
                Occurrences.NONE,
                0,
                0,
                Occurrences.NONE,
                SpacingRuns.createWithoutRuns(rows.keyCount()));
    }

    /** Returns the statistics of these rows followed by those of {@code next}, with the gap between them. */
    public GridStatistics append(GridStatistics next, TimeGrid grid, GapFill fill) {
        long gapLength = readingCount == 0 || next.readingCount == 0 ? 0 : grid.countMissing(last.key(), next.firstKey);
        return new GridStatistics(
                readingCount + next.readingCount,
                readingCount == 0 ? next.firstKey : firstKey,
                next.readingCount == 0 ? last : next.last,
                (gapLength == 0 ? gaps : gaps.add(last.key())).append(next.gaps),
                addCounts(missingCount, gapLength, next.missingCount),
                addCounts(filledCount, fill.getLength(gapLength), next.filledCount),
                offGridRows.append(next.offGridRows),
                runs.append(next.runs));
    }

    /** Returns the number of rows that {@link GridSelection} leaves out. */
    public long getOmittedCount() {
        return runs.rowCount() - readingCount;
    }

    private static long addCounts(long first, long second, long third) {
        return LongMath.saturatedAdd(LongMath.saturatedAdd(first, second), third);
    }
}
