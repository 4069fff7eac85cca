package io.arimadb.benchmarks.search;

import io.arimadb.model.generator.SeriesSpec;
import java.util.List;

/** The synthetic series of the benchmarks. All are stored fully shuffled. */
public enum SeriesShape {
    /** ARIMA(2,1,2) in full precision. */
    ARIMA,
    /** Daily and weekly cycles and level shifts, rounded to 3 decimals. */
    LOAD,
    /** A stationary AR(1), which every order with d = 1 over-differences. */
    AR1;

    public SeriesSpec createSpec(long rowCount, long seed) {
        return switch (this) {
            case ARIMA -> new SeriesSpec(rowCount, List.of(0.5, -0.3), 1, List.of(0.4, 0.2), 0, 1, seed, true, false);
            case LOAD -> new SeriesSpec(rowCount, List.of(0.9), 0, List.of(0.3), 0, 1, seed, true, true);
            case AR1 -> new SeriesSpec(rowCount, List.of(0.5), 0, List.of(), 0, 1, seed, true, false);
        };
    }
}
