package io.arimadb.model.forecast;

import io.arimadb.model.FittedModel;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import io.arimadb.model.plan.TimedSeries;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.StatisticKey;
import java.util.Arrays;
import org.hipparchus.complex.Complex;

/**
 * Recovers the residuals before a forecast origin from a few thousand rows without gaps, so that a fit needs no further
 * pass. The recurrence starts from zero residuals. Its start-up error decays during a warm-up, except in the modes of MA
 * roots near the unit circle. That part is known at the origin, and is extrapolated backward and subtracted.
 */
final class TailResiduals {
    /** The rows that are filtered, in window lengths. All but the last window are the warm-up. */
    private static final int WINDOW_COUNT = 4;

    /** A mode is slow if more of it survives the warm-up. Backward, it grows by at most 100 over one window. */
    private static final double DECAY_TOLERANCE = 1e-6;

    /** The conditioning rows are rounded up to a multiple of this, so that the orders of a search share one read. */
    private static final int ROW_COUNT_UNIT = 1024;

    private record CacheKey(long endRowIndex, int rowCount) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return (long) rowCount * Double.BYTES;
        }
    }

    private TailResiduals() {}

    /** @param lastResiduals the last {@link Order#getMaLag} residuals before {@code endRowIndex} */
    static ResidualWindow readWindow(FittedModel model, TimedSeries series, long endRowIndex, double[] lastResiduals) {
        return readWindow(model, series, endRowIndex, lastResiduals, true);
    }

    /** @param removesStuckResiduals see {@link ResidualWindow} */
    static ResidualWindow readWindow(
            FittedModel model,
            TimedSeries series,
            long endRowIndex,
            double[] lastResiduals,
            boolean removesStuckResiduals) {
        int count = (int) Math.min(getRowCount(model), endRowIndex);
        double[] values = readRows(series.getValues(), endRowIndex, count);
        double[] readings = series.getReadings().equals(series)
                ? values
                : readRows(series.getReadings().getValues(), endRowIndex, count);
        int conditioningCount = model.order().getConditioningRowCount();
        KalmanFilter filter = KalmanFilter.startConditional(ModelEquation.of(model), values);
        double[] residuals = new double[values.length - conditioningCount];
        for (int i = 0; i < residuals.length; i++) {
            residuals[i] = filter.consumeValue(values[conditioningCount + i]);
        }
        int warmUpLength = Math.max(0, residuals.length - ResidualWindow.getCapacity(model));
        if (count < endRowIndex) {
            subtractSlowModes(residuals, warmUpLength, expandSlowFactors(model, warmUpLength), lastResiduals);
        }
        ResidualWindow window =
                new ResidualWindow(model, readings, conditioningCount + warmUpLength, removesStuckResiduals);
        for (int i = warmUpLength; i < residuals.length; i++) {
            window.addResidual(readings[conditioningCount + i], residuals[i]);
        }
        return window;
    }

    private static double[] readRows(ChunkedSeries series, long endRowIndex, int count) {
        return series.memoize(
                new CacheKey(endRowIndex, count), double[].class, () -> series.readValues(endRowIndex - count, count));
    }

    private static int getRowCount(FittedModel model) {
        return WINDOW_COUNT * ResidualWindow.getCapacity(model)
                + (model.order().getConditioningRowCount() / ROW_COUNT_UNIT + 1) * ROW_COUNT_UNIT;
    }

    /** The errors of {@code residuals} from {@code startIndex} on solve {@code slowPolynomial(B) error = 0}. */
    private static void subtractSlowModes(
            double[] residuals, int startIndex, double[] slowPolynomial, double[] lastResiduals) {
        int degree = slowPolynomial.length - 1;
        double[] reversed = new double[degree + 1];
        Arrays.setAll(reversed, lag -> slowPolynomial[degree - lag] / slowPolynomial[degree]);
        SparsePolynomial backward = new SparsePolynomial(reversed);
        double[] errorsByAge = new double[residuals.length - startIndex];
        for (int age = 0; age < errorsByAge.length; age++) {
            int index = residuals.length - 1 - age;
            errorsByAge[age] = age < degree
                    ? residuals[index] - lastResiduals[lastResiduals.length - 1 - age]
                    : -backward.applyToPast(errorsByAge, age);
            residuals[index] -= errorsByAge[age];
        }
    }

    /** Returns the divisor of the MA polynomial whose modes survive {@code warmUpLength} rows. */
    private static double[] expandSlowFactors(FittedModel model, int warmUpLength) {
        double[] product = {1};
        for (Order.Polynomial ma : model.order().getMaPolynomials()) {
            int period = ma.period();
            for (Complex root : LagPolynomials.findInverseRoots(ma.copyFrom(model.coefficients()))) {
                if (root.getImaginary() >= 0
                        && StrictMath.pow(root.norm(), (double) warmUpLength / period) > DECAY_TOLERANCE) {
                    boolean isReal = root.getImaginary() == 0;
                    double[] factor = new double[(isReal ? 1 : 2) * period + 1];
                    factor[0] = 1;
                    factor[factor.length - 1] = root.norm() * root.norm();
                    factor[period] = -(isReal ? 1 : 2) * root.getReal();
                    product = LagPolynomials.multiply(factor, product);
                }
            }
        }
        return product;
    }
}
