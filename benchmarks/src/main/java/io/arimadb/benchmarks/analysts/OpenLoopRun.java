package io.arimadb.benchmarks.analysts;

import io.arimadb.benchmarks.Measurements;
import io.arimadb.benchmarks.Tasks.CheckedFunction;
import io.arimadb.benchmarks.search.SearchClient;
import io.arimadb.benchmarks.search.SearchClient.SearchResult;
import io.arimadb.common.Blocking;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.postgresql.util.PSQLState;

/**
 * A schedule of requests, each sent at its time whether or not earlier ones have finished. Waits count from the
 * scheduled time, so that a slow server cannot reduce its own load.
 */
final class OpenLoopRun {
    /** Statements on one table. */
    interface Request {
        void execute(SearchClient client) throws SQLException;
    }

    private final List<Runnable> tasks = new ArrayList<>();
    private final Queue<CompletedSearch> searches = new ConcurrentLinkedQueue<>();
    private final Queue<String> failures = new ConcurrentLinkedQueue<>();
    private final ConnectionPool writerConnections;
    private final Measurements writeWaits;
    private long startNanos;

    OpenLoopRun(ConnectionPool writerConnections, Measurements writeWaits) {
        this.writerConnections = writerConnections;
        this.writeWaits = writeWaits;
    }

    void scheduleSearch(double seconds, Analyst analyst, TrackedSeries series, String orders) {
        scheduleRequest(
                seconds,
                "search " + orders,
                /* isRepeatable= */ true,
                analyst.connections(),
                series,
                client -> {
                    int minWriteCount = series.getAcknowledgedWriteCount();
                    SearchResult result = client.runSearch(orders);
                    searches.add(new CompletedSearch(
                            series,
                            seconds,
                            getElapsedSeconds(),
                            minWriteCount,
                            series.getStartedWriteCount(),
                            result));
                });
    }

    void scheduleWrite(double seconds, String name, TrackedSeries series, Request write) {
        scheduleRequest(
                seconds,
                name,
                /* isRepeatable= */ false,
                writerConnections,
                series,
                client -> {
                    write.execute(client);
                    writeWaits.addTiming(name, getElapsedSeconds() - seconds);
                });
    }

    /** Starts the schedule, and returns when every request has finished or failed. */
    void executeSchedule() {
        startNanos = System.nanoTime();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            tasks.forEach(executor::execute);
        }
    }

    List<CompletedSearch> getSearches() {
        return List.copyOf(searches);
    }

    List<String> getFailures() {
        return List.copyOf(failures);
    }

    /** A repeatable request is sent again if its connection is lost, and its wait includes both attempts. */
    private void scheduleRequest(
            double seconds,
            String name,
            boolean isRepeatable,
            ConnectionPool connections,
            TrackedSeries series,
            Request request) {
        String table = series.getDefinition().getTableName();
        tasks.add(() -> {
            Blocking.sleep(Duration.ofNanos((long) ((seconds - getElapsedSeconds()) * 1e9)));
            CheckedFunction<Connection, Boolean> call = connection -> {
                request.execute(series.getDefinition().createClient(connection));
                return true;
            };
            try {
                try {
                    connections.callWithConnection(call);
                } catch (SQLException e) {
                    if (!isRepeatable || !PSQLState.isConnectionError(e.getSQLState())) {
                        throw e;
                    }
                    connections.callWithConnection(call);
                }
            } catch (Exception e) {
                failures.add("%s on %s, scheduled at %.1f s: %s".formatted(name, table, seconds, e));
            }
        });
    }

    private double getElapsedSeconds() {
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
