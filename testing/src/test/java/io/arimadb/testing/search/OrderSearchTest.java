package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.model.FitOptions;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.testing.ProcessCluster;
import io.arimadb.testing.search.SearchSession.Fit;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("process")
class OrderSearchTest {
    private static final String TWELVE_ORDERS = "(0..3,1,0..2)";

    /** The first series is short, so it is one task on a worker, which builds no chunk. */
    @ParameterizedTest
    @CsvSource({
        "20000, 1048576, 1, 0",
        "270000, 1048576, 1, 270000",
        "28000, 4096, 7, 28000",
        "25600, 64, 400, 25600",
        "16000, 8, 2000, 16000",
        "60, 1, 60, 60"
    })
    void searchMatchesTheSequentialFit(int rowCount, int chunkRows, int expectedChunkCount, int expectedBuiltRowCount)
            throws Exception {
        Readings readings = SearchSession.generateReadings(rowCount);
        try (var cluster = SearchSession.startClusterWithoutHedging(3, chunkRows);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(readings, 1);
            assertThat(session.runSearch(TWELVE_ORDERS)).hasSize(12).allSatisfy(fit -> {
                fit.assertMatchesSequentialFit(readings.values(), FitOptions.DEFAULT);
                assertThat(fit.chunkCount()).isEqualTo(expectedChunkCount);
            });
            assertThat(countBuiltRows(cluster)).isEqualTo(expectedBuiltRowCount);
            Fit second =
                    session.runSearch("(1,1,1)", "initial_values => 'zero'").getFirst();
            second.assertMatchesSequentialFit(
                    readings.values(), FitOptions.DEFAULT.withInitialValues(FitOptions.InitialValues.ZERO));
            assertThat(second.bytesRedistributed()).isZero();
            assertThat(countBuiltRows(cluster)).isEqualTo(expectedBuiltRowCount);
        }
    }

    @Test
    void largeOrderOnAShortSeriesRunsOnChunks() throws Exception {
        Readings readings = SearchSession.generateReadings(5000);
        try (var cluster = ProcessCluster.start(1, 1);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(readings, 1);

            session.runSearch("(33,1,0)").getFirst().assertMatchesSequentialFit(readings.values(), FitOptions.DEFAULT);

            assertThat(countBuiltRows(cluster)).isEqualTo(5000);
        }
    }

    @Test
    void writesRebuildOnlyTheChunksThatTheyChange() throws Exception {
        Readings readings = SearchSession.generateReadings(100_000);
        try (var cluster = SearchSession.startClusterWithoutHedging(3, ProcessCluster.CHUNK_ROWS);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(readings, 1);

            session.runSearch("(2,1,2)");
            // A preload after the write would build its chunks, and the metric omits those of a canceled call.
            await().atMost(Duration.ofMinutes(2))
                    .until(() -> SearchSession.fetchMetric(cluster, "arimadb_preloads_total") > 0);
            // The corrected row ends a chunk, so the next chunk's history changes too.
            double[] values = Arrays.copyOf(readings.values(), 100_001);
            values[51_199] += 20;
            values[100_000] = values[99_999];
            session.execute("BEGIN; DELETE FROM %s WHERE ts = 51199; INSERT INTO %s VALUES (51199, " + values[51_199]
                    + "), (100000, " + values[100_000] + "), (100001, NULL); COMMIT");

            Fit fit = session.runSearch("(2,1,2)").getFirst();

            fit.assertMatchesSequentialFit(values, FitOptions.DEFAULT);
            assertThat(countBuiltRows(cluster) - readings.count()).isBetween(1.0, 2.0 * ProcessCluster.CHUNK_ROWS);

            // A second correction starts from the chunks and summaries that the first left.
            values[25_599] -= 20;
            session.execute("BEGIN; DELETE FROM %s WHERE ts = 25599; INSERT INTO %s VALUES (25599, " + values[25_599]
                    + "); COMMIT");
            session.runSearch("(2,1,2)").getFirst().assertMatchesSequentialFit(values, FitOptions.DEFAULT);
        }
    }

    @ParameterizedTest
    @CsvSource({"MEAN, INTERPOLATE, 4", "MIN, IGNORE, 64", "MAX, INTERPOLATE, 100000"})
    void rowOptionsApplyAcrossChunkBoundaries(OnDuplicate onDuplicate, OnGap onGap, int chunkRows) throws Exception {
        Readings readings = SearchSession.generateReadings(3000);
        var random = new Random(2);
        readings.keys()[0] = -5000;
        for (int i = 1; i < readings.count(); i++) {
            readings.keys()[i] = readings.keys()[i - 1] + 10L * (random.nextInt(10) == 0 ? random.nextInt(8) : 1);
        }
        PreparedSeries expected =
                PreparedSeries.create(readings, new RowOptions(-3333, 25_555, onDuplicate, onGap), Long::toString);
        try (var cluster = ProcessCluster.start(1, 2, chunkRows);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(readings, 1);
            List<Fit> fits = session.runSearch(
                    "(1,1,1); (1,1,1)(0,0,1)[12]",
                    "time_from => -3333, time_to => 25555",
                    "on_duplicate => '%s', on_gap => '%s'"
                            .formatted(onDuplicate, onGap)
                            .toLowerCase(Locale.ROOT));
            assertThat(fits).hasSize(2).allSatisfy(fit -> {
                fit.assertMatchesSequentialFit(
                        expected.values(),
                        SearchSession.findChunks(readings).countRows(expected.keys()),
                        FitOptions.DEFAULT);
                assertThat(fit.gapCount()).isEqualTo(expected.gapCount()).isPositive();
            });
        }
    }

    @Test
    void invalidSeriesAndArgumentsAreNamed() throws Exception {
        try (var session = openSession("search_invalid")) {
            session.loadShuffled(SearchSession.generateReadings(40), 1);
            List<Fit> fits = session.runSearch("(1,1,0); (30,1,30)");
            assertThat(fits.getFirst().error()).isNull();
            assertThat(fits.getLast().error()).contains("40").containsIgnoringCase("rows");
            assertThatThrownBy(() -> session.runSearch("(1,1")).hasMessageContaining("(1,1");
            assertThatThrownBy(() -> session.execute("SELECT * FROM arima_fit('%s', 'valeu', '(1,1,1)')"))
                    .hasMessageContaining("valeu");
            session.execute("INSERT INTO %s VALUES (31, 1), (17, 1)");
            assertThat(getError(session)).contains("duplicate time 17 (2 duplicated");
            session.execute("DELETE FROM %s WHERE ts >= 17; INSERT INTO %s VALUES (17, 'NaN')");
            assertThat(getError(session)).contains("NaN", "at time 17");
            session.execute("TRUNCATE %s");
            assertThat(getError(session)).containsIgnoringCase("rows");
            session.execute("INSERT INTO %s SELECT i, 5 FROM generate_series(1, 40) AS t(i)");
            assertThat(getError(session)).contains("constant");
        }
    }

    private static String getError(SearchSession session) throws SQLException {
        return session.runSearch("(1,0,1)").getFirst().error();
    }

    private static SearchSession openSession(String table) throws SQLException {
        return new SearchSession(ProcessCluster.getShared().connect(), table);
    }

    private static double countBuiltRows(ProcessCluster cluster) {
        return SearchSession.fetchMetric(cluster, "arimadb_chunk_built_rows_total");
    }
}
