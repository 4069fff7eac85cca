package io.arimadb.benchmarks.search;

import io.arimadb.model.generator.SeriesSpec;
import java.util.List;

/** The synthetic series of the benchmarks. All are stored shuffled. */
public enum SeriesShape {
    /** The load of many feeders, whose fitted roots resemble those of real load. */
    FEEDERS,
    /** White noise, which every order with d = 1 over-differences. */
    NOISE,
    /** ARIMA(2,1,2) in full precision. */
    ARIMA,
    /** Daily and weekly cycles and level shifts, rounded to 3 decimals. */
    LOAD,
    /** A stationary AR(1), which every order with d = 1 over-differences. */
    AR1;

    public SeriesSpec createSpec(long rowCount, long seed) {
        return switch (this) {
            case FEEDERS ->
                new SeriesSpec(rowCount, List.of(), 0, List.of(), 0, 1, seed, true, SeriesSpec.Shape.FEEDERS);
            case NOISE -> new SeriesSpec(rowCount, List.of(), 0, List.of(), 0, 1, seed, true, SeriesSpec.Shape.ARIMA);
            case ARIMA ->
                new SeriesSpec(
                        rowCount, List.of(0.5, -0.3), 1, List.of(0.4, 0.2), 0, 1, seed, true, SeriesSpec.Shape.ARIMA);
            case LOAD ->
                new SeriesSpec(rowCount, List.of(0.9), 0, List.of(0.3), 0, 1, seed, true, SeriesSpec.Shape.LOAD);
            case AR1 -> new SeriesSpec(rowCount, List.of(0.5), 0, List.of(), 0, 1, seed, true, SeriesSpec.Shape.ARIMA);
        };
    }
}
