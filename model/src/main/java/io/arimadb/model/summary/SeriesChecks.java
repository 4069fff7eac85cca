package io.arimadb.model.summary;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Arguments;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;

/** Rejects the series on which an order has no estimate. */
public final class SeriesChecks {
    /** Squares of values in this range, times the gain of a near-unit root, neither overflow nor underflow. */
    private static final double MAX_MAGNITUDE = 1e100;

    private static final double MIN_MAGNITUDE = 1e-100;

    private SeriesChecks() {}

    /** Returns the rows that give more residuals than there are coefficients, and two that are the longest MA lag apart. */
    public static int getRequiredRowCount(ModelSpec spec) {
        Order order = spec.order();
        return order.getConditioningRowCount() + Math.max(order.getMaLag(), spec.getCoefficientCount()) + 1;
    }

    public static void checkRowCount(long rowCount, ModelSpec spec) {
        Arguments.checkRowCount("order " + spec.order(), rowCount, getRequiredRowCount(spec));
    }

    /** Without AR coefficients or a mean, nothing can reproduce constant differences, so they must only not be zero. */
    public static void checkVariationForFit(SeriesSummary summary, ModelSpec spec) {
        Order order = spec.order();
        boolean fitsLevel = spec.hasMean() || order.getConditioningRowCount() > order.getDifferencingLag();
        checkMeanSquare(
                summary, order, summary.getVariance() + (fitsLevel ? 0 : summary.getMean() * summary.getMean()));
    }

    public static void checkVariation(SeriesSummary summary, Order order) {
        checkMeanSquare(summary, order, summary.getVariance());
    }

    private static void checkMeanSquare(SeriesSummary summary, Order order, double meanSquare) {
        double magnitude = Math.max(summary.getMagnitude(), Math.sqrt(Math.abs(summary.getVariance())));
        if (magnitude != 0 && !(magnitude >= MIN_MAGNITUDE && magnitude <= MAX_MAGNITUDE)) {
            throw createException("the magnitude of the values is outside " + MIN_MAGNITUDE + " to " + MAX_MAGNITUDE
                    + "; rescale the column");
        }
        if (isRoundingError(meanSquare, summary, order)) {
            String differencing = order.getDifferencingLag() == 0 ? "" : " after the differencing of order " + order;
            throw createException(
                    "the series is constant" + differencing + ": every value is " + (float) summary.getMean());
        }
    }

    public static void checkResidualVariation(SeriesSummary summary, Order order, double sumOfSquares) {
        if (isRoundingError(sumOfSquares / summary.getRowCount(), summary, order)) {
            throw createException(
                    "order " + order + " reproduces the series exactly: the residual variance is 0 up to rounding");
        }
    }

    public static ArimadbException createConvergenceFailure(Order order) {
        return new ArimadbException(
                ErrorCode.NOT_CONVERGED,
                "order " + order + " did not converge, probably because the rows do not determine its coefficients;"
                        + " lower p or q, or change d");
    }

    /** Each difference can double the rounding error of the stored values. */
    private static boolean isRoundingError(double variance, SeriesSummary summary, Order order) {
        double error = Math.scalb(
                Math.ulp(summary.getMagnitude()),
                Differencing.of(order).periods().size());
        return variance <= error * error;
    }

    private static ArimadbException createException(String message) {
        return new ArimadbException(ErrorCode.INVALID_SERIES, message);
    }
}
