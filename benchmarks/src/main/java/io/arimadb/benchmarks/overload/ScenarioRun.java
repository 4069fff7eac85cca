package io.arimadb.benchmarks.overload;

import static io.arimadb.benchmarks.overload.OverloadClients.LIGHT_USER;
import static io.arimadb.benchmarks.overload.OverloadClients.execute;
import static io.arimadb.benchmarks.overload.OverloadClients.measureMillis;
import static io.arimadb.benchmarks.overload.OverloadClients.printTimes;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Range;
import io.arimadb.benchmarks.Tasks;
import io.arimadb.common.Blocking;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.FutureTask;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Runs one scenario's sessions while another user repeats a short search, and collects what went wrong. */
final class ScenarioRun {
    private static final Duration SEARCH_INTERVAL = Duration.ofMillis(100);
    private static final Duration IDLE_DURATION = Duration.ofSeconds(3);
    private static final Duration DISCONNECTION_DELAY = Duration.ofSeconds(2);
    private static final double MAX_SEARCH_MILLIS = 1000;
    /** A session may finish, be refused at a limit, which a failed fit quotes, or time out. */
    private static final Pattern ACCEPTED_OUTCOME = Pattern.compile("(?s)finished|(5[34]|57014).*|22P02.* needs .*");

    private final Scenario scenario;
    private final Scenario.Load load;
    private final OverloadClients clients;
    private final ToLongFunction<Range<Long>> auditNanos;
    private final Queue<Connection> sessions = new ConcurrentLinkedQueue<>();
    private final List<String> failures = new ArrayList<>();
    private volatile boolean isLoaded = true;

    /** @param auditNanos gives the part of a period that the benchmark itself spent on pausing the cluster */
    ScenarioRun(Scenario scenario, OverloadClients clients, ToLongFunction<Range<Long>> auditNanos) {
        this.auditNanos = auditNanos;
        this.scenario = scenario;
        this.load = scenario.getLoad();
        this.clients = clients;
    }

    /** Returns the failures. {@code finalAction} runs untimed, while the sessions are still open. */
    List<String> runScenario(Runnable finalAction) throws SQLException {
        String fitId = runSetup();
        try (Connection light = clients.connectAs(LIGHT_USER)) {
            FutureTask<List<Range<Long>>> searches = new FutureTask<>(() -> repeatSearch(light));
            Thread.ofPlatform().daemon().start(searches);
            runSessions(fitId);
            checkNewSession(
                    "other user's sort",
                    () -> clients.connectAs(LIGHT_USER),
                    "SELECT * FROM (SELECT value FROM overload_long ORDER BY value OFFSET 1e7) s LIMIT 1");
            checkNewSession("administrator", clients::connectAdministrator, "SELECT count(*) FROM arimadb_workers");
            Blocking.sleep(IDLE_DURATION);
            isLoaded = false;
            checkSearchTimes(Blocking.await(searches));
            checkNoQueryRuns();
            finalAction.run();
            return failures;
        } finally {
            isLoaded = false;
            for (Connection session : sessions) {
                session.close();
            }
        }
    }

    private String runSetup() throws SQLException {
        List<String> result = List.of();
        try (Connection heavy = clients.connectHeavyUser(0)) {
            for (String sql : load.setup()) {
                result = execute(heavy, sql);
            }
        }
        return result.isEmpty() ? "" : result.getFirst();
    }

    private void runSessions(String fitId) {
        List<Integer> indexes = IntStream.range(0, load.sessionCount()).boxed().toList();
        List<List<String>> scripts =
                indexes.stream().map(load.statements()::apply).toList();
        Multiset<String> outcomes = ConcurrentHashMultiset.create();
        Stopwatch stopwatch = Stopwatch.createStarted();
        var _ = Tasks.mapConcurrently(
                indexes, indexes.size(), index -> outcomes.add(runSession(index, scripts.get(index), fitId)));
        System.out.println("  heavy sessions, after " + stopwatch + ":");
        outcomes.forEachEntry((outcome, count) -> System.out.printf("    %d x %s%n", count, outcome));
        Predicate<String> isAccepted = switch (scenario) {
            case DISCONNECTIONS -> outcome -> outcome.startsWith("08");
            case MANY_TABLES, MANY_BLOCKS, DELETED_KEYS, CLEANED_DIRECTORY -> "finished"::equals;
            default -> ACCEPTED_OUTCOME.asMatchPredicate();
        };
        if (!outcomes.elementSet().stream().allMatch(isAccepted)) {
            failures.add("a heavy session had an unexpected outcome");
        }
    }

    private String runSession(int sessionIndex, List<String> statements, String fitId) {
        try {
            Connection session = clients.connectHeavyUser(sessionIndex % load.userCount());
            sessions.add(session);
            if (scenario == Scenario.DISCONNECTIONS) {
                // The driver closes its socket at this timeout, and sends no cancel request.
                session.setNetworkTimeout(Runnable::run, (int) DISCONNECTION_DELAY.toMillis());
            }
            for (String sql : statements) {
                execute(session, sql.replace(":fit", fitId));
            }
            return "finished";
        } catch (SQLException e) {
            return describeError(e).replaceAll("(needs|holds|limited to) \\d+", "$1 N");
        }
    }

    private void checkNewSession(String name, Callable<Connection> connector, String sql) {
        try (Connection connection = connector.call()) {
            System.out.printf("  %s: %.0f ms%n", name, measureMillis(connection, sql));
        } catch (Exception e) {
            failures.add(name + ": " + e.getMessage());
        }
    }

    private void checkNoQueryRuns() throws SQLException {
        try (Connection administrator = clients.connectAdministrator()) {
            execute(
                            administrator,
                            "SELECT query FROM pg_stat_activity WHERE state = 'active' AND usename LIKE '%s%%'"
                                    .formatted(OverloadClients.HEAVY_USER_PREFIX))
                    .forEach(query -> failures.add("still running: " + query));
        }
    }

    /** Returns each search's period. Each has a new text, so that it is parsed and planned as an analyst's is. */
    private List<Range<Long>> repeatSearch(Connection connection) throws SQLException {
        List<Range<Long>> periods = new ArrayList<>();
        while (isLoaded) {
            long startNanos = System.nanoTime();
            execute(connection, OverloadClients.SEARCH + " -- " + UUID.randomUUID());
            periods.add(Range.closedOpen(startNanos, System.nanoTime()));
            Blocking.sleep(SEARCH_INTERVAL);
        }
        return periods;
    }

    private void checkSearchTimes(List<Range<Long>> periods) {
        printTimes("other user's searches", Lists.transform(periods, ScenarioRun::toMillis));
        List<Double> netMillis =
                Lists.transform(periods, period -> toMillis(period) - auditNanos.applyAsLong(period) / 1e6);
        printTimes("the same, less forced collections", netMillis);
        double maxMillis = Collections.max(netMillis);
        long slowestStartNanos = periods.get(netMillis.indexOf(maxMillis)).lowerEndpoint();
        System.out.println(
                "  the slowest started at " + Instant.now().minusNanos(System.nanoTime() - slowestStartNanos));
        if (maxMillis > MAX_SEARCH_MILLIS) {
            failures.add("the other user's slowest search took over %.0f ms".formatted(MAX_SEARCH_MILLIS));
        }
    }

    private static double toMillis(Range<Long> period) {
        return (period.upperEndpoint() - period.lowerEndpoint()) / 1e6;
    }

    private static String describeError(SQLException error) {
        return error.getSQLState() + " " + Ascii.truncate(String.valueOf(error.getMessage()), 200, "...");
    }
}
