package io.arimadb.coordinator.fit;

import io.arimadb.model.FittedModel;
import io.arimadb.model.forecast.FilteredState;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.Forecaster;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A complete fit's model, and the facts about its series.
 *
 * @param endState null if the model's own last values and residuals start its forecasts
 */
public record FitResult(
        FittedModel model, FittedRows rows, @Nullable FilteredState endState, int chunkCount, long bytesRedistributed) {

    /** Returns the model with a residual variance that interpolated rows do not dilute, as prediction intervals need. */
    FittedModel getForecastModel() {
        return model.withRowCount(Math.max(rows.readingCount(), model.order().getConditioningRowCount() + 1L));
    }

    List<ForecastStep> forecast(int stepCount, double level) {
        return endState == null
                ? Forecaster.forecast(getForecastModel(), stepCount, level)
                : Forecaster.forecast(getForecastModel(), endState, stepCount, level);
    }
}
