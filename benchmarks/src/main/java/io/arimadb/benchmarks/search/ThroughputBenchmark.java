package io.arimadb.benchmarks.search;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ContiguousSet;
import com.google.common.math.Quantiles;
import io.arimadb.benchmarks.BenchmarkCluster;
import io.arimadb.benchmarks.Tasks;
import io.arimadb.model.generator.SeriesSpec;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Each client runs one search at a time, without think time. Every result must have the bits of its series' first search. */
@Command(name = "throughput", description = "Times concurrent searches on feeder series of uneven popularity.")
public final class ThroughputBenchmark implements Callable<Integer> {
    @Option(names = "--clients", split = ",", description = "The number of concurrent clients in each run.")
    private List<Integer> clientCounts = List.of(64, 64, 64, 1);

    @Option(names = "--seconds", description = "The duration of each run.")
    private double runSeconds = 10;

    @Option(names = "--series", description = "The number of series.")
    private int seriesCount = 40;

    @Option(names = "--rows", description = "The rows of each series.")
    private long rowCount = 35_040;

    @Option(names = "--orders", description = "The orders of each search.")
    private String orders = SearchClient.TWELVE_ORDERS;

    @Mixin
    private BenchmarkCluster cluster = new BenchmarkCluster();

    @Override
    public Integer call() throws Exception {
        List<List<ModelRow>> expectedModels = Tasks.mapConcurrently(listIndexes(seriesCount), 4, this::createSeries);
        System.out.printf("%8s %11s %8s %8s %8s%n", "clients", "searches/s", "p50 ms", "p99 ms", "max ms");
        for (int clientCount : clientCounts) {
            List<Connection> connections = Tasks.mapConcurrently(listIndexes(clientCount), 4, _ -> cluster.connect());
            long startNanos = System.nanoTime();
            long endNanos = startNanos + (long) (runSeconds * 1e9);
            List<Double> latencies = Tasks.mapConcurrently(
                            listIndexes(clientCount),
                            clientCount,
                            index -> runSearches(
                                    connections.get(index), new SplittableRandom(index), endNanos, expectedModels))
                    .stream()
                    .flatMap(List::stream)
                    .toList();
            System.out.printf("%8d %11.1f", clientCount, 1e9 * latencies.size() / (System.nanoTime() - startNanos));
            Map<Integer, Double> percentiles =
                    Quantiles.percentiles().indexes(50, 99, 100).compute(latencies);
            percentiles.values().forEach(millis -> System.out.printf(" %8.1f", millis));
            System.out.println();
        }
        return 0;
    }

    private List<ModelRow> createSeries(int index) throws SQLException {
        try (Connection connection = cluster.connect()) {
            SearchClient client = createClient(connection, index);
            client.generateTable(
                    new SeriesSpec(rowCount, List.of(), 0, List.of(), 0, 1, index, false, SeriesSpec.Shape.FEEDERS));
            return client.runSearch(orders).models();
        }
    }

    /** Returns the milliseconds of each search, of which there is at least one, and closes {@code connection}. */
    private List<Double> runSearches(
            Connection connection, RandomGenerator random, long endNanos, List<List<ModelRow>> expectedModels)
            throws SQLException {
        List<Double> latencies = new ArrayList<>();
        try (connection) {
            do {
                // A log-uniform rank, whose probability falls as in Zipf's law.
                int index = (int) Math.pow(seriesCount + 1, random.nextDouble()) - 1;
                SearchClient.SearchResult result =
                        createClient(connection, index).runSearch(orders);
                checkState(
                        result.models().equals(expectedModels.get(index)),
                        "the models of series %s have changed",
                        index);
                latencies.add(1e3 * result.seconds());
            } while (System.nanoTime() - endNanos < 0);
        }
        return latencies;
    }

    private static SearchClient createClient(Connection connection, int seriesIndex) {
        return new SearchClient(connection, "throughput_" + seriesIndex);
    }

    private static List<Integer> listIndexes(int count) {
        return ContiguousSet.closedOpen(0, count).asList();
    }
}
