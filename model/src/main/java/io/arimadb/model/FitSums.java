package io.arimadb.model;

/**
 * The sums that determine a Gaussian likelihood at the best residual variance (docs/estimator.md).
 *
 * @param sumOfSquares of the one-step errors, each divided by its variance relative to the residual variance
 * @param logDeterminant the sum of the logarithms of those relative variances; 0 for conditional sum of squares on complete rows
 * @param residualCount the number of one-step errors in the sums
 * @param observationCount {@code residualCount} plus the readings that serve only as AR lags, which is R's {@code nobs}
 */
public record FitSums(double sumOfSquares, double logDeterminant, long residualCount, long observationCount) {
    /** Returns the sums of a conditional sum of squares on {@code rowCount} rows without gaps. */
    public static FitSums ofCompleteRows(Order order, long rowCount, double sumOfSquares) {
        return new FitSums(
                sumOfSquares, 0, rowCount - order.getConditioningRowCount(), rowCount - order.getDifferencingLag());
    }

    public double getResidualVariance() {
        return sumOfSquares / residualCount;
    }

    /** As in R, an AR lag counts like an average residual, so that the unit of the values does not favor a larger p. */
    public double getLogLikelihood() {
        return -0.5 * observationCount * (1 + StrictMath.log(2 * Math.PI * getResidualVariance()))
                - 0.5 * logDeterminant;
    }

    /** Returns these sums for {@code rowCountChange} more rows, with {@code sumOfSquares} times {@code scale}. */
    public FitSums adjustRows(long rowCountChange, double scale) {
        return new FitSums(
                sumOfSquares * scale,
                logDeterminant,
                residualCount + rowCountChange,
                observationCount + rowCountChange);
    }
}
