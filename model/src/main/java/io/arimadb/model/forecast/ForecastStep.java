package io.arimadb.model.forecast;

/**
 * A point forecast with its prediction interval.
 *
 * @param step the number of rows ahead, from 1. It also counts grid times that a clock change omits
 */
public record ForecastStep(int step, double forecast, double standardError, double lowerBound, double upperBound) {
    public ForecastStep withStep(int value) {
        return new ForecastStep(value, forecast, standardError, lowerBound, upperBound);
    }
}
