package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.estimator.SequentialSeries;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.plan.PreparedSeries;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.Readings;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.testing.ProcessCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.IntPredicate;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Chunks draw the values of the whole series. Any other draw changes the likelihood by far more than the tolerance. */
@Tag("process")
class DrawnReadingsTest {
    private static final int ROW_COUNT = 90_000;

    @ParameterizedTest
    @ValueSource(ints = {256, 20_000})
    void fitsMatchTheSequentialFitAfterWritesToNeighboringChunks(int chunkRows) throws Exception {
        Readings readings = generateReadings();
        try (var cluster = ProcessCluster.start(1, 2, chunkRows);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(readings, 1);
            assertSequentialFits(session, readings);

            // The first reading of a chunk, which the previous chunk's draws read, and one that moves every earlier
            // row.
            for (long key : new long[] {16_384, 70_000}) {
                int index = Arrays.binarySearch(readings.keys(), key);
                readings.values()[index] += 40;
                session.execute("DELETE FROM %s WHERE ts = " + key);
                session.execute("INSERT INTO %s VALUES (" + key + ", " + readings.values()[index] + ")");
                assertSequentialFits(session, readings);
            }
        }
    }

    /** The sections have 2^17 keys. Gaps span, start at and end at their boundaries, and a break spans another. */
    @ParameterizedTest
    @ValueSource(ints = {20_000, 1 << 17})
    void fitsMatchTheSequentialFitAcrossSections(int chunkRows) throws Exception {
        int sectionWidth = 1 << 17;
        KeyRangeSet gaps = KeyRangeSet.of(
                new KeyRange(sectionWidth - 20, sectionWidth + 30),
                new KeyRange(2 * sectionWidth, 2 * sectionWidth + 3),
                new KeyRange(3 * sectionWidth - 2, 3 * sectionWidth - 1),
                new KeyRange(4 * sectionWidth - 900, 4 * sectionWidth + 900));
        Random random = new Random(6);
        Readings readings = selectReadings(550_000, row -> random.nextInt(200) > 0 && !gaps.contains(row));
        try (var cluster = ProcessCluster.start(1, 2, chunkRows);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(readings, 1);
            assertSequentialFits(session, readings);
        }
    }

    /** The gaps are shorter than eight seasons. One lies within a chunk, and one spans a boundary. */
    @Test
    void seasonalFitMatchesTheSequentialFitAcrossJumpsInLongGaps() throws Exception {
        Readings readings = selectReadings(30_000, row -> row / 1200 != 4 && row / 1500 != 10);
        Arrays.setAll(
                readings.values(),
                i -> readings.values()[i]
                        + 1e6 * (readings.keys()[i] < 5000 ? 0 : readings.keys()[i] < 16_000 ? 1 : 3));
        try (var cluster = ProcessCluster.start(1, 2, 8192);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(readings, 1);
            assertSequentialFits(session, readings, "(1,0,0)(0,1,0)[336]");
        }
    }

    /** On each side of a long gap, 15 readings lead to a shorter one. A chunk ends among the later 15. */
    @Test
    void fitsMatchTheSequentialFitAcrossStrayReadings() throws Exception {
        KeyRangeSet gaps = KeyRangeSet.of(new KeyRange(6000, 6499), new KeyRange(6515, 8184), new KeyRange(8200, 8699));
        Readings readings = selectReadings(16_000, row -> !gaps.contains(row));
        Arrays.setAll(readings.values(), i -> readings.values()[i] + (readings.keys()[i] < 8500 ? 0 : 1e6));
        try (var cluster = ProcessCluster.start(1, 2, 8192);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(readings, 1);
            assertSequentialFits(session, readings, "(1,1,1); (1,0,0)(0,1,0)[336]");
        }
    }

    /** Each gap of 200 or 700 readings has a jump. The one from 65,390 spans a chunk boundary. */
    @ParameterizedTest
    @ValueSource(ints = {1024, 1 << 16})
    void fitsMatchTheSequentialFitAcrossJumpsInShortGaps(int chunkRows) throws Exception {
        Readings readings = selectReadings(ROW_COUNT, row -> row % 5030 >= (row / 5030 % 3 == 2 ? 700 : 200));
        Arrays.setAll(readings.values(), i -> readings.values()[i] + (readings.keys()[i] / 5030 % 2 == 0 ? 0 : 1e5));
        try (var cluster = ProcessCluster.start(1, 2, chunkRows);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(readings, 1);
            assertSequentialFits(session, readings, "(1,1,0); (1,0,0)(0,1,0)[336]");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1024, 1 << 14})
    void fitsMatchTheSequentialFitWithASlowMaRoot(int chunkRows) throws Exception {
        Random random = new Random(8);
        double[] walk =
                DoubleStream.generate(random::nextGaussian).limit(40_001).toArray();
        Arrays.setAll(walk, row -> walk[row] + (row < 12 ? 0 : walk[row - 12]));
        Readings readings = selectReadings(40_000, _ -> random.nextInt(10) > 0);
        Arrays.setAll(
                readings.values(), i -> walk[(int) readings.keys()[i] + 1] + 0.95 * walk[(int) readings.keys()[i]]);
        try (var cluster = ProcessCluster.start(1, 2, chunkRows);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(readings, 1);
            assertSequentialFits(session, readings, "(0,0,1)(0,1,0)[12]");
        }
    }

    /** Each window takes seconds. Virtual threads are not preempted, so such draws on them would block all other users' I/O. */
    @Test
    void edgeDrawsOccupyNoCarrierThread() throws Exception {
        Random random = new Random(7);
        try (var cluster = ProcessCluster.start(1, 1, 1 << 16);
                var session = new SearchSession(cluster.connect(), "readings")) {
            session.loadShuffled(selectReadings(800_000, _ -> random.nextInt(5) > 1), 1);
            Callable<List<String>> drawStacks = () -> cluster.getCoordinators().getFirst().fetchThreadStacks().stream()
                    .filter(stack -> stack.contains("drawEdgeWindows"))
                    .toList();

            session.execute("SELECT * FROM arima_submit('%s', 'value', '(1,0,0)(0,1,0)[1440]', on_gap => 'draw')");

            assertThat(await().atMost(Duration.ofMinutes(2)).until(drawStacks, stacks -> !stacks.isEmpty()))
                    .noneMatch(stack -> stack.contains("VirtualThread"));
        }
    }

    private static void assertSequentialFits(SearchSession session, Readings readings) throws SQLException {
        assertSequentialFits(session, readings, "(1,1,1); (1,1,0)(1,1,0)[12]");
    }

    private static void assertSequentialFits(SearchSession session, Readings readings, String orders)
            throws SQLException {
        for (SearchSession.Fit fit : session.runSearch(orders, "include_mean => true", "on_gap => 'draw'")) {
            Order order = Order.parse(fit.model());
            PreparedSeries series = PreparedSeries.create(
                    readings,
                    new RowOptions(0, Long.MAX_VALUE, OnDuplicate.ERROR, OnGap.DRAW, GapFill.of(OnGap.DRAW, order)),
                    Long::toString);
            FittedModel expected = new SequentialSeries(
                            series, SearchSession.findChunks(readings), FitOptions.DEFAULT.withIncludeMean(true))
                    .fitOrder(order);

            assertThat(fit.error()).isNull();
            assertThat(fit.rowCount()).isEqualTo(readings.count());
            assertThat(fit.estimates().getLast()).isCloseTo(expected.getLogLikelihood(), withinPercentage(1e-8));
        }
    }

    /** Returns a drifting series with isolated gaps, a run across a chunk boundary, and breaks in and between chunks. */
    private static Readings generateReadings() {
        Random random = new Random(5);
        return selectReadings(
                ROW_COUNT,
                row -> (random.nextInt(30) > 0 || row % 16 == 0 || row < 9000)
                        && row / 500 != 65
                        && row / 3000 != 13
                        && (row < 60_000 || row >= 70_000));
    }

    private static Readings selectReadings(int rowCount, IntPredicate isPresent) {
        double[] values = SearchSession.generateReadings(rowCount).values();
        int[] rows = IntStream.range(0, rowCount).filter(isPresent).toArray();
        return new Readings(
                Arrays.stream(rows).asLongStream().toArray(),
                Arrays.stream(rows).mapToDouble(row -> values[row] + 2.0 * row).toArray(),
                rows.length);
    }
}
