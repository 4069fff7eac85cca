package io.arimadb.model.forecast;

import java.util.List;
import java.util.Optional;

/**
 * The errors of a model's forecasts over all origins and steps of a {@link Backtest}.
 *
 * @param readingCount the forecasts that had a reading, and so were scored
 * @param coverage the fraction of the values that were inside their prediction interval
 * @param recentOriginCount the origins whose intervals used a {@link RecentVariance} other than the pooled one
 * @param naive the errors of repeating the last {@code naivePeriod} values before each origin
 * @param groups those of the backtest's {@link Backtest.Grouping} that have a reading, in the order of their origins and steps
 */
public record BacktestResult(
        int originCount,
        int stepCount,
        int readingCount,
        Accuracy model,
        double coverage,
        int recentOriginCount,
        int naivePeriod,
        Accuracy naive,
        List<Group> groups) {
    /**
     * @param origin counts from 1; 0 for a group of all origins. Likewise {@code step}
     * @param firstKey the time of the first forecast, unless {@code origin} is 0
     */
    public record Group(int origin, int step, long firstKey, BacktestResult scores) {}

    /** Returns the message for the user of a backtest, unless all its intervals are the pooled ones. */
    public Optional<String> formatWarning() {
        return recentOriginCount == 0
                ? Optional.empty()
                : Optional.of(
                        "at " + recentOriginCount + " of " + originCount + " origins the intervals follow the recent"
                                + " forecast errors; variance => 'pooled' uses the fit's residual_variance instead");
    }
}
