package io.arimadb.model.likelihood;

import io.arimadb.model.Order;

/**
 * Defines the Gaussian likelihood of the observed readings of a series. The series consists of independent segments. The
 * first rows of each are lags, on which the likelihood is conditional, and every segment but the first has a stationary start.
 *
 * @param hasStationaryStart whether the first segment has one too, which gives the exact likelihood; otherwise it starts with
 *     zero residuals, and the maximum for a complete series is the CSS estimate
 */
public record LikelihoodSpec(Order order, boolean hasStationaryStart) {
    /**
     * The prior variance of a missing lag row about its interpolated value, relative to the residual variance. It applies to
     * the last {@link Order#getDifferencingLag} lags of a segment; earlier ones count as readings.
     */
    public static final double LAG_VARIANCE = 1e6;

    public boolean isStationaryStart(boolean isFirstSegment) {
        return hasStationaryStart || !isFirstSegment;
    }

    /** Returns the number of rows at the start of a segment that serve only as lags. */
    public int getLagRowCount(boolean isFirstSegment) {
        return isStationaryStart(isFirstSegment) ? order.getDifferencingLag() : order.getConditioningRowCount();
    }
}
