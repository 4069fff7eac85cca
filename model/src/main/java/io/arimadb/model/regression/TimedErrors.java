package io.arimadb.model.regression;

import io.arimadb.model.FittedModel;
import io.arimadb.model.plan.SeriesPlan;
import io.arimadb.model.plan.TimedSeries;

/** The series that the ARIMA part of {@code model} describes, for its forecasts and diagnostics. {@code regression} has the rows of {@code source}. */
public record TimedErrors(TimedSeries source, RegressionSeries regression, FittedModel model) implements TimedSeries {
    @Override
    public SeriesPlan getPlan() {
        return source.getPlan();
    }

    @Override
    public ErrorSeries getValues() {
        return regression.withRows(source.getValues()).getErrors(model);
    }

    @Override
    public long[] readKeys(long firstRowIndex, int count) {
        return source.readKeys(firstRowIndex, count);
    }

    @Override
    public ErrorSeries markGaps(int period) {
        return regression.withRows(source.markGaps(period)).getErrors(model);
    }
}
