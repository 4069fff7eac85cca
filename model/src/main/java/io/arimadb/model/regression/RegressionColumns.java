package io.arimadb.model.regression;

import io.arimadb.model.readings.Readings;
import io.arimadb.model.series.SeriesRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Joins the rows of a series with their times and with other columns of their table, which gives the rows of a {@link RegressionSeries}. */
public final class RegressionColumns {
    private RegressionColumns() {}

    /**
     * Returns {@code rows} with the columns that {@link Design} describes. A stored column has NaN at a time without a value, and the mean at
     * a time with several.
     *
     * @param keys the ascending key of each row
     * @param storedColumns the values of each regressor that are not NULL, from the rows that have a reading; read one at a time
     */
    public static SeriesRows addColumns(SeriesRows rows, long[] keys, List<Readings> storedColumns) {
        List<double[]> columns = new ArrayList<>(List.of(
                rows.values(), Arrays.stream(keys).mapToDouble(Design::toTime).toArray()));
        storedColumns.forEach(column -> columns.add(matchValues(column, keys)));
        return new SeriesRows(columns, rows.mask());
    }

    /** Returns the value of {@code column} at each of the ascending {@code keys}. */
    public static double[] matchValues(Readings column, long[] keys) {
        double[] values = new double[keys.length];
        for (int row = 0, start = 0; row < keys.length; row++) {
            if (row > 0 && keys[row] == keys[row - 1]) {
                values[row] = values[row - 1];
                continue;
            }
            while (start < column.count() && column.keys()[start] < keys[row]) {
                start++;
            }
            int end = start;
            while (end < column.count() && column.keys()[end] == keys[row]) {
                end++;
            }
            values[row] = end == start + 1
                    ? column.values()[start]
                    : computeMean(Arrays.copyOfRange(column.values(), start, end));
        }
        return values;
    }

    /** Does not depend on the order of {@code values}, and keeps the bits of equal ones. NaN if there are none. */
    static double computeMean(double[] values) {
        Arrays.sort(values);
        return values.length > 0 && values[0] == values[values.length - 1]
                ? values[0]
                : Arrays.stream(values).reduce(0, Double::sum) / values.length;
    }
}
