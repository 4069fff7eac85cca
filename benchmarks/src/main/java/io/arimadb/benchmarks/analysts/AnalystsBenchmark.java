package io.arimadb.benchmarks.analysts;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ContiguousSet;
import io.arimadb.benchmarks.BenchmarkCluster;
import io.arimadb.benchmarks.Measurements;
import io.arimadb.benchmarks.Tasks;
import io.arimadb.benchmarks.analysts.Traffic.Scenario;
import io.arimadb.benchmarks.search.SearchClient;
import io.arimadb.cli.client.Client;
import io.arimadb.common.Blocking;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.CopyOnWriteArrayList;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Forty analysts on forty series. The tables stay in the cluster for the next invocation. */
@Command(
        name = "analysts",
        description = "Drives concurrent searches and writes in an open loop, and checks the answers.")
public final class AnalystsBenchmark implements Callable<Integer> {
    private static final int SETUP_CONCURRENCY = 8;

    private final Measurements writeWaits = new Measurements();

    @Mixin
    private BenchmarkCluster cluster = new BenchmarkCluster();

    @Mixin
    private Traffic traffic = new Traffic();

    @Mixin
    private SettlementTraffic settlementTraffic = new SettlementTraffic();

    @Option(names = "--scale", description = "Multiplies the row counts, 8e9 in all. Labels keep the unscaled sizes.")
    private double scale = 1;

    @Option(names = "--runs", description = "The number of runs, each with new traffic.")
    private int runCount = 3;

    @Option(names = "--seed", description = "Seed of the first run's traffic.")
    private long seed = 1;

    @Option(
            names = "--start-at",
            paramLabel = "EPOCH_SECONDS",
            split = ",",
            description = "The earliest start of each run, so that a fault can be scheduled from outside.")
    private long[] startEpochSeconds = {};

    @Option(names = "--timeline", description = "Print the wait of every search.")
    private boolean printsTimeline;

    private final List<SettledSeries> settledSeries = new CopyOnWriteArrayList<>();
    private int failureCount;

    /** Returns 1 if a request failed or an answer is wrong. */
    @Override
    public Integer call() throws SQLException {
        List<TrackedSeries> series = Tasks.mapConcurrently(
                ContiguousSet.closedOpen(0, isSettlement() ? SettlementTraffic.SERIES_COUNT : SeriesDefinition.COUNT)
                        .asList(),
                SETUP_CONCURRENCY,
                this::prepareSeries);
        List<Analyst> analysts = Tasks.mapConcurrently(
                ContiguousSet.closedOpen(0, Analyst.COUNT).asList(),
                SETUP_CONCURRENCY,
                index -> Analyst.createUser(cluster.getEndpoint(), index));
        AnswerChecker checker = new AnswerChecker();
        SearchReport report = new SearchReport(traffic, printsTimeline || isSettlement());
        for (int runIndex = 0; runIndex < runCount; runIndex++) {
            List<CompletedSearch> searches = executeRun(runIndex, analysts, reloadColdSeries(series));
            report.printRun(searches);
            checker.checkSearches(searches);
        }
        printTotals(report, checker);
        boolean matchesFreshLoad = true;
        for (SettledSeries settled : settledSeries) {
            matchesFreshLoad &= FreshLoad.compareModels(cluster, settled.getSeries(), SearchClient.TWELVE_ORDERS);
        }
        try (Client administrator = new Client(cluster.connect())) {
            for (Analyst analyst : analysts) {
                analyst.dropUser(administrator);
            }
        }
        return matchesFreshLoad && failureCount == 0 && checker.getViolations().isEmpty() ? 0 : 1;
    }

    /** Lays the series out with an order that no analyst searches. */
    private TrackedSeries prepareSeries(int index) throws SQLException {
        SeriesDefinition definition =
                new SeriesDefinition(isSettlement() ? "bench_settled_" : "bench_series_", index, scale);
        try (Connection connection = cluster.connect()) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            SearchClient client = definition.createClient(connection);
            TrackedSeries series;
            if (isSettlement()) {
                SettledSeries settled =
                        SettledSeries.createTable(definition, client, settlementTraffic.missingShare, seed);
                settledSeries.add(settled);
                series = settled.getSeries();
            } else {
                series = TrackedSeries.prepareTable(definition, client);
            }
            client.runSearch("(9,1,0)");
            System.err.printf("prepared %s, %,d rows, in %s%n", client.table(), series.getRowCount(0), stopwatch);
            return series;
        }
    }

    private List<CompletedSearch> executeRun(int runIndex, List<Analyst> analysts, List<TrackedSeries> series)
            throws SQLException {
        try (ConnectionPool writerConnections = new ConnectionPool(cluster.getEndpoint(), SETUP_CONCURRENCY)) {
            OpenLoopRun run = new OpenLoopRun(writerConnections, writeWaits);
            traffic.scheduleRequests(run, analysts, series, new SplittableRandom(seed + runIndex));
            for (SettledSeries settled : settledSeries) {
                long seriesSeed = Objects.hash(
                        seed + runIndex, settled.getSeries().getDefinition().index());
                settlementTraffic.scheduleWrites(run, settled, traffic.windowSeconds, new SplittableRandom(seriesSeed));
            }
            if (runIndex < startEpochSeconds.length) {
                Blocking.sleep(Duration.between(Instant.now(), Instant.ofEpochSecond(startEpochSeconds[runIndex])));
            }
            System.out.printf(
                    "%nrun %d starts at %d%n", runIndex + 1, Instant.now().getEpochSecond());
            run.executeSchedule();
            run.getFailures().forEach(failure -> System.out.println("failed: " + failure));
            failureCount += run.getFailures().size();
            return run.getSearches();
        }
    }

    private boolean isSettlement() {
        return traffic.scenario == Scenario.SETTLEMENT;
    }

    /** Only a new table is cold, since clustering lasts. The run starts at the commit of its load. */
    private List<TrackedSeries> reloadColdSeries(List<TrackedSeries> series) throws SQLException {
        List<TrackedSeries> reloaded = new ArrayList<>(series);
        if (traffic.scenario == Scenario.COLD_SORT || traffic.scenario == Scenario.COLD_SERIES) {
            try (Connection connection = cluster.connect()) {
                SeriesDefinition definition = series.getFirst().getDefinition();
                SearchClient client = definition.createClient(connection);
                client.dropTable();
                reloaded.set(0, TrackedSeries.prepareTable(definition, client));
            }
        }
        return reloaded;
    }

    private void printTotals(SearchReport report, AnswerChecker checker) {
        checker.getViolations().forEach(System.out::println);
        System.out.printf("%nall %d runs at scale %s%n", runCount, scale);
        report.printTotals();
        writeWaits.printSummary();
        System.out.printf(
                "%nchecked %s%n%d failed requests, %d failed checks%n",
                checker.getCheckCounts(), failureCount, checker.getViolations().size());
    }
}
