package io.arimadb.benchmarks.analysts;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import io.arimadb.benchmarks.BenchmarkCluster;
import io.arimadb.benchmarks.Measurements;
import io.arimadb.benchmarks.search.ModelRow;
import io.arimadb.benchmarks.search.SearchClient;
import io.arimadb.benchmarks.search.SearchClient.SearchResult;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** One client alternates between a transaction of scattered corrections and a search, on a shuffled series of feeders. */
@Command(name = "corrections", description = "Times transactions that replace random days, and the search after each.")
public final class CorrectionsBenchmark implements Callable<Integer> {
    private static final int WARM_SEARCH_COUNT = 3;
    private static final int TRANSACTIONS_PER_SAMPLE = 10;

    private final Measurements measurements = new Measurements();

    @Mixin
    private BenchmarkCluster cluster = new BenchmarkCluster();

    @Option(names = "--rows", description = "Row count, such as 2e8.")
    private double rowCount = 2e8;

    @Option(names = "--transactions", description = "The number of transactions.")
    private int transactionCount = 100;

    @Option(names = "--days", description = "The random days that each transaction deletes and inserts again.")
    private int dayCount = 8000;

    @Option(names = "--orders", description = "The orders of every search.")
    private String orders = SearchClient.TWELVE_ORDERS;

    @Option(names = "--seed", description = "Seed of the corrections.")
    private long seed = 1;

    @Option(names = "--skip-fresh-load", description = "Do not compare the last models with those of a fresh load.")
    private boolean skipsFreshLoad;

    /** Returns 1 if the last models differ from those of a fresh load. */
    @Override
    public Integer call() throws SQLException {
        SeriesDefinition definition =
                new SeriesDefinition("bench_corrections_", 0, rowCount / SeriesDefinition.MAX_ROW_COUNT);
        try (Connection connection = cluster.connect()) {
            SearchClient client = definition.createClient(connection);
            SettledSeries settled = SettledSeries.createTable(definition, client, 0, seed);
            timeSearches(client, settled);
            measurements.printSummary();
            boolean isCorrect = skipsFreshLoad || FreshLoad.compareModels(cluster, settled.getSeries(), orders);
            client.dropTable();
            return isCorrect ? 0 : 1;
        }
    }

    private void timeSearches(SearchClient client, SettledSeries settled) throws SQLException {
        System.out.printf(
                "%-6s %9s %9s %15s %7s %15s %15s%n",
                "", "commit s", "search s", "bytes moved", "blocks", "table bytes", "disk bytes");
        List<ModelRow> models = timeSearch(client, "cold", "cold search", 0);
        for (int index = 0; index < WARM_SEARCH_COUNT; index++) {
            checkState(timeSearch(client, "warm", "warm search", 0).equals(models), "a warm search changed the models");
        }
        Optional<ResourceReport> resources = cluster.findProcesses().map(ResourceReport::new);
        resources.ifPresent(report -> report.addSample(0));
        long rowsPerTransaction = 0;
        for (int number = 1; number <= transactionCount; number++) {
            List<Day> days = settled.drawSettlement(dayCount);
            rowsPerTransaction = (long) days.size() * Day.ROW_COUNT;
            Stopwatch stopwatch = Stopwatch.createStarted();
            settled.commitSettlement(client, days);
            double commitSeconds = stopwatch.elapsed().toNanos() / 1e9;
            measurements.addTiming("transaction", commitSeconds);
            List<ModelRow> earlierModels = models;
            models = timeSearch(client, Integer.toString(number), "search after a transaction", commitSeconds);
            checkState(!models.equals(earlierModels), "transaction %s did not change the models", number);
            checkState(
                    models.getFirst().rowCount() == earlierModels.getFirst().rowCount(),
                    "transaction %s changed the row count to %s",
                    number,
                    models.getFirst().rowCount());
            if (resources.isPresent() && (number % TRANSACTIONS_PER_SAMPLE == 0 || number == transactionCount)) {
                resources.get().addSample(number);
            }
        }
        if (resources.isPresent()) {
            resources.get().printSamples(rowsPerTransaction);
        }
    }

    /** The table's bytes are those of one replica; the disk's are those of all replicas and tables. */
    private List<ModelRow> timeSearch(SearchClient client, String label, String caseName, double commitSeconds)
            throws SQLException {
        SearchResult result = client.runSearch(orders);
        measurements.addTiming(caseName, result.seconds());
        String fromTable = " FROM arimadb_tables WHERE table_name = '" + client.table() + "'";
        System.out.printf(
                "%-6s %9.3f %9.3f %,15d %7d %,15d %,15d%n",
                label,
                commitSeconds,
                result.seconds(),
                result.bytesRedistributed(),
                client.queryLong("SELECT block_count" + fromTable),
                client.queryLong("SELECT stored_bytes" + fromTable),
                client.queryLong("SELECT CAST(sum(disk_used_bytes) AS bigint) FROM arimadb_segments"));
        return result.models();
    }
}
