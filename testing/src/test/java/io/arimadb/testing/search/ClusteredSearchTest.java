package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Joiner;
import com.google.common.collect.Lists;
import io.arimadb.model.FitOptions;
import io.arimadb.model.readings.Readings;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.search.SearchSession.Fit;
import java.io.StringReader;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;

@Tag("process")
class ClusteredSearchTest {
    private static final int ROW_COUNT = 50_000;

    /** With seven workers and three replicas, most workers do not hold the loaded block. */
    @Test
    void seriesIsSortedOnceForAllSearchesColumnsAndRestarts() throws Exception {
        Readings readings = SearchSession.generateReadings(ROW_COUNT);
        try (var cluster = SearchSession.startClusterWithoutHedging(7, ProcessCluster.CHUNK_ROWS);
                var executor = Executors.newVirtualThreadPerTaskExecutor()) {
            try (var connection = cluster.connect();
                    var statement = connection.createStatement()) {
                statement.execute(
                        "CREATE TABLE readings (ts bigint, note text, value double precision, twice double precision)");
                String text = IntStream.range(0, ROW_COUNT)
                        .mapToObj(i ->
                                "%d\trow %d\t%s\t%s\n".formatted(i, i, readings.values()[i], 2 * readings.values()[i]))
                        .collect(Collectors.joining());
                connection
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY readings FROM STDIN", new StringReader(text));
            }
            List<Fit> fits =
                    executor
                            .invokeAll(Collections.nCopies(40, (Callable<Fit>) () -> runSearch(cluster, "value")))
                            .stream()
                            .map(Future::resultNow)
                            .toList();

            assertThat(fits).allSatisfy(fit -> fit.assertMatchesSequentialFit(readings.values(), FitOptions.DEFAULT));
            assertThat(SearchSession.fetchMetric(cluster, "arimadb_chunk_built_rows_total"))
                    .isEqualTo(ROW_COUNT);
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> countBlocks(cluster) == Math.ceilDiv(ROW_COUNT, ProcessCluster.CHUNK_ROWS));
            assertThat(SearchSession.fetchMetric(cluster, "arimadb_clustering_rows_total"))
                    .isEqualTo(ROW_COUNT);

            cluster.getWorkers().forEach(ProcessNode::kill);
            cluster.getCoordinators().forEach(ProcessNode::kill);
            cluster.startStoppedNodes();

            Fit restarted = runSearch(cluster, "value");
            restarted.assertMatchesSequentialFit(readings.values(), FitOptions.DEFAULT);
            assertThat(restarted.bytesRedistributed()).isZero();
            Fit secondColumn = runSearch(cluster, "twice");
            secondColumn.assertMatchesSequentialFit(
                    Arrays.stream(readings.values()).map(value -> 2 * value).toArray(), FitOptions.DEFAULT);
            assertThat(secondColumn.bytesRedistributed()).isZero();
            assertThat(SearchSession.fetchMetric(cluster, "arimadb_clustering_rows_total"))
                    .isZero();
        }
    }

    @Test
    void eachCorrectionCrossesTheNetworkOnce() throws Exception {
        Readings readings = SearchSession.generateReadings(ROW_COUNT);
        double[] values = readings.values().clone();
        try (var cluster = SearchSession.startClusterWithoutHedging(6, 4096);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(readings, 1);
            await().atMost(Duration.ofMinutes(2)).until(() -> countBlocks(cluster) == Math.ceilDiv(ROW_COUNT, 4096));
            List<Long> byteCounts = new ArrayList<>();
            for (int round = 0; round < 6; round++) {
                // Each transaction replaces half of the rows that the one before wrote.
                int firstKey = 100 + 10 * round;
                List<Integer> starts = IntStream.iterate(firstKey, key -> key < ROW_COUNT, key -> key + 4096)
                        .boxed()
                        .toList();
                List<Integer> keys = starts.stream()
                        .flatMap(start -> IntStream.range(start, start + 20).boxed())
                        .toList();
                keys.forEach(key -> values[key] += 0.37);
                session.execute("BEGIN; DELETE FROM %s WHERE "
                        + String.join(
                                " OR ",
                                Lists.transform(starts, start -> "ts BETWEEN " + start + " AND " + (start + 19)))
                        + "; INSERT INTO %s VALUES "
                        + String.join(", ", Lists.transform(keys, key -> "(" + key + ", " + values[key] + ")"))
                        + "; COMMIT");
                Fit fit = session.runSearch("(1,1,1)").getFirst();
                fit.assertMatchesSequentialFit(values, FitOptions.DEFAULT);
                byteCounts.add(fit.bytesRedistributed());
            }
            assertThat(byteCounts.stream().mapToLong(Long::longValue).sum()).isBetween(1L, 6 * 260 * 12L);
        }
    }

    @Test
    void searchedSeriesIsRebuiltBeforeTheNextSearchAfterScatteredWritesAndAfterARestart() throws Exception {
        Readings readings = SearchSession.generateReadings(ROW_COUNT);
        double[] values = readings.values().clone();
        try (var cluster = SearchSession.startClusterWithoutHedging(3, 1024)) {
            try (var session = new SearchSession(cluster.connect(), "readings")) {
                session.loadShuffled(readings, 1);
                await().atMost(Duration.ofMinutes(2))
                        .until(() -> countBlocks(cluster) == Math.ceilDiv(ROW_COUNT, 1024));
                session.runSearch("(1,1,1)");
                assertSearchIsPreloaded(cluster, values, 1, ROW_COUNT);
                List<Integer> keys = IntStream.iterate(7, key -> key < ROW_COUNT, key -> key + 1024)
                        .boxed()
                        .toList();
                keys.forEach(key -> values[key] += 0.37);
                session.execute("BEGIN; DELETE FROM %s WHERE ts IN ("
                        + Joiner.on(", ").join(keys) + "); INSERT INTO %s VALUES "
                        + String.join(", ", Lists.transform(keys, key -> "(" + key + ", " + values[key] + ")"))
                        + "; COMMIT");
            }
            assertSearchIsPreloaded(cluster, values, 2, 2 * ROW_COUNT);

            cluster.getWorkers().forEach(ProcessNode::kill);
            cluster.getCoordinators().forEach(ProcessNode::kill);
            cluster.startStoppedNodes();
            assertSearchIsPreloaded(cluster, values, 1, ROW_COUNT);
        }
    }

    private static void assertSearchIsPreloaded(
            ProcessCluster cluster, double[] values, int preloadCount, long builtRowCount) throws SQLException {
        await().atMost(Duration.ofMinutes(2))
                .until(() -> SearchSession.fetchMetric(cluster, "arimadb_preloads_total") == preloadCount);
        assertThat(SearchSession.fetchMetric(cluster, "arimadb_chunk_built_rows_total"))
                .isEqualTo(builtRowCount);
        runSearch(cluster, "value").assertMatchesSequentialFit(values, FitOptions.DEFAULT);
        assertThat(SearchSession.fetchMetric(cluster, "arimadb_chunk_built_rows_total"))
                .isEqualTo(builtRowCount);
    }

    private static Fit runSearch(ProcessCluster cluster, String column) throws SQLException {
        try (var session = new SearchSession(cluster.connect(), "readings")) {
            return session.runColumnSearch(column, "(1,1,1)").getFirst();
        }
    }

    private static long countBlocks(ProcessCluster cluster) throws SQLException {
        try (var connection = cluster.connect();
                var statement = connection.createStatement()) {
            ResultSet rows = statement.executeQuery("SELECT block_count FROM arimadb_replication");
            rows.next();
            return rows.getLong(1);
        }
    }
}
