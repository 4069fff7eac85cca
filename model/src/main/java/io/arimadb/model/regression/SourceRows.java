package io.arimadb.model.regression;

import io.arimadb.model.readings.TimeGrid;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Some rows of the table that has a series' values and regressors. All arrays have NaN for NULL.
 *
 * @param keys ascend, and may repeat
 */
public record SourceRows(long[] keys, double[] values, List<double[]> regressors) {
    /**
     * Returns the regressors at the ascending {@code times} of {@code grid}. A time has those of the reading that a fit takes for it, or else those
     * of the row with a NULL value that a fit would take. These rows must include all from the grid time before each of {@code times} up to the one after it.
     *
     * @param duplicateListener receives a stored time whose rows are averaged
     */
    public RegressorTable selectRegressors(TimeGrid grid, long[] times, LongConsumer duplicateListener) {
        Map<Long, int[]> rowsByTime = new HashMap<>();
        assignRows(grid, row -> Double.isNaN(values[row]), rowsByTime);
        assignRows(grid, row -> !Double.isNaN(values[row]), rowsByTime);
        double[][] columns = new double[regressors.size()][times.length];
        for (int index = 0; index < times.length; index++) {
            int[] rows = rowsByTime.getOrDefault(times[index], new int[0]);
            if (rows.length > 1) {
                duplicateListener.accept(keys[rows[0]]);
            }
            for (int column = 0; column < columns.length; column++) {
                double[] cells = regressors.get(column);
                columns[column][index] = RegressionColumns.computeMean(Arrays.stream(rows)
                        .mapToDouble(row -> cells[row])
                        .filter(cell -> !Double.isNaN(cell))
                        .toArray());
            }
        }
        return RegressorTable.of(RegressorIntervals.ofTimes(times), List.of(columns));
    }

    /** Gives each grid time the rows at the stored time that it takes, among the rows that pass {@code filter}. */
    private void assignRows(TimeGrid grid, IntPredicate filter, Map<Long, int[]> rowsByTime) {
        int[] rows = IntStream.range(0, keys.length).filter(filter).toArray();
        long[] distinctKeys =
                Arrays.stream(rows).mapToLong(row -> keys[row]).distinct().toArray();
        boolean hasGrid = grid.kind() != TimeGrid.Kind.NONE;
        boolean[] isTaken = hasGrid ? RegressorIntervals.markTakenRows(distinctKeys, grid, Long.MAX_VALUE) : null;
        for (int index = 0, end = 0; index < distinctKeys.length; index++) {
            long key = distinctKeys[index];
            int start = end;
            while (end < rows.length && keys[rows[end]] == key) {
                end++;
            }
            if (isTaken == null || isTaken[index]) {
                rowsByTime.put(hasGrid ? grid.getKey(grid.getIndex(key)) : key, Arrays.copyOfRange(rows, start, end));
            }
        }
    }
}
