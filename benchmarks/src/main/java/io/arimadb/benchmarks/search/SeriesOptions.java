package io.arimadb.benchmarks.search;

import io.arimadb.model.generator.SeriesSpec;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Selects a benchmark's series and orders. */
final class SeriesOptions {
    @Option(names = "--rows", description = "Row count, such as 1e8.")
    double rowCount = 1e8;

    @Option(names = "--shape", description = "One of ${COMPLETION-CANDIDATES}.")
    SeriesShape shape = SeriesShape.FEEDERS;

    @Option(names = "--seed", description = "Seed of the first run's series.")
    long seed = 1;

    @Option(
            names = "--orders",
            description = "The orders of every search. Default: twelve at random from " + RandomOrders.CANDIDATES + ".")
    @Nullable
    String orders;

    String drawOrders(RandomGenerator random) {
        return orders == null ? RandomOrders.drawList(random) : orders;
    }

    SeriesSpec createSpec(int runIndex) {
        return shape.createSpec((long) rowCount, seed + runIndex);
    }
}
