package io.arimadb.benchmarks.overload;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.math.Quantiles;
import io.arimadb.benchmarks.BenchmarkCluster;
import io.arimadb.benchmarks.Tasks;
import io.arimadb.cli.client.Endpoint;
import io.arimadb.common.Blocking;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Overloads a coordinator as one user, while another user searches a short series. A failure of that user fails the run. */
@Command(name = "overload", description = "Times one user's searches while another exceeds the coordinator's limits.")
public final class OverloadBenchmark implements Callable<Integer> {
    private static final String HEAVY_USER = "overload_heavy";
    private static final String LIGHT_USER = "overload_light";
    private static final String SEARCH = "SELECT * FROM arima_fit('overload_short', 'value', '(0..3,0,0..2)')";
    private static final String POLL = "SELECT fit_id, phase FROM arima_fits WHERE status = 'running'";
    private static final int FITS_PER_SEARCH = 12;
    private static final int POLLER_COUNT = 40;
    private static final Duration SEARCH_INTERVAL = Duration.ofMillis(100);

    @Mixin
    private BenchmarkCluster cluster = new BenchmarkCluster();

    @Option(names = "--scenarios", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    private List<Scenario> scenarios = List.of(Scenario.values());

    @Option(names = "--rows", description = "Row count of the long table, such as 2e7.")
    private double rowCount = 2e7;

    @Option(names = "--stored-fits", description = "Fits to store before polling is timed; 0 skips polling.")
    private int storedFitCount = 400_000;

    private final String password = UUID.randomUUID().toString();

    @Override
    public Integer call() throws Exception {
        try (Connection administrator = cluster.connect()) {
            createTables(administrator);
        }
        boolean hasPassed = true;
        for (Scenario scenario : scenarios) {
            hasPassed &= runScenario(scenario);
        }
        if (storedFitCount > 0) {
            measurePolling();
        }
        return hasPassed ? 0 : 1;
    }

    private void createTables(Connection administrator) throws SQLException {
        execute(administrator, "DROP TABLE IF EXISTS overload_long, overload_short, overload_tiny, overload_sink");
        for (String user : List.of(HEAVY_USER, LIGHT_USER)) {
            execute(administrator, "DROP USER IF EXISTS " + user);
            execute(administrator, "CREATE USER %s PASSWORD '%s'".formatted(user, password));
        }
        execute(administrator, "SELECT arima_generate('overload_long', %d, shuffle => true)".formatted((long)
                        rowCount));
        execute(administrator, "SELECT arima_generate('overload_short', 20000, ar => ARRAY[0.5], ma => ARRAY[0.4])");
        execute(administrator, "SELECT arima_generate('overload_tiny', 100)");
        try (Connection heavy = connectAs(HEAVY_USER)) {
            execute(heavy, "CREATE TABLE overload_sink (ts bigint, value float8)");
            for (int warmUpCount = 0; warmUpCount < 20; warmUpCount++) {
                execute(heavy, SEARCH);
            }
        }
    }

    private boolean runScenario(Scenario scenario) throws Exception {
        System.out.println(scenario);
        List<String> statements = scenario.createStatements();
        Queue<Connection> sessions = new ConcurrentLinkedQueue<>();
        Multiset<String> outcomes = ConcurrentHashMultiset.create();
        AtomicBoolean isLoaded = new AtomicBoolean(true);
        try (Connection light = connectAs(LIGHT_USER)) {
            FutureTask<List<Double>> searches = new FutureTask<>(() -> repeatSearch(light, isLoaded));
            Thread.ofPlatform().daemon().start(searches);
            Stopwatch stopwatch = Stopwatch.createStarted();
            var _ = Tasks.mapConcurrently(
                    Collections.nCopies(scenario.getSessionCount(), statements),
                    scenario.getSessionCount(),
                    session -> outcomes.add(runSession(session, sessions)));
            System.out.println("  heavy user, after " + stopwatch + ":");
            outcomes.forEachEntry((outcome, count) -> System.out.printf("    %d x %s%n", count, outcome));
            boolean hasPassed = checkNewSession(
                    "other user's sort",
                    () -> connectAs(LIGHT_USER),
                    "SELECT * FROM (SELECT value FROM overload_long ORDER BY value OFFSET 1e7) s LIMIT 1");
            hasPassed &= checkNewSession("administrator", cluster::connect, "SELECT count(*) FROM arimadb_workers");
            Blocking.sleep(Duration.ofSeconds(3));
            isLoaded.set(false);
            printTimes("other user's searches", searches.get());
            return hasPassed;
        } finally {
            for (Connection session : sessions) {
                session.close();
            }
        }
    }

    private String runSession(List<String> statements, Queue<Connection> sessions) {
        try {
            Connection session = connectAs(HEAVY_USER);
            sessions.add(session);
            for (String sql : statements) {
                execute(session, sql);
            }
            return "finished";
        } catch (SQLException e) {
            return describeError(e).replaceAll("(needs|holds|limited to) \\d+", "$1 N");
        }
    }

    private static boolean checkNewSession(String name, Callable<Connection> connector, String sql) throws Exception {
        try (Connection connection = connector.call()) {
            System.out.printf("  %s: %.0f ms%n", name, measureMillis(connection, sql));
            return true;
        } catch (SQLException e) {
            System.out.printf("  %s FAILED: %s%n", name, describeError(e));
            return false;
        }
    }

    /** Each search has a new text, so that it is parsed and planned as an analyst's is. */
    private static List<Double> repeatSearch(Connection connection, AtomicBoolean isLoaded) throws SQLException {
        List<Double> millis = new ArrayList<>();
        while (isLoaded.get()) {
            millis.add(measureMillis(connection, SEARCH + " -- " + UUID.randomUUID()));
            Blocking.sleep(SEARCH_INTERVAL);
        }
        return millis;
    }

    private void measurePolling() throws Exception {
        String search = "SELECT search_id FROM arima_fit('overload_tiny', 'value', '(0..3,0,0..2)')";
        var _ = measureConcurrently(8, Math.ceilDiv(storedFitCount, 8 * FITS_PER_SEARCH), search);
        System.out.println("POLLING with " + storedFitCount + " more fits stored");
        printTimes("alone", measureConcurrently(1, 20, POLL));
        printTimes(POLLER_COUNT + " at once", measureConcurrently(POLLER_COUNT, 5, POLL));
    }

    private List<Double> measureConcurrently(int sessionCount, int repeatCount, String sql) {
        List<Connection> sessions =
                Tasks.mapConcurrently(Collections.nCopies(sessionCount, LIGHT_USER), sessionCount, this::connectAs);
        return Tasks.mapConcurrently(sessions, sessionCount, session -> {
                    try (session) {
                        List<Double> millis = new ArrayList<>();
                        while (millis.size() < repeatCount) {
                            millis.add(measureMillis(session, sql));
                        }
                        return millis;
                    }
                })
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    private Connection connectAs(String user) throws SQLException {
        Endpoint endpoint = cluster.getEndpoint();
        Map<String, String> properties = new HashMap<>(endpoint.properties());
        properties.putAll(
                Map.of("user", user, "password", password, "connectTimeout", "120", "sslResponseTimeout", "120000"));
        return new Endpoint(endpoint.addresses(), properties).connect();
    }

    private static double measureMillis(Connection connection, String sql) throws SQLException {
        long startNanos = System.nanoTime();
        execute(connection, sql);
        return (System.nanoTime() - startNanos) / 1e6;
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static void printTimes(String name, List<Double> millis) {
        System.out.printf(
                "  %s: median %.0f ms, maximum %.0f ms, of %d%n",
                name, Quantiles.median().compute(millis), Collections.max(millis), millis.size());
    }

    private static String describeError(SQLException error) {
        return error.getSQLState() + " " + Ascii.truncate(String.valueOf(error.getMessage()), 200, "...");
    }
}
