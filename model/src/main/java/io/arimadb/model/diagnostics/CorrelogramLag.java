package io.arimadb.model.diagnostics;

/**
 * The sample autocorrelation and partial autocorrelation at one lag, with the Ljung-Box test of lags 1 to {@code lag}.
 *
 * @param acf NaN if no two readings are {@code lag} apart
 * @param pacf NaN from the first lag at which the autocorrelations are missing or not positive definite
 * @param standardError of {@code acf} and {@code pacf} if the series is white noise
 * @param degreesOfFreedom {@code lag} minus the number of fitted AR and MA coefficients, and at least 0
 * @param pValue NaN if {@code degreesOfFreedom} is 0
 */
public record CorrelogramLag(
        int lag, double acf, double pacf, double standardError, double ljungBox, int degreesOfFreedom, double pValue) {}
