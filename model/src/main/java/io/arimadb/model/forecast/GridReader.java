package io.arimadb.model.forecast;

import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.readings.TimeGrid;
import java.util.Arrays;
import java.util.stream.LongStream;

/** Reads the values at the grid times that follow one reading, in batches. */
final class GridReader {
    private final TimedSeries series;
    private final TimeGrid grid;
    private long rowIndex;
    private long gridIndex;

    /** Starts after the reading before {@code firstRowIndex}, which must exist. */
    GridReader(TimedSeries series, long firstRowIndex) {
        this.series = series;
        grid = series.getPlan().grid();
        rowIndex = firstRowIndex;
        gridIndex = series.hasGaps() ? grid.getIndex(series.readKeys(firstRowIndex - 1, 1)[0]) + 1 : 0;
    }

    /** Skips the grid times up to {@code lastKey}, none of which has a reading, and returns their number. */
    long skipMissingUntil(long lastKey) {
        if (!series.hasGaps() || rowIndex == series.getValues().getRowCount()) {
            return 0;
        }
        long nextIndex = grid.getIndex(series.readKeys(rowIndex, 1)[0]);
        long count = Math.max(0, Math.min(nextIndex, grid.findIndexAfter(lastKey)) - gridIndex);
        gridIndex += count;
        return count;
    }

    /** Returns the number of grid times left, up to the last reading. */
    long countRemaining() {
        return series.hasGaps()
                ? grid.getIndex(series.getPlan().statistics().last().key()) + 1 - gridIndex
                : series.getValues().getRowCount() - rowIndex;
    }

    /** Returns the times of the next {@code count} values. */
    long[] peekKeys(int count) {
        return series.hasGaps()
                ? LongStream.range(gridIndex, gridIndex + count)
                        .map(grid::getKey)
                        .toArray()
                : Arrays.stream(series.readKeys(rowIndex, count))
                        .map(this::findGridTime)
                        .toArray();
    }

    /** A row keeps its own time only if it has no grid time, which requires that the rows count as consecutive. */
    private long findGridTime(long key) {
        if (grid.kind() == TimeGrid.Kind.NONE) {
            return key;
        }
        long index = grid.getIndex(key);
        return grid.isDistant(key, index) ? key : grid.getKey(index);
    }

    /** Returns the next {@code count} values, with NaN for a missing reading. */
    double[] readValues(int count) {
        int rowCount = (int) Math.min(count, series.getValues().getRowCount() - rowIndex);
        double[] readings = series.getValues().readValues(rowIndex, rowCount);
        if (!series.hasGaps()) {
            rowIndex += rowCount;
            return readings;
        }
        long[] keys = series.readKeys(rowIndex, rowCount);
        double[] values = new double[count];
        Arrays.fill(values, Double.NaN);
        for (int i = 0; i < rowCount && grid.getIndex(keys[i]) - gridIndex < count; i++, rowIndex++) {
            values[(int) (grid.getIndex(keys[i]) - gridIndex)] = readings[i];
        }
        gridIndex += count;
        return values;
    }
}
