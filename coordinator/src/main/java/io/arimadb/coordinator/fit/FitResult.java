package io.arimadb.coordinator.fit;

import io.arimadb.model.FittedModel;
import io.arimadb.model.forecast.FilteredState;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.RecentVariance;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.model.rank.RankScores;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A complete fit's model, and the facts about its series.
 *
 * @param endState null if the model's own last values and residuals start its forecasts
 * @param recentVariance at the end of the fitted rows; null for a fit of a release before 0.3.0
 */
public record FitResult(
        FittedModel model,
        RankScores rankScores,
        FittedRows rows,
        @Nullable FilteredState endState,
        @Nullable RecentVariance recentVariance,
        int chunkCount,
        long bytesRedistributed) {

    /** Returns the order of {@code results}, the complete fits of one search, by rank. */
    public static Comparator<FitResult> createRankComparator(Collection<FitResult> results) {
        return RankScores.createComparator(results, FitResult::model, FitResult::rankScores);
    }

    /** Returns the model with a residual variance that interpolated rows do not dilute, as prediction intervals need. */
    FittedModel getForecastModel() {
        return toForecastModel(model, rows.readingCount());
    }

    static FittedModel toForecastModel(FittedModel model, long readingCount) {
        return model.withRowCount(Math.max(readingCount, model.order().getConditioningRowCount() + 1L));
    }

    /** Returns {@code requestedMode}, or by default the mode of the release that stored this fit. */
    VarianceMode resolveVarianceMode(@Nullable VarianceMode requestedMode) {
        return Objects.requireNonNullElse(
                requestedMode, recentVariance == null ? VarianceMode.POOLED : VarianceMode.RECENT);
    }

    /** Returns steps whose intervals use the pooled variance. */
    List<ForecastStep> forecast(int stepCount, double level) {
        return endState == null
                ? Forecaster.forecast(getForecastModel(), stepCount, level)
                : Forecaster.forecast(getForecastModel(), endState, stepCount, level);
    }
}
