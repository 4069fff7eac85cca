package io.arimadb.model.forecast;

import io.arimadb.model.Arguments;
import io.arimadb.model.FittedModel;
import io.arimadb.model.plan.TimedSeries;

/** A filter that is positioned after some reading, and the residuals up to that reading. */
record ForecastOrigin(SegmentFilter filter, ResidualWindow residuals) {
    /** Returns the origin after the first {@code rowCount} readings of {@code series}. */
    static ForecastOrigin read(FittedModel model, TimedSeries series, long rowCount) {
        // Every fit has so many readings. The Kalman filter takes a series that is too short for the recurrence.
        Arguments.checkRowCount(
                "a forecast of order " + model.order(), rowCount, model.order().getConditioningRowCount() + 1L);
        if (Forecaster.needsFilter(model, series, rowCount)) {
            return RecentReadings.filterRows(
                    model, series, rows -> RecentReadings.readForModel(rows, rowCount, model), true);
        }
        ForecastState state = ForecastState.read(model, series.getValues(), rowCount);
        return new ForecastOrigin(
                SegmentFilter.resume(ModelEquation.of(model), state),
                TailResiduals.readWindow(model, series, rowCount, state.lastResiduals()));
    }
}
