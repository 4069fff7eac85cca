package io.arimadb.model.forecast;

import io.arimadb.model.FittedModel;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.summary.Residuals;
import java.util.Arrays;

/** The last values and residuals of a series without gaps, which determine its forecasts. */
record ForecastState(double[] lastValues, double[] lastResiduals) {
    /** Returns the state after the first {@code rowCount} rows of {@code series}. */
    static ForecastState read(FittedModel model, ChunkedSeries series, long rowCount) {
        int valueCount = model.order().getConditioningRowCount();
        int residualCount = model.order().getMaLag();
        return new ForecastState(
                series.readValues(rowCount - valueCount, valueCount),
                residualCount == 0
                        ? new double[0]
                        : new Residuals(model, series).readValues(rowCount - residualCount, residualCount));
    }

    /** Returns the expected values of the next {@code stepCount} rows. */
    double[] predictValues(ModelEquation equation, int stepCount) {
        double[] values = Arrays.copyOf(lastValues, lastValues.length + stepCount);
        double[] residuals = Arrays.copyOf(lastResiduals, lastResiduals.length + stepCount);
        for (int step = 0; step < stepCount; step++) {
            values[lastValues.length + step] = equation.intercept()
                    - equation.valuePolynomial().applyToPast(values, lastValues.length + step)
                    + equation.residualPolynomial().applyToPast(residuals, lastResiduals.length + step);
        }
        return Arrays.copyOfRange(values, lastValues.length, values.length);
    }
}
