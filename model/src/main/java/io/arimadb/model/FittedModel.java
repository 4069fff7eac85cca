package io.arimadb.model;

import java.util.Arrays;

/**
 * A complete fit. The components are all that needs storing: the model forecasts without its table.
 *
 * @param coefficients in the layout of {@link #getSpec}
 * @param standardErrors in the same layout; NaN where the Hessian gives none, as it may on the boundary
 * @param rowCount the length of the series before differencing; a fit by likelihood counts only its readings
 * @param atBoundary whether a partial autocorrelation ended on the stationarity or invertibility bound
 * @param iterationCount the optimizer steps taken on the rows
 * @param passCount the passes that evaluated the objective on the rows
 * @param lastValues the last {@link Order#getConditioningRowCount} values of the series, oldest first
 * @param lastResiduals the last {@link Order#getMaLag} residuals, oldest first
 * @param regression if it has coefficients, the other components describe its errors
 * @param version that of the fit, which also selects the arithmetic of its residuals and backtests
 */
public record FittedModel(
        Order order,
        double[] coefficients,
        double[] standardErrors,
        long rowCount,
        FitSums sums,
        boolean atBoundary,
        int iterationCount,
        int passCount,
        double[] lastValues,
        double[] lastResiduals,
        RegressionEstimate regression,
        EstimatorVersion version) {
    /** Creates a model of the latest version without regressors. */
    public FittedModel(
            Order order,
            double[] coefficients,
            double[] standardErrors,
            long rowCount,
            FitSums sums,
            boolean atBoundary,
            int iterationCount,
            int passCount,
            double[] lastValues,
            double[] lastResiduals) {
        this(
                order,
                coefficients,
                standardErrors,
                rowCount,
                sums,
                atBoundary,
                iterationCount,
                passCount,
                lastValues,
                lastResiduals,
                RegressionEstimate.NONE,
                EstimatorVersion.LATEST);
    }

    /** Creates the model of a conditional sum of squares on rows without gaps. */
    public FittedModel(
            Order order,
            double[] coefficients,
            double[] standardErrors,
            long rowCount,
            double sumOfSquares,
            boolean atBoundary,
            int iterationCount,
            int passCount,
            double[] lastValues,
            double[] lastResiduals) {
        this(
                order,
                coefficients,
                standardErrors,
                rowCount,
                FitSums.ofCompleteRows(order, rowCount, sumOfSquares),
                atBoundary,
                iterationCount,
                passCount,
                lastValues,
                lastResiduals);
    }

    public double sumOfSquares() {
        return sums.sumOfSquares();
    }

    /** Returns this model with its residual variance and likelihood spread over {@code count} rows. */
    public FittedModel withRowCount(long count) {
        return new FittedModel(
                order,
                coefficients,
                standardErrors,
                count,
                sums.adjustRows(count - rowCount, 1),
                atBoundary,
                iterationCount,
                passCount,
                lastValues,
                lastResiduals,
                regression,
                version);
    }

    /** Returns this model for the errors of {@code estimate}, which end with {@code errorValues} and {@code errorResiduals}. */
    public FittedModel withRegression(RegressionEstimate estimate, double[] errorValues, double[] errorResiduals) {
        return new FittedModel(
                order,
                coefficients,
                standardErrors,
                rowCount,
                sums,
                atBoundary,
                iterationCount,
                passCount,
                errorValues,
                errorResiduals,
                estimate,
                version);
    }

    public FittedModel withCoefficients(double[] values) {
        return withCoefficients(values, standardErrors);
    }

    public FittedModel withCoefficients(double[] values, double[] errors) {
        return new FittedModel(
                order,
                values,
                errors,
                rowCount,
                sums,
                atBoundary,
                iterationCount,
                passCount,
                lastValues,
                lastResiduals,
                regression,
                version);
    }

    public FittedModel withVersion(EstimatorVersion value) {
        return new FittedModel(
                order,
                coefficients,
                standardErrors,
                rowCount,
                sums,
                atBoundary,
                iterationCount,
                passCount,
                lastValues,
                lastResiduals,
                regression,
                value);
    }

    public ModelSpec getSpec() {
        return ModelSpec.inferLayout(order, coefficients.length);
    }

    public boolean hasMean() {
        return getSpec().hasMean();
    }

    /** Returns the mean of the differenced series, or 0 if none was fitted. */
    public double getMean() {
        return getSpec().getMean(coefficients);
    }

    /** Returns NaN if no mean was fitted. */
    public double getMeanStandardError() {
        return hasMean() ? standardErrors[getSpec().getRegressorOffset()] : Double.NaN;
    }

    public double[] getArCoefficients(int factorIndex) {
        return copyArRange(coefficients, factorIndex);
    }

    public double[] getMaCoefficients(int factorIndex) {
        return copyMaRange(coefficients, factorIndex);
    }

    public double[] getArStandardErrors(int factorIndex) {
        return copyArRange(standardErrors, factorIndex);
    }

    public double[] getMaStandardErrors(int factorIndex) {
        return copyMaRange(standardErrors, factorIndex);
    }

    public double getResidualVariance() {
        return sums.getResidualVariance();
    }

    public double getLogLikelihood() {
        return sums.getLogLikelihood();
    }

    /** Returns the number of coefficients, the mean and the regressors included, plus 1 for the residual variance, as R counts it. */
    public int getParameterCount() {
        return coefficients.length
                + regression.coefficients().length
                - (int) regression.streamOmittedTerms().count()
                + 1;
    }

    public double getAic() {
        return -2 * getLogLikelihood() + 2.0 * getParameterCount();
    }

    public double getBic() {
        return -2 * getLogLikelihood() + StrictMath.log((double) sums.observationCount()) * getParameterCount();
    }

    private double[] copyArRange(double[] vector, int factorIndex) {
        return Arrays.copyOfRange(vector, order.getArOffset(factorIndex), order.getMaOffset(factorIndex));
    }

    private double[] copyMaRange(double[] vector, int factorIndex) {
        return Arrays.copyOfRange(vector, order.getMaOffset(factorIndex), order.getArOffset(factorIndex + 1));
    }
}
