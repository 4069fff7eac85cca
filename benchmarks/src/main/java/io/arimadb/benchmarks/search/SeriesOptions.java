package io.arimadb.benchmarks.search;

import io.arimadb.model.generator.SeriesSpec;
import picocli.CommandLine.Option;

/** Selects a benchmark's series and orders. */
final class SeriesOptions {
    @Option(names = "--rows", description = "Row count, such as 1e8.")
    double rowCount = 1e8;

    @Option(names = "--shape", description = "One of ${COMPLETION-CANDIDATES}.")
    SeriesShape shape = SeriesShape.ARIMA;

    @Option(names = "--seed", description = "Seed of the first run's series.")
    long seed = 1;

    @Option(names = "--orders", description = "The orders of a search.")
    String orders = SearchClient.TWELVE_ORDERS;

    SeriesSpec createSpec(int runIndex) {
        return shape.createSpec((long) rowCount, seed + runIndex);
    }
}
