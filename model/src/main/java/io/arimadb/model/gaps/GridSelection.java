package io.arimadb.model.gaps;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.readings.KeyRuns;
import io.arimadb.model.readings.Occurrences;
import io.arimadb.model.readings.Reading;
import io.arimadb.model.readings.ReadingStatistics;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.readings.TimeGrid;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives each grid time at most one row: the nearest. Whether a row is kept depends only on the rows directly before and
 * after it, so a chunk needs just one key from each neighbor. All readings passed in must have distinct times.
 *
 * @param previousKey the time of the row before the readings, kept or not; likewise {@code nextKey}
 * @param omitsDistantRows whether a row that is {@link TimeGrid#isDistant distant} from its grid time is left out
 */
public record GridSelection(
        TimeGrid grid, @Nullable Long previousKey, @Nullable Long nextKey, boolean omitsDistantRows) {
    /** A row within this fraction of a step from a grid time is early or late, and not one of another interval. */
    private static final int TOLERANCE_DIVISOR = 8;

    /** Has the rules of the latest version. */
    public GridSelection(TimeGrid grid, @Nullable Long previousKey, @Nullable Long nextKey) {
        this(grid, previousKey, nextKey, EstimatorVersion.LATEST);
    }

    public GridSelection(TimeGrid grid, @Nullable Long previousKey, @Nullable Long nextKey, EstimatorVersion version) {
        this(
                grid,
                previousKey,
                nextKey,
                grid.kind() == TimeGrid.Kind.WEEKDAYS && version.isAtLeast(EstimatorVersion.THIRD));
    }

    /** Returns whether rows with these statistics are known, without reading them, to be at consecutive grid times. */
    public boolean isComplete(ReadingStatistics rows) {
        return grid.isEquallySpaced()
                && rows.minimumStep() == grid.step()
                && rows.maximumStep() == grid.step()
                && Math.floorMod(rows.firstKey(), grid.step()) == grid.phase();
    }

    public boolean keepsAllRows(KeyRuns keys) {
        KeyRuns.Cursor rows = keys.createCursor();
        int row = 0;
        while (row < rows.getCount() && isKept(rows, row, grid.getIndex(rows.getKey(row)))) {
            row = skipRegularRows(rows, row);
        }
        return row == rows.getCount();
    }

    public Readings selectReadings(Readings readings) {
        KeyRuns allKeys = KeyRuns.of(readings);
        if (keepsAllRows(allKeys)) {
            return readings;
        }
        KeyRuns.Cursor rows = allKeys.createCursor();
        long[] keys = new long[rows.getCount()];
        double[] values = new double[rows.getCount()];
        int count = 0;
        for (int i = 0; i < rows.getCount(); i++) {
            if (isKept(rows, i, grid.getIndex(readings.keys()[i]))) {
                keys[count] = readings.keys()[i];
                values[count++] = readings.values()[i];
            }
        }
        return new Readings(keys, values, count);
    }

    /** Leaves out the gap before the first kept row, which {@link GridStatistics#append} adds. */
    public GridStatistics describeRows(KeyRuns keys, IntToDoubleFunction values, GapFill fill) {
        KeyRuns.Cursor rows = keys.createCursor();
        Occurrences gaps = Occurrences.NONE;
        Occurrences offGridRows = Occurrences.NONE;
        long missingCount = 0;
        long filledCount = 0;
        int readingCount = 0;
        int firstRow = 0;
        int lastRow = 0;
        long lastIndex = 0;
        for (int i = 0; i < rows.getCount(); i++) {
            long index = grid.getIndex(rows.getKey(i));
            if (grid.getDeviation(rows.getKey(i), index) != 0) {
                offGridRows = offGridRows.add(rows.getKey(i));
                if (!isKept(rows, i, index)) {
                    continue;
                }
            }
            if (readingCount++ == 0) {
                firstRow = i;
            } else if (index - 1 > lastIndex) {
                long gapLength = LongMath.saturatedSubtract(index, lastIndex) - 1;
                gaps = gaps.add(rows.getKey(lastRow));
                missingCount = LongMath.saturatedAdd(missingCount, gapLength);
                filledCount = LongMath.saturatedAdd(filledCount, fill.getLength(gapLength));
            }
            lastRow = skipRegularRows(rows, i) - 1;
            lastIndex = index + lastRow - i;
            readingCount += lastRow - i;
            i = lastRow;
        }

        Reading last = new Reading(rows.getKey(lastRow), values.applyAsDouble(lastRow));
        return new GridStatistics(
                readingCount,
                rows.getKey(firstRow),
                last,
                gaps,
                missingCount,
                filledCount,
                offGridRows,
                findRuns(rows));
    }

    /** Returns the next row after {@code row} that needs a look: those that follow a row on the grid at its interval do not. */
    private int skipRegularRows(KeyRuns.Cursor rows, int row) {
        long key = rows.getKey(row);
        return grid.getDeviation(key, grid.getIndex(key)) == 0 ? rows.skipRegularRows(row, grid) : row + 1;
    }

    private SpacingRuns findRuns(KeyRuns.Cursor rows) {
        SpacingRuns runs = SpacingRuns.EMPTY;
        int end = nextKey == null ? rows.getCount() - 1 : rows.getCount();
        for (int i = previousKey == null ? 1 : 0; i < end; i = rows.skipSpacing(i, grid.getNominalStep())) {
            long key = rows.getKey(i);
            long spacing = Readings.getDistance(getKey(rows, i - 1), key);
            long nextRowKey = getKey(rows, i + 1);
            if (spacing != grid.getNominalStep()
                    && spacing == Readings.getDistance(key, nextRowKey)
                    && (grid.getIndex(nextRowKey) - grid.getIndex(key - spacing) != 2
                            || Math.abs(spacing - grid.getNominalStep()) > getTolerance())) {
                runs = runs.append(SpacingRuns.createWithoutRuns(i - runs.rowCount()))
                        .append(SpacingRuns.createRow(key - spacing, spacing));
            }
        }
        return runs.append(SpacingRuns.createWithoutRuns(rows.getCount() - runs.rowCount()));
    }

    private long getTolerance() {
        return grid.getNominalStep() / TOLERANCE_DIVISOR;
    }

    /** A row far from its grid time that closely follows one of the previous grid time is a finer reading, and not an early one. */
    private boolean isKept(KeyRuns.Cursor rows, int row, long index) {
        long key = rows.getKey(row);
        long deviation = grid.getDeviation(key, index);
        if (deviation == 0) {
            return true;
        }
        if (omitsDistantRows && grid.isDistant(key, index)) {
            return false;
        }
        if (row > 0 || previousKey != null) {
            long other = getKey(rows, row - 1);
            if (grid.getIndex(other) == index
                    ? grid.getDeviation(other, index) <= deviation
                    : deviation > getTolerance() && Readings.getDistance(other, key) < grid.getNominalStep() / 2) {
                return false;
            }
        }
        if (row == rows.getCount() - 1 && nextKey == null) {
            return true;
        }
        long other = getKey(rows, row + 1);
        return grid.getIndex(other) != index || grid.getDeviation(other, index) >= deviation;
    }

    private long getKey(KeyRuns.Cursor rows, int row) {
        if (row < 0 || row == rows.getCount()) {
            return requireNonNull(row < 0 ? previousKey : nextKey);
        }
        return rows.getKey(row);
    }
}
