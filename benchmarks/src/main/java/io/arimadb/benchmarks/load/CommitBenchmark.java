package io.arimadb.benchmarks.load;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ContiguousSet;
import com.google.common.math.Quantiles;
import io.arimadb.benchmarks.Tasks;
import io.arimadb.cli.client.Client;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.testing.ProcessCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Each client commits one row at a time, without think time. The clients are spread evenly over the coordinators. */
@Command(name = "commits", description = "Times one-row commits on a local cluster with 3 replicas.")
public final class CommitBenchmark implements Callable<Integer> {
    @Option(names = "--clients", split = ",", description = "The number of concurrent clients in each run.")
    private List<Integer> clientCounts = List.of(1, 64, 64, 64, 1);

    @Option(names = "--seconds", description = "The duration of each run.")
    private double runSeconds = 10;

    @Option(names = "--tables", description = "The number of tables over which the clients are spread.")
    private int tableCount = 1;

    @Option(
            names = "--series",
            description =
                    "If positive, the tables have a primary key, and this many series that get a reading in turn.")
    private int seriesCount;

    @Option(names = "--coordinators", description = "Coordinators of the cluster.")
    private int coordinatorCount = 3;

    @Option(names = "--workers", description = "Workers of the cluster.")
    private int workerCount = 3;

    private final AtomicLong lastKey = new AtomicLong();

    @Override
    public Integer call() throws Exception {
        ClusterOptions options = new ClusterOptions(0, coordinatorCount, workerCount, null, null);
        try (ProcessCluster cluster = ProcessCluster.start(options, LaunchSettings.DEFAULT);
                Client client = new Client(cluster.connect())) {
            for (int index = 0; index < tableCount; index++) {
                createTable(client, "commits_" + index);
            }
            System.out.printf(
                    "%8s %10s %8s %8s %8s %8s%n", "clients", "commits/s", "p50 ms", "p99 ms", "max ms", "blocks");
            for (int clientCount : clientCounts) {
                measureRun(cluster, clientCount);
                System.out.printf(" %8d%n", queryNumber(client, "SELECT sum(block_count) AS n FROM arimadb_tables"));
                checkRows(client);
            }
        }
        System.out.printf("The tables have each of the %d rows once.%n", lastKey.get());
        return 0;
    }

    /** Each series starts with a reading, so that no commit has to register one. */
    private void createTable(Client client, String name) throws SQLException {
        if (seriesCount == 0) {
            client.executeUpdate("CREATE TABLE %s (ts bigint, value float8)".formatted(name));
            return;
        }
        client.executeUpdate(
                "CREATE TABLE %s (meter bigint, ts bigint, value float8, PRIMARY KEY (meter, ts))".formatted(name));
        client.executeUpdate("INSERT INTO %s SELECT meter, -1, 0 FROM generate_series(0, %d) AS meter"
                .formatted(name, seriesCount - 1));
    }

    private String formatRow(long key) {
        return seriesCount == 0 ? key + ", 1.5" : key % seriesCount + ", " + key / seriesCount + ", 1.5";
    }

    private void measureRun(ProcessCluster cluster, int clientCount) throws SQLException {
        List<Integer> indexes = ContiguousSet.closedOpen(0, clientCount).asList();
        List<Client> clients =
                Tasks.mapConcurrently(indexes, 4, index -> new Client(cluster.connect(index % coordinatorCount)));
        long startNanos = System.nanoTime();
        List<Double> latencies = Tasks.mapConcurrently(
                        indexes,
                        clientCount,
                        index -> commitRows(
                                clients.get(index),
                                index / coordinatorCount % tableCount,
                                startNanos + (long) (runSeconds * 1e9)))
                .stream()
                .flatMap(List::stream)
                .toList();
        System.out.printf("%8d %10.0f", clientCount, 1e9 * latencies.size() / (System.nanoTime() - startNanos));
        Map<Integer, Double> percentiles =
                Quantiles.percentiles().indexes(50, 99, 100).compute(latencies);
        percentiles.values().forEach(millis -> System.out.printf(" %8.1f", millis));
        for (Client client : clients) {
            client.close();
        }
    }

    /** Returns the milliseconds of each commit, of which there is at least one. */
    private List<Double> commitRows(Client client, int tableIndex, long endNanos) throws SQLException {
        List<Double> latencies = new ArrayList<>();
        do {
            long startNanos = System.nanoTime();
            client.executeUpdate(
                    "INSERT INTO commits_" + tableIndex + " VALUES (" + formatRow(lastKey.incrementAndGet()) + ")");
            latencies.add((System.nanoTime() - startNanos) / 1e6);
        } while (System.nanoTime() - endNanos < 0);
        return latencies;
    }

    private void checkRows(Client client) throws SQLException {
        String rows = String.join(
                " UNION ALL ",
                IntStream.range(0, tableCount)
                        .mapToObj(index -> seriesCount == 0
                                ? "SELECT ts FROM commits_" + index
                                : "SELECT ts * %d + meter AS ts FROM commits_%d WHERE ts >= 0"
                                        .formatted(seriesCount, index))
                        .toList());
        for (String aggregate : List.of("count(*)", "count(DISTINCT ts)")) {
            long count = queryNumber(client, "SELECT %s AS n FROM (%s) AS keys".formatted(aggregate, rows));
            checkState(count == lastKey.get(), "%s is %s, expected %s", aggregate, count, lastKey);
        }
    }

    private static long queryNumber(Client client, String sql) throws SQLException {
        return client.executeQuery(sql).getColumn("n", Number.class).getFirst().longValue();
    }
}
