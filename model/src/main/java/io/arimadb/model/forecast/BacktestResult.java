package io.arimadb.model.forecast;

/**
 * The errors of a model's forecasts over all origins and steps of a {@link Backtest}.
 *
 * @param readingCount the forecasts that had a reading, and so were scored
 * @param coverage the fraction of the values that were inside their prediction interval
 * @param naive the errors of repeating the last {@code naivePeriod} values before each origin
 */
public record BacktestResult(
        int originCount,
        int stepCount,
        int readingCount,
        Accuracy model,
        double coverage,
        int naivePeriod,
        Accuracy naive) {}
