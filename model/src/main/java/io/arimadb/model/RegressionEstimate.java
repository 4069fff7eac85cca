package io.arimadb.model;

import java.util.Set;
import java.util.stream.IntStream;

/**
 * The coefficients of the regressors, whose errors an ARIMA model describes.
 *
 * @param standardErrors NaN where none exists
 */
public record RegressionEstimate(double[] coefficients, double[] standardErrors) {
    public static final RegressionEstimate NONE = new RegressionEstimate(new double[0], new double[0]);

    /** Returns this estimate with the terms at {@code indexes} marked as omitted. */
    public RegressionEstimate omitTerms(Set<Integer> indexes) {
        RegressionEstimate estimate = new RegressionEstimate(coefficients.clone(), standardErrors.clone());
        for (int index : indexes) {
            estimate.coefficients[index] = 0;
            estimate.standardErrors[index] = Double.NaN;
        }
        return estimate;
    }

    /** Returns this estimate without a standard error for the terms at {@code indexes}. */
    public RegressionEstimate removeStandardErrors(Set<Integer> indexes) {
        double[] errors = standardErrors.clone();
        indexes.forEach(index -> errors[index] = Double.NaN);
        return new RegressionEstimate(coefficients, errors);
    }

    /** Returns the indexes of the terms that were not estimated. Each has the coefficient 0, and no standard error. */
    public IntStream streamOmittedTerms() {
        return IntStream.range(0, coefficients.length)
                .filter(index -> coefficients[index] == 0 && Double.isNaN(standardErrors[index]));
    }
}
