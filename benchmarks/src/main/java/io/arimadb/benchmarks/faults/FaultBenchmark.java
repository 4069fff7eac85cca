package io.arimadb.benchmarks.faults;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.math.Quantiles;
import io.arimadb.benchmarks.Measurements;
import io.arimadb.benchmarks.search.SearchClient;
import io.arimadb.benchmarks.search.SearchClient.SearchResult;
import io.arimadb.benchmarks.search.SeriesShape;
import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.LaunchSettings;
import io.arimadb.common.Blocking;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Each trial has a new series, so that every worker starts with its share of the chunks. */
@Command(name = "faults", description = "Times what one failing process adds to a warm search on a local cluster.")
public final class FaultBenchmark implements Callable<Integer> {
    private static final int COORDINATOR_COUNT = 3;
    private static final int REFERENCE_SEARCH_COUNT = 3;

    private final Measurements measurements = new Measurements();

    @Option(names = "--rows", description = "Row count, such as 1e8.")
    private double rowCount = 1e8;

    @Option(names = "--workers", description = "The number of workers.")
    private int workerCount = 8;

    @Option(names = "--runs", description = "Trials of each fault.")
    private int runCount = 3;

    @Option(names = "--faults", split = ",", description = "Some of ${COMPLETION-CANDIDATES}.")
    private List<Fault> faults = List.of(Fault.values());

    @Override
    public Integer call() throws SQLException {
        ClusterOptions options = new ClusterOptions(0, COORDINATOR_COUNT, workerCount, null, null);
        try (ProcessCluster cluster = ProcessCluster.start(options, LaunchSettings.DEFAULT)) {
            for (int trialIndex = 0; trialIndex < runCount * faults.size(); trialIndex++) {
                cluster.startStoppedNodes();
                runTrial(cluster, faults.get(trialIndex / runCount), trialIndex);
            }
        }
        measurements.printSummary();
        return 0;
    }

    /** The client uses a follower, so its connection survives the leader. */
    private void runTrial(ProcessCluster cluster, Fault fault, int trialIndex) throws SQLException {
        int leaderIndex = findLeaderIndex(cluster);
        ProcessNode target = fault == Fault.KILLED_LEADER
                ? cluster.getCoordinators().get(leaderIndex)
                : cluster.getWorkers().get(trialIndex % workerCount);
        try (Connection connection = cluster.connect((leaderIndex + 1) % COORDINATOR_COUNT)) {
            SearchClient client = new SearchClient(connection, "bench_faults");
            client.generateTable(SeriesShape.ARIMA.createSpec((long) rowCount, trialIndex + 1));
            SearchResult expected = client.runSearch(SearchClient.TWELVE_ORDERS);
            awaitChunkCopies(client);
            double referenceSeconds = measureWarmSearch(client);

            FutureTask<SearchResult> search = new FutureTask<>(() -> client.runSearch(SearchClient.TWELVE_ORDERS));
            Thread.startVirtualThread(search);
            fault.injectDuring(search, target);
            SearchResult result = Blocking.await(search);

            checkState(result.models().equals(expected.models()), "%s changed the models", fault);
            measurements.addTiming("warm, without a fault", referenceSeconds);
            measurements.addTiming("added by " + fault, result.seconds() - referenceSeconds);
        }
    }

    private static double measureWarmSearch(SearchClient client) throws SQLException {
        double[] seconds = new double[REFERENCE_SEARCH_COUNT];
        for (int i = 0; i < seconds.length; i++) {
            seconds[i] = client.runSearch(SearchClient.TWELVE_ORDERS).seconds();
        }
        return Quantiles.median().compute(seconds);
    }

    /** Second copies are made in the background, and are complete when memory use stops changing. */
    private static void awaitChunkCopies(SearchClient client) throws SQLException {
        long previousBytes;
        long usedBytes = -1;
        do {
            Blocking.sleep(Duration.ofMillis(1500));
            previousBytes = usedBytes;
            usedBytes = client.queryLong("SELECT sum(memory_used_bytes) FROM arimadb_segments");
        } while (usedBytes != previousBytes);
    }

    private static int findLeaderIndex(ProcessCluster cluster) throws SQLException {
        for (int index = 0; index < COORDINATOR_COUNT; index++) {
            try (Connection connection = cluster.connect(index)) {
                String sql = "SELECT count(*) FROM arimadb_coordinators WHERE is_self AND role = 'leader'";
                if (new SearchClient(connection, "arimadb_coordinators").queryLong(sql) == 1) {
                    return index;
                }
            }
        }
        throw new IllegalStateException("none of the " + COORDINATOR_COUNT + " coordinators is the leader");
    }
}
