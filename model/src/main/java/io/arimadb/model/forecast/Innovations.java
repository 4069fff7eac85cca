package io.arimadb.model.forecast;

import io.arimadb.model.Order;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;

/**
 * The one-step forecast errors of a likelihood on the first rows of a series. Both arrays have NaN for a lag row and for a row
 * without a reading.
 *
 * @param residuals each error divided by the square root of its variance
 * @param variances in residual variances
 */
public record Innovations(double[] residuals, double[] variances) {
    public static Innovations compute(LikelihoodSpec spec, double[] coefficients, SeriesRows rows) {
        SegmentFilter filter =
                new SegmentFilter(ModelEquation.of(spec.order(), coefficients), spec.hasStationaryStart(), Double.NaN);
        double[] residuals = rows.toMarkedValues();
        double[] variances = new double[residuals.length];
        for (int row = 0; row < residuals.length; row++) {
            if (rows.getCode(row) == RowMask.LONG_GAP && rows.isReading(row - 1)) {
                // A long gap has fewer rows than missing readings.
                for (int i = GapRule.of(spec.order()).maxShortLength(); i > 0; i--) {
                    filter.consumeValue(Double.NaN);
                }
            }
            residuals[row] = filter.consumeValue(residuals[row]);
            variances[row] = Double.isNaN(residuals[row]) ? Double.NaN : filter.getLastVariance();
        }
        return new Innovations(residuals, variances);
    }

    /** Returns a bound on the heap that {@link #compute} takes besides its rows. */
    public static long estimateBytes(Order order) {
        return KalmanFilter.estimateBytes(order);
    }
}
