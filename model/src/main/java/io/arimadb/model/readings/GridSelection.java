package io.arimadb.model.readings;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Gives each grid time at most one row: the nearest. Whether a row is kept depends only on the rows directly before and
 * after it, so a chunk needs just one key from each neighbor. All readings passed in must have distinct times.
 *
 * @param previousKey the time of the row before the readings, kept or not; likewise {@code nextKey}
 */
public record GridSelection(
        TimeGrid grid, @Nullable Long previousKey, @Nullable Long nextKey) {

    /** Returns whether rows with these statistics are known, without reading them, to be at consecutive grid times. */
    public boolean isComplete(ReadingStatistics rows) {
        return grid.kind() == TimeGrid.Kind.FIXED
                && grid.zoneId().isEmpty()
                && rows.minimumStep() == grid.step()
                && rows.maximumStep() == grid.step()
                && Math.floorMod(rows.firstKey(), grid.step()) == grid.phase();
    }

    public Readings selectReadings(Readings rows) {
        int count = 0;
        while (count < rows.count() && isKept(rows, count, grid.getIndex(rows.keys()[count]))) {
            count = skipRegularRows(rows, count);
        }
        if (count == rows.count()) {
            return rows;
        }
        long[] keys = Arrays.copyOf(rows.keys(), rows.count());
        double[] values = Arrays.copyOf(rows.values(), rows.count());
        for (int i = count; i < rows.count(); i++) {
            if (isKept(rows, i, grid.getIndex(rows.keys()[i]))) {
                keys[count] = rows.keys()[i];
                values[count++] = rows.values()[i];
            }
        }
        return new Readings(keys, values, count);
    }

    /** Leaves out the gap before the first kept row, which {@link GridStatistics#append} adds. */
    public GridStatistics describeRows(Readings rows, GapFill fill) {
        Occurrences gaps = Occurrences.NONE;
        Occurrences offGridRows = Occurrences.NONE;
        long missingCount = 0;
        long filledCount = 0;
        int readingCount = 0;
        int firstRow = 0;
        int lastRow = 0;
        long lastIndex = 0;
        for (int i = 0; i < rows.count(); i++) {
            long index = grid.getIndex(rows.keys()[i]);
            if (grid.getDeviation(rows.keys()[i], index) != 0) {
                offGridRows = offGridRows.add(rows.keys()[i]);
                if (!isKept(rows, i, index)) {
                    continue;
                }
            }
            if (readingCount++ == 0) {
                firstRow = i;
            } else if (index - 1 > lastIndex) {
                long gapLength = LongMath.saturatedSubtract(index, lastIndex) - 1;
                gaps = gaps.add(rows.keys()[lastRow]);
                missingCount = LongMath.saturatedAdd(missingCount, gapLength);
                filledCount = LongMath.saturatedAdd(filledCount, fill.getLength(gapLength));
            }
            lastRow = skipRegularRows(rows, i) - 1;
            lastIndex = index + lastRow - i;
            readingCount += lastRow - i;
            i = lastRow;
        }
        Reading last = new Reading(rows.keys()[lastRow], rows.values()[lastRow]);
        return new GridStatistics(
                readingCount,
                rows.keys()[firstRow],
                last,
                gaps,
                missingCount,
                filledCount,
                offGridRows,
                findRuns(rows));
    }

    /** Returns the next row after {@code row} that needs a look: those that follow a row on the grid at its interval do not. */
    private int skipRegularRows(Readings rows, int row) {
        long key = rows.keys()[row];
        return grid.getDeviation(key, grid.getIndex(key)) == 0
                ? grid.skipRegularKeys(rows.keys(), row + 1, rows.count())
                : row + 1;
    }

    private SpacingRuns findRuns(Readings rows) {
        SpacingRuns runs = SpacingRuns.EMPTY;
        int end = nextKey == null ? rows.count() - 1 : rows.count();
        for (int i = previousKey == null ? 1 : 0; i < end; i++) {
            long key = rows.keys()[i];
            long spacing = Readings.getDistance(getKey(rows, i - 1), key);
            long nextRowKey = getKey(rows, i + 1);
            if (spacing != grid.getNominalStep()
                    && spacing == Readings.getDistance(key, nextRowKey)
                    && grid.getIndex(nextRowKey) - grid.getIndex(key - spacing) != 2) {
                runs = runs.append(SpacingRuns.createWithoutRuns(i - runs.rowCount()))
                        .append(SpacingRuns.createRow(key - spacing, spacing));
            }
        }
        return runs.append(SpacingRuns.createWithoutRuns(rows.count() - runs.rowCount()));
    }

    /** A row that closely follows one of the previous grid time is a finer reading, and not an early one. */
    private boolean isKept(Readings rows, int row, long index) {
        long key = rows.keys()[row];
        long deviation = grid.getDeviation(key, index);
        if (deviation == 0) {
            return true;
        }
        if (row > 0 || previousKey != null) {
            long other = getKey(rows, row - 1);
            if (grid.getIndex(other) == index
                    ? grid.getDeviation(other, index) <= deviation
                    : Readings.getDistance(other, key) < grid.getNominalStep() / 2) {
                return false;
            }
        }
        if (row == rows.count() - 1 && nextKey == null) {
            return true;
        }
        long other = getKey(rows, row + 1);
        return grid.getIndex(other) != index || grid.getDeviation(other, index) >= deviation;
    }

    private long getKey(Readings rows, int row) {
        if (row < 0 || row == rows.count()) {
            return requireNonNull(row < 0 ? previousKey : nextKey);
        }
        return rows.keys()[row];
    }
}
