package io.arimadb.testing.search;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import io.arimadb.cli.client.Client;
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
import io.arimadb.testing.ProcessCluster;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Searches on series with missing readings, in chunks of 256 rows, against the sequential fit. */
@Tag("process")
class LikelihoodSearchTest {
    private static final int ROW_COUNT = 12_000;
    private static final String ORDERS = "(1,1,1); (2,1,2); (1,0,0); (0,3,1); (1,1,0)(0,1,1)[12]; (1,1,1)(1,0,0)[48]";

    private enum Gaps {
        SINGLE,
        /** Runs of 1 to 250 readings, some of which cover whole chunks, and are long only for three differences. */
        RUNS,
        /** Gaps of 300 and 2,000 readings, a segment of three readings, and single gaps among the first rows of each segment. */
        SEGMENTS;

        IntPredicate createMissingTest() {
            Random random = new Random(3);
            return switch (this) {
                case SINGLE -> _ -> random.nextInt(15) == 0;
                case RUNS -> row -> row % 1021 > 1020 - (row / 1021) * (row / 1021) * 2;
                case SEGMENTS ->
                    row -> row % 100 == 1 || row / 300 == 7 || (row / 2000 == 3 && (row < 7010 || row > 7012));
            };
        }
    }

    @ParameterizedTest
    @EnumSource
    void fitsMatchTheSequentialFit(Gaps gaps) throws Exception {
        Readings readings = createReadings(gaps);
        try (var session = new SearchSession(ProcessCluster.getShared().connect(), "likelihood_" + gaps.ordinal())) {
            session.loadShuffled(readings, 1);

            assertSequentialFits(session.runSearch(ORDERS), readings, FitOptions.DEFAULT);
        }
    }

    @Test
    void exactLikelihoodMatchesTheSequentialFitWithAndWithoutGaps() throws Exception {
        FitOptions options = FitOptions.DEFAULT.withMethod(FitOptions.Method.ML);
        for (Readings readings : List.of(SearchSession.generateReadings(3000), createReadings(Gaps.SEGMENTS))) {
            try (var session = new SearchSession(ProcessCluster.getShared().connect(), "exact_" + readings.count())) {
                session.loadShuffled(readings, 1);

                assertSequentialFits(
                        session.runSearch("(1,1,1); (1,1,0)(1,0,0)[12]", "method => 'ml'"), readings, options);
            }
        }
    }

    /** The worker is killed after the first pass of the second search, which takes dozens. */
    @Test
    void workerThatIsKilledDuringTheFitChangesNoBit() {
        await().atMost(Duration.ofMinutes(5)).pollInSameThread().until(LikelihoodSearchTest::checkFitsAfterKill);
    }

    /** Returns whether the search was still running after the kill. */
    private static boolean checkFitsAfterKill() throws Exception {
        String orders = "(2,1,1); (1,1,0)(0,1,1)[12]";
        try (var cluster = ProcessCluster.start(1, 3);
                var session = new SearchSession(cluster.connect(), "readings");
                var observer = new Client(cluster.connect())) {
            session.loadShuffled(createReadings(Gaps.SEGMENTS), 1);
            List<SearchSession.Fit> expected = session.runSearch(orders);
            var search = new FutureTask<>(() -> session.runSearch(orders));

            Thread.startVirtualThread(search);
            await().atMost(Duration.ofMinutes(1))
                    .pollInterval(Duration.ofMillis(5))
                    .until(() -> observer.executeQuery("SELECT DISTINCT search_id FROM arima_iterations")
                                    .rows()
                                    .size()
                            == 2);
            cluster.getWorkers().get(0).kill();
            boolean wasRunning = !observer.executeQuery("SELECT fit_id FROM arima_fits WHERE status = 'running'")
                    .rows()
                    .isEmpty();

            assertThat(expected).allMatch(fit -> fit.error() == null);
            assertThat(search.get())
                    .extracting(SearchSession.Fit::estimates)
                    .isEqualTo(Lists.transform(expected, SearchSession.Fit::estimates));
            return wasRunning;
        }
    }

    private static void assertSequentialFits(List<SearchSession.Fit> fits, Readings readings, FitOptions options) {
        assertThat(fits).isNotEmpty();
        for (SearchSession.Fit fit : fits) {
            Order order = Order.parse(fit.model());
            RowOptions rowOptions = new RowOptions(
                    0, Long.MAX_VALUE, OnDuplicate.ERROR, OnGap.LIKELIHOOD, GapFill.of(OnGap.LIKELIHOOD, order));
            FittedModel model = new SequentialSeries(
                            PreparedSeries.create(readings, rowOptions, Long::toString),
                            SearchSession.findChunks(readings),
                            options)
                    .fitOrder(order);
            double[] expected = Doubles.concat(
                    model.getArCoefficients(0), model.getMaCoefficients(0), new double[] {model.getLogLikelihood()});

            assertThat(fit.error()).as(fit.model()).isNull();
            assertThat(fit.rowCount()).isEqualTo(readings.count());
            assertThat(fit.estimates()).hasSameSizeAs(expected);
            for (int i = 0; i < expected.length; i++) {
                assertThat(fit.estimates().get(i))
                        .as("%s, estimate %s", order, i)
                        .isCloseTo(expected[i], withinPercentage(1e-4));
            }
        }
    }

    /** Returns an integrated series with a drifting seasonal shape of period 12. */
    private static Readings createReadings(Gaps gaps) {
        double[] values = SearchSession.generateReadings(ROW_COUNT).values();
        Random random = new Random(4);
        double[] shape = new double[12];
        Arrays.setAll(values, row -> values[row] + (shape[row % 12] += 0.2 * random.nextGaussian()));
        int[] rows = IntStream.range(0, ROW_COUNT)
                .filter(gaps.createMissingTest().negate())
                .toArray();
        return new Readings(
                Arrays.stream(rows).asLongStream().toArray(),
                Arrays.stream(rows).mapToDouble(row -> values[row]).toArray(),
                rows.length);
    }
}
