package io.arimadb.benchmarks;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import com.google.common.math.Quantiles;
import java.util.Map;

/** Collects timings by case and prints their distribution. Thread-safe. */
public final class Measurements {
    private final ListMultimap<String, Double> secondsByCase =
            MultimapBuilder.linkedHashKeys().arrayListValues().build();

    public synchronized void addTiming(String caseName, double seconds) {
        secondsByCase.put(caseName, seconds);
    }

    public synchronized void printSummary() {
        System.out.printf("%n%-28s %6s %9s %9s %9s %9s%n", "seconds", "count", "min", "p50", "p95", "max");
        secondsByCase.asMap().forEach((caseName, seconds) -> {
            Map<Integer, Double> percentiles =
                    Quantiles.percentiles().indexes(0, 50, 95, 100).compute(seconds);
            System.out.printf("%-28s %6d", caseName, seconds.size());
            percentiles.values().forEach(value -> System.out.printf(" %9.3f", value));
            System.out.println();
        });
    }
}
