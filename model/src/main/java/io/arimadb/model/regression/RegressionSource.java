package io.arimadb.model.regression;

import io.arimadb.model.FittedModel;
import io.arimadb.model.forecast.Backtest;
import io.arimadb.model.forecast.BacktestResult;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.model.plan.TimedSeries;
import java.util.Optional;
import java.util.OptionalLong;

/** A series that may have been opened with the columns of a regression. */
public interface RegressionSource extends TimedSeries {
    /** Returns the regression on the rows that the estimator sees, or nothing for an ordinary series. */
    default Optional<RegressionSeries> findRegression() {
        return Optional.empty();
    }

    /** Returns the series that the ARIMA part of {@code model} describes: the errors of its regression, or else this one. */
    default TimedSeries getModeledSeries(FittedModel model) {
        findRegression().ifPresent(regression -> regression.checkReadings(Long.MAX_VALUE));
        return findRegression()
                .<TimedSeries>map(regression -> TimedErrors.of(this, regression, model))
                .orElse(this);
    }

    /** As {@link Backtest#run}, with the errors in the units of the readings. The readings after the tested ones need no regressors. */
    default BacktestResult runBacktest(
            Backtest backtest, FittedModel model, long fittedRowCount, long rangeEndKey, VarianceMode varianceMode) {
        RegressionSeries regression = findRegression().orElse(null);
        if (regression == null) {
            return backtest.run(model, this, fittedRowCount, OptionalLong.of(rangeEndKey), varianceMode);
        }
        regression.checkReadings(fittedRowCount + (long) backtest.originCount() * backtest.stepCount());
        return backtest.run(
                model,
                TimedErrors.of(this, regression, model),
                regression.spec().transform(),
                fittedRowCount,
                OptionalLong.of(rangeEndKey),
                varianceMode);
    }
}
