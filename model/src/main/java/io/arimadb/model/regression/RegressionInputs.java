package io.arimadb.model.regression;

import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.SeriesRows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The regressors of a series that is in this process as a whole.
 *
 * @param storedColumns the values of {@link RegressionSpec#listSourceColumnNames} that are not NULL
 * @param table null unless {@code spec} names one
 */
public record RegressionInputs(
        RegressionSpec spec,
        List<Readings> storedColumns,
        @Nullable RegressorTable table) {
    /** Bounds what the columns of {@code spec} add to a series of {@code rowCount} rows: as readings, joined, and in a chunk. */
    public static long estimateBytes(long rowCount, RegressionSpec spec) {
        return 4L * Double.BYTES * rowCount * (1 + spec.listSourceColumnNames().size());
    }

    /** {@code keys} has the key of each row. */
    public SeriesRows addColumns(SeriesRows rows, long[] keys) {
        return RegressionColumns.addColumns(rows, keys, storedColumns);
    }

    /** {@code rows} come from {@link #addColumns}. */
    public RegressionSeries createSeries(ChunkedSeries rows, SeriesPlan plan) {
        return RegressionSeries.of(rows, plan, spec, table);
    }
}
