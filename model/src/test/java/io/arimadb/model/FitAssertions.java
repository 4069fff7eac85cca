package io.arimadb.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.FitOptions.InitialValues;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import java.lang.foreign.MemorySegment;

/** Shorthands for fitting arrays and comparing the results. */
public final class FitAssertions {
    /** The relative error that the promise of agreement with the sequential fit allows. */
    public static final double TOLERANCE = 1e-6;

    /** Turns off both kinds of seeding, so that the lagged iteration does all the work. */
    public static final FitOptions UNSEEDED =
            FitOptions.DEFAULT.withInitialValues(InitialValues.ZERO).withSeedStates(false);

    private FitAssertions() {}

    public static FittedModel fitSequential(double[] values, String order) {
        return fitSequential(values, order, FitOptions.DEFAULT);
    }

    public static FittedModel fitSequential(double[] values, String order, FitOptions options) {
        return Estimator.fitSequential(
                MemorySegment.ofArray(values),
                ChunkBoundaries.countConsecutiveRows(values.length, ChunkBoundaries.DEFAULT_CHUNK_ROWS),
                Order.parse(order),
                options);
    }

    public static FittedModel fitChunked(double[] values, String order, FitOptions options, int chunkCount) {
        return Estimator.fit(
                LocalSeries.of(values, Math.min(chunkCount, values.length)),
                Order.parse(order),
                options,
                FitListener.NONE);
    }

    /** Fits {@code readings}, which has NaN for each missing reading. */
    public static FittedModel fitReadings(double[] readings, String order, FitOptions options, int chunkCount) {
        SeriesRows rows = GapRule.of(Order.parse(order)).fillGaps(readings);
        return Estimator.fit(LocalSeries.of(rows, chunkCount), Order.parse(order), options, FitListener.NONE);
    }

    public static FittedModel fitReadingsSequentially(double[] readings, String order, FitOptions options) {
        SeriesRows rows = GapRule.of(Order.parse(order)).fillGaps(readings);
        int[] rowCounts = ChunkBoundaries.countConsecutiveRows(rows.getRowCount(), ChunkBoundaries.DEFAULT_CHUNK_ROWS);
        return new Estimator(options)
                .fitOrderSequentially(
                        MemorySegment.ofArray(rows.values()),
                        LocalSeries.ofChunks(rows, rowCounts),
                        Order.parse(order));
    }

    public static void assertRelativelyClose(String description, double[] actual, double[] expected, double tolerance) {
        assertThat(actual).as(description).hasSameSizeAs(expected);
        for (int i = 0; i < expected.length; i++) {
            assertThat(actual[i])
                    .as("%s, element %d", description, i)
                    .isCloseTo(expected[i], within(tolerance * Math.abs(expected[i])));
        }
    }
}
