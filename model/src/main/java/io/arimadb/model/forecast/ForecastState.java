package io.arimadb.model.forecast;

import io.arimadb.model.Arguments;
import io.arimadb.model.FittedModel;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.summary.Residuals;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The model's recurrence on the undifferenced series, positioned after the last row that it has seen. */
final class ForecastState {
    /** The product of the AR and the differencing polynomials. */
    private final SparsePolynomial valuePolynomial;

    private final SparsePolynomial residualPolynomial;
    private final double intercept;
    private double[] lastValues;
    private double[] lastResiduals;

    private record SparsePolynomial(double[] coefficients, int[] positiveLags) {
        SparsePolynomial(double[] coefficients) {
            this(
                    coefficients,
                    IntStream.range(1, coefficients.length)
                            .filter(lag -> coefficients[lag] != 0)
                            .toArray());
        }

        /** Applies every term but the leading one at {@code index}. */
        double applyToPast(double[] sequence, int index) {
            double sum = 0;
            for (int lag : positiveLags) {
                sum += lag <= index ? coefficients[lag] * sequence[index - lag] : 0;
            }
            return sum;
        }
    }

    ForecastState(FittedModel model, double[] lastValues, double[] lastResiduals) {
        double[] phi = LagPolynomials.expandAr(model.order(), model.coefficients());
        valuePolynomial =
                new SparsePolynomial(LagPolynomials.multiply(LagPolynomials.expandDifferencing(model.order()), phi));
        residualPolynomial = new SparsePolynomial(LagPolynomials.expandMa(model.order(), model.coefficients()));
        intercept = model.getMean() * Arrays.stream(phi).sum();
        this.lastValues = lastValues;
        this.lastResiduals = lastResiduals;
    }

    /** Returns the state after the first {@code rowCount} rows of {@code series}. */
    static ForecastState read(FittedModel model, ChunkedSeries series, long rowCount) {
        int valueCount = model.order().getConditioningRowCount();
        int residualCount = model.order().getMaLag();
        Arguments.checkRowCount("a forecast of order " + model.order(), rowCount, valueCount + residualCount + 1L);
        return new ForecastState(
                model,
                series.readValues(rowCount - valueCount, valueCount),
                residualCount == 0
                        ? new double[0]
                        : new Residuals(model, series).readValues(rowCount - residualCount, residualCount));
    }

    /** Returns the expected values of the next {@code stepCount} rows. */
    double[] predictValues(int stepCount) {
        double[] values = Arrays.copyOf(lastValues, lastValues.length + stepCount);
        double[] residuals = Arrays.copyOf(lastResiduals, lastResiduals.length + stepCount);
        for (int step = 0; step < stepCount; step++) {
            values[lastValues.length + step] = predictValue(values, residuals, step);
        }
        return Arrays.copyOfRange(values, lastValues.length, values.length);
    }

    /** Moves past the next rows, whose values are {@code actualValues}. */
    void consumeValues(double[] actualValues) {
        double[] values = Arrays.copyOf(lastValues, lastValues.length + actualValues.length);
        double[] residuals = Arrays.copyOf(lastResiduals, lastResiduals.length + actualValues.length);
        for (int step = 0; step < actualValues.length; step++) {
            values[lastValues.length + step] = actualValues[step];
            residuals[lastResiduals.length + step] = actualValues[step] - predictValue(values, residuals, step);
        }
        lastValues = Arrays.copyOfRange(values, actualValues.length, values.length);
        lastResiduals = Arrays.copyOfRange(residuals, actualValues.length, residuals.length);
    }

    /** Returns the standard error of each step, from the model's impulse response (its psi weights). */
    double[] computeStandardErrors(int stepCount, double residualVariance) {
        double[] response = Arrays.copyOf(residualPolynomial.coefficients(), stepCount);
        double[] standardErrors = new double[stepCount];
        double energy = 0;
        for (int step = 0; step < stepCount; step++) {
            response[step] -= valuePolynomial.applyToPast(response, step);
            energy += response[step] * response[step];
            standardErrors[step] = Math.sqrt(energy * residualVariance);
        }
        return standardErrors;
    }

    private double predictValue(double[] values, double[] residuals, int step) {
        return intercept
                - valuePolynomial.applyToPast(values, lastValues.length + step)
                + residualPolynomial.applyToPast(residuals, lastResiduals.length + step);
    }
}
