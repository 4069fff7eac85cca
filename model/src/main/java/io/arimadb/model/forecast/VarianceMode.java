package io.arimadb.model.forecast;

/** The residual variance on which prediction intervals are based. */
public enum VarianceMode {
    /** The {@link RecentVariance} at the forecast origin. */
    RECENT,
    /** The variance over all fitted rows, as in R. */
    POOLED
}
