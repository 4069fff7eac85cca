package io.arimadb.model.forecast;

/**
 * A point forecast with its prediction interval.
 *
 * @param step the number of rows ahead, from 1
 */
public record ForecastStep(int step, double forecast, double standardError, double lowerBound, double upperBound) {}
