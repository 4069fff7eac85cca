package io.arimadb.model.search;

import io.arimadb.model.FittedModel;
import io.arimadb.model.forecast.FilteredState;
import io.arimadb.model.forecast.ForecastStep;
import io.arimadb.model.forecast.Forecaster;
import io.arimadb.model.forecast.RecentVariance;
import io.arimadb.model.forecast.VarianceMode;
import io.arimadb.model.rank.RankScores;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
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

    /** Returns the rank of each of a search's {@code results}, from 1, or 0 for a null. A tie goes to the earlier result. */
    public static int[] computeRanks(List<@Nullable FitResult> results) {
        Map<Integer, FitResult> resultsByIndex = new TreeMap<>();
        for (int index = 0; index < results.size(); index++) {
            if (results.get(index) instanceof FitResult result) {
                resultsByIndex.put(index, result);
            }
        }
        List<Map.Entry<Integer, FitResult>> ranking = resultsByIndex.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(
                        RankScores.createComparator(resultsByIndex.values(), FitResult::model, FitResult::rankScores)))
                .toList();
        int[] ranks = new int[results.size()];
        for (int index = 0; index < ranking.size(); index++) {
            ranks[ranking.get(index).getKey()] = index + 1;
        }
        return ranks;
    }

    FitResult withEndState(Forecaster.EndState state) {
        return new FitResult(
                model, rankScores, rows, state.filteredState(), state.recentVariance(), chunkCount, bytesRedistributed);
    }

    /** Returns the model with a residual variance that interpolated rows do not dilute, as prediction intervals need. */
    public FittedModel getForecastModel() {
        return model.withRowCount(Math.max(rows.readingCount(), model.order().getConditioningRowCount() + 1L));
    }

    /** Returns {@code requestedMode}, or by default the mode of the release that stored this fit. */
    public VarianceMode resolveVarianceMode(@Nullable VarianceMode requestedMode) {
        return Objects.requireNonNullElse(
                requestedMode, recentVariance == null ? VarianceMode.POOLED : VarianceMode.RECENT);
    }

    /** Returns a step for each of the next {@code stepCount} existing times, with an interval from the pooled variance. */
    public List<ForecastStep> forecast(int stepCount, double level) {
        Forecaster.checkArguments(stepCount, level);
        // A schedule counts only existing times.
        int[] steps = rows.schedule() == null
                ? rows.grid().listExistingOffsets(rows.lastKey(), stepCount)
                : IntStream.rangeClosed(1, stepCount).toArray();
        return Forecaster.forecast(getForecastModel(), endState, steps, level);
    }
}
