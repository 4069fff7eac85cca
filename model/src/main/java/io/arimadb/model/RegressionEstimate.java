package io.arimadb.model;

/**
 * The coefficients of the regressors, whose errors an ARIMA model describes.
 *
 * @param standardErrors NaN where none exists
 */
public record RegressionEstimate(double[] coefficients, double[] standardErrors) {
    public static final RegressionEstimate NONE = new RegressionEstimate(new double[0], new double[0]);
}
