package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.cli.cluster.ClusterOptions;
import io.arimadb.cli.cluster.NodeSpec;
import io.arimadb.cli.cluster.Role;
import io.arimadb.common.TaskGroup;
import io.arimadb.model.readings.Readings;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.ProcessNode;
import io.arimadb.testing.TestLaunchSettings;
import io.arimadb.testing.search.SearchSession.Fit;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One worker and a coordinator with heaps of 256 MiB run searches whose states, chunk by chunk, would not fit. */
@Tag("process")
class FitMemoryTest {
    @Test
    void concurrentDoubleSeasonalSearchesFinish() throws SQLException {
        List<List<Fit>> searches = runSearches(32, Collections.nCopies(3, "(1,0,0..1)(0,0,1)[48](0,1,1)[336]"));

        assertThat(searches.getFirst()).hasSize(2).allMatch(fit -> fit.error() == null);
        for (List<Fit> fits : searches) {
            assertThat(fits.stream().map(Fit::estimates))
                    .containsExactlyElementsOf(
                            searches.getFirst().stream().map(Fit::estimates).toList());
        }
    }

    @Test
    void chunksShorterThanTheStateFinish() throws SQLException {
        Fit fit = runSearches(8, List.of("(1,0,1)(0,1,1)[336]")).getFirst().getFirst();

        assertThat(fit.error()).isNull();
        assertThat(fit.chunkCount()).isEqualTo(12_500);
    }

    @Test
    void layoutBeyondTheBudgetIsRefused() throws SQLException {
        assertThat(runSearches(1, List.of("(1,0,1)")).getFirst().getFirst().error())
                .contains("needs 293 MiB", "memory budget of 12");
    }

    @Test
    void drawsAtManyChunkBoundariesFinish() throws SQLException {
        List<String> statements = List.of(
                "SELECT * FROM arima_generate('%s', 2000000, ar => ARRAY[0.5])",
                "DELETE FROM %s WHERE ts IN (1000, 1000000)");
        Fit fit = runSearches(80_000, statements, List.of("(1,0,0)(1,0,0)[48](1,0,0)[336]"), "on_gap => 'draw'")
                .getFirst()
                .getFirst();
        assertThat(fit.error()).isNull();
        assertThat(fit.chunkCount()).isGreaterThan(16);
    }

    @Test
    void filtersAfterARecentOutageFinish() throws SQLException {
        List<String> statements = List.of(
                "SELECT * FROM arima_generate('%s', 20160, ar => ARRAY[0.5], shape => 'load')",
                "DELETE FROM %s WHERE ts >= 18384 AND ts < 20112");

        List<Fit> fits = runSearches(80_000, statements, List.of("(0..7,0,0)(0..1,1,0)[2016]"), "on_gap => 'draw'")
                .getFirst();

        assertThat(fits).hasSize(16).allMatch(fit -> fit.error() == null);
    }

    /** The worker draws an outage within one chunk, and the coordinator one near a chunk boundary. */
    @ParameterizedTest
    @ValueSource(ints = {1 << 20, 80_000})
    void outageWhoseDrawsExceedTheHeapIsRefused(int chunkRows) throws SQLException {
        List<String> statements = List.of(
                "SELECT * FROM arima_generate('%s', 130000, ar => ARRAY[0.5])",
                "DELETE FROM %s WHERE ts >= 70000 AND ts < 94576");

        Fit fit = runSearches(chunkRows, statements, List.of("(1,0,0)(0,1,0)[4096]"), "on_gap => 'draw'")
                .getFirst()
                .getFirst();

        assertThat(fit.error()).contains("missing readings together needs", "MiB", "on_gap");
    }

    @Test
    void outageWhoseLikelihoodExceedsTheHeapIsRefused() throws SQLException {
        List<String> statements = List.of(
                "SELECT * FROM arima_generate('%s', 130000, ar => ARRAY[0.5])",
                "DELETE FROM %s WHERE ts >= 70000 AND ts < 94576");

        Fit fit = runSearches(80_000, statements, List.of("(1,0,0)(0,1,0)[4096]"))
                .getFirst()
                .getFirst();

        assertThat(fit.error()).contains("MiB", "heap", "on_gap => 'draw'");
    }

    @Test
    void duplicatesInEveryFullChunkAreResolved() throws SQLException {
        try (ProcessCluster cluster = startCluster(1 << 20, "-Xmx512m", "-XX:ActiveProcessorCount=16");
                SearchSession session = openSession(cluster)) {
            session.execute("SELECT * FROM arima_generate('%s', 20000000, ar => ARRAY[0.5])");
            session.execute("INSERT INTO %s SELECT 500000 * g, 1 FROM generate_series(1, 39) g");

            Fit fit = session.runSearch("(1,0,0)", "on_duplicate => 'mean'").getFirst();

            assertThat(fit.error()).isNull();
            assertThat(fit.rowCount()).isEqualTo(20_000_000);
        }
    }

    /** One chunk has 3.2 million missing readings among its million rows. */
    @Test
    void chunkOfWhichMostReadingsAreMissingIsFilled() throws SQLException {
        try (ProcessCluster cluster = startCluster(1 << 20, "-Xmx110m", "-XX:ActiveProcessorCount=2");
                SearchSession session = openSession(cluster)) {
            session.execute("SET statement_timeout = '3min'");
            session.execute("CREATE TABLE %s (ts bigint, value double precision)");
            session.execute(
                    "INSERT INTO %s SELECT i / 10 * 42 + i % 10, sin(i) + sin(i * i) FROM generate_series(0::bigint, 989999) AS s(i)");

            Fit fit = session.runSearch("(1,0,0)").getFirst();

            assertThat(fit.error()).isNull();
            assertThat(fit.rowCount()).isEqualTo(990_000);
            assertThat(cluster.getWorkers()).allMatch(ProcessNode::isRunning);
        }
    }

    @Test
    void workerWithManyCoresBuildsAndFillsFullChunks() throws SQLException {
        try (ProcessCluster cluster = startCluster(1 << 20, "-Xmx384m", "-XX:ActiveProcessorCount=32");
                SearchSession session = openSession(cluster)) {
            session.execute("SET statement_timeout = '3min'");
            session.execute("SELECT * FROM arima_generate('%s', 32000000, ar => ARRAY[0.5])");
            Fit complete = session.runSearch("(1,0,0)").getFirst();
            session.execute(IntStream.range(1, 32)
                    .mapToObj(index -> Integer.toString(1_000_000 * index))
                    .collect(Collectors.joining(", ", "DELETE FROM %s WHERE ts IN (", ")")));
            Fit gapped = session.runSearch("(1,0,0)", "on_gap => 'interpolate'").getFirst();

            assertThat(List.of(complete, gapped)).allMatch(fit -> fit.error() == null);
            assertThat(complete.rowCount()).isEqualTo(32_000_000);
            assertThat(cluster.getWorkers()).allMatch(ProcessNode::isRunning);
        }
    }

    /** The worker has nearly the smallest heap that accepts such chunks. */
    @Test
    void fullChunksOfShuffledIrregularTimesAreBuilt() throws Exception {
        Fit fit = fitShuffledIrregularTimes("-Xmx104m", 6 << 20, 4096);

        assertThat(fit.error()).isNull();
        assertThat(fit.rowCount()).isEqualTo(6 << 20);
    }

    @Test
    void chunkThatLeavesTooLittleOfASmallHeapIsRefused() throws Exception {
        assertThat(fitShuffledIrregularTimes("-Xmx64m", 2 << 20, 6200).error())
                .contains("needs 48 MiB", "limit of 40 MiB");
    }

    /** A chunk spans 2^32 keys. */
    private static Fit fitShuffledIrregularTimes(String workerHeapOption, int rowCount, long meanKeyStep)
            throws Exception {
        TestLaunchSettings settings = new TestLaunchSettings() {
            @Override
            public List<String> getJavaOptions(NodeSpec node) {
                return node.role() == Role.WORKER
                        ? List.of(workerHeapOption, "-XX:ActiveProcessorCount=2", "-XX:+UseG1GC")
                        : List.of();
            }
        };
        Readings readings = SearchSession.generateReadings(rowCount);
        Random random = new Random(1);
        Arrays.setAll(readings.keys(), row -> meanKeyStep * row + random.nextInt(4000));
        try (ProcessCluster cluster = ProcessCluster.start(new ClusterOptions(0, 1, 1, 2, null, 1 << 20), settings);
                SearchSession session = openSession(cluster)) {
            session.execute("SET statement_timeout = '3min'");
            session.loadShuffled(readings, 1);
            return session.runSearch("(1,0,0)", "on_gap => 'consecutive'").getFirst();
        }
    }

    private static ProcessCluster startCluster(int chunkRows, String... javaOptions) {
        TestLaunchSettings settings = new TestLaunchSettings() {
            @Override
            public List<String> getJavaOptions(NodeSpec node) {
                return List.of(javaOptions);
            }
        };
        return ProcessCluster.start(new ClusterOptions(0, 1, 1, 2, null, chunkRows), settings);
    }

    private static List<List<Fit>> runSearches(int chunkRows, List<String> orderLists) throws SQLException {
        return runSearches(
                chunkRows,
                List.of("SELECT * FROM arima_generate('%s', 100000, ar => ARRAY[0.5], shuffle => true)"),
                orderLists);
    }

    /** Runs the statements on a new cluster and then the searches, concurrently. Its processes must survive them. */
    private static List<List<Fit>> runSearches(
            int chunkRows, List<String> statements, List<String> orderLists, String... options) throws SQLException {
        try (ProcessCluster cluster = startCluster(chunkRows, "-Xmx256m");
                SearchSession session = openSession(cluster)) {
            for (String statement : statements) {
                session.execute(statement);
            }
            List<List<Fit>> searches =
                    TaskGroup.mapConcurrently(orderLists, orders -> runSearch(cluster, orders, options));
            assertThat(cluster.getCoordinators()).allMatch(ProcessNode::isRunning);
            assertThat(cluster.getWorkers()).allMatch(ProcessNode::isRunning);
            return searches;
        }
    }

    private static List<Fit> runSearch(ProcessCluster cluster, String orders, String... options) {
        try (SearchSession session = openSession(cluster)) {
            return session.runSearch(orders, options);
        } catch (SQLException e) {
            throw new AssertionError(e);
        }
    }

    private static SearchSession openSession(ProcessCluster cluster) throws SQLException {
        return new SearchSession(cluster.connect(), "readings");
    }
}
