package io.arimadb.benchmarks.search;

import com.google.common.base.Ascii;
import io.arimadb.benchmarks.BenchmarkCluster;
import io.arimadb.benchmarks.Measurements;
import io.arimadb.benchmarks.search.SearchClient.SearchResult;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.readings.OnGap;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times the same searches on copies of a series that lack different readings. Each copy passes through a coordinator. */
@Command(name = "gaps", description = "Times an order search with missing readings against one on the complete series.")
public final class GapsBenchmark implements Callable<Integer> {
    private static final int ROWS_PER_DAY = 48;

    private final Measurements measurements = new Measurements();

    @Mixin
    private BenchmarkCluster cluster = new BenchmarkCluster();

    @Mixin
    private SeriesOptions series = new SeriesOptions();

    @Option(names = "--runs", description = "The number of timed series. One more warms the JVMs up first.")
    private int runCount = 4;

    @Option(names = "--warm-searches", description = "Warm searches after each cold one.")
    private int warmCount = 5;

    @Option(names = "--missing", description = "The share of the readings, or of the days, that is missing.")
    private double missingShare = 0.01;

    @Option(names = "--on-gap", description = "The gap policy of every search.")
    private OnGap onGap = OnGap.DEFAULT;

    private enum Pattern {
        COMPLETE,
        ISOLATED,
        DAYS
    }

    @Override
    public Integer call() throws SQLException {
        try (Connection connection = cluster.connect()) {
            for (int runIndex = 0; runIndex <= runCount; runIndex++) {
                SeriesSpec spec = series.createSpec(runIndex);
                SearchClient source = new SearchClient(connection, "bench_gaps", spec.getKeyStep());
                source.generateTable(spec);
                List<Pattern> patterns = Arrays.asList(Pattern.values());
                Collections.rotate(patterns, runIndex);
                for (Pattern pattern : patterns) {
                    SearchClient copy = source.copyRows(createCondition(pattern, spec));
                    timeSearches(copy, pattern, spec.seed(), runIndex == 0 ? new Measurements() : measurements);
                    copy.dropTable();
                }
                source.dropTable();
            }
        }
        measurements.printSummary();
        return 0;
    }

    /** The low digits of a sine are a hash of the row or the day. */
    private String createCondition(Pattern pattern, SeriesSpec spec) {
        String hash =
                "abs(sin(ts / %s)) * 1e6".formatted(spec.getKeyStep() * (pattern == Pattern.DAYS ? ROWS_PER_DAY : 1));
        return "%s - floor(%1$s) >= %s".formatted(hash, pattern == Pattern.COMPLETE ? 0 : missingShare);
    }

    private void timeSearches(SearchClient client, Pattern pattern, long seed, Measurements timings)
            throws SQLException {
        RandomGenerator random = new SplittableRandom(seed);
        for (int index = 0; index <= warmCount; index++) {
            String caseName = (index == 0 ? "cold, " : "warm, ") + Ascii.toLowerCase(pattern.name());
            SearchResult result = client.runSearch("value", series.drawOrders(random), onGap);
            timings.addTiming(caseName, result.seconds());
            System.out.printf(
                    "%-16s %8.3f s  %,15d rows  passes %s%n",
                    caseName, result.seconds(), result.models().getFirst().rowCount(), result.passCounts());
        }
    }
}
