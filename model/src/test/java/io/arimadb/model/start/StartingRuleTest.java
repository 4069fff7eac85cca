package io.arimadb.model.start;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.UNSEEDED;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.FitAssertions.fitChunked;
import static io.arimadb.model.FitAssertions.fitSequential;
import static io.arimadb.model.TestSeries.readDemand;
import static io.arimadb.model.TestSeries.simulateAr1;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.optimizer.StandardErrors;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.LocalSeries;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StartingRuleTest {
    /** Each order has several minima on its series, and a start that depends on the chunks can reach another. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1100000 | 0.57 | 0 | 0   | 1 | (5,2,5) | 2
            3000    | 0.57 | 0 | 0   | 2 | (4,2,5) | 12
            30000   | 0    | 1 | 0.1 | 5 | (4,0,2) | 12
            20000   | 0    | 2 | 0   | 1 | (0,0,5) | 12
            20000   | 0    | 2 | 0   | 2 | (0,0,5) | 40
            25651   | 0    | 1 | 0.1 | 631 | (5,0,5) | 7
            """)
    void chunkedFitEndsInTheSequentialMinimum(
            int rowCount, double ar, int d, double mean, long seed, String order, int chunkCount) {
        double[] values = new double[rowCount];
        SeriesSpec spec = new SeriesSpec(
                rowCount,
                ar == 0 ? List.of() : List.of(ar),
                d,
                List.of(),
                mean,
                1,
                seed,
                false,
                SeriesSpec.Shape.ARIMA);
        new SeriesGenerator(spec).generateValues(values, rowCount);

        FittedModel chunked = Estimator.fit(
                LocalSeries.of(values, chunkCount), Order.parse(order), FitOptions.DEFAULT, FitListener.NONE);

        assertRelativelyClose(
                order, chunked.coefficients(), fitSequential(values, order).coefficients(), TOLERANCE);
    }

    /** The way from zero passes an MA root next to -1, beyond the first level's lags and for seed 2 beyond the second's. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void fitIsNoWorseThanThatFromZero(int seed) {
        double[] values = new double[300_000];
        new SeriesGenerator(new SeriesSpec(
                        values.length, List.of(), 0, List.of(), 0, 1, seed, false, SeriesSpec.Shape.FEEDERS))
                .generateValues(values, values.length);

        assertThat(fitChunked(values, "(4,0,4)", FitOptions.DEFAULT, 1).getLogLikelihood())
                .isGreaterThan(fitChunked(values, "(4,0,4)", UNSEEDED, 1).getLogLikelihood() - 1);
    }

    @Test
    void seasonalOrderWithASlowMaRootHasTheStandardErrorsOfTheRows() {
        double[] values = new double[1_200_000];
        new SeriesGenerator(new SeriesSpec(
                        values.length, List.of(0.5), 1, List.of(-0.9999), 0, 1, 1, false, SeriesSpec.Shape.ARIMA))
                .generateValues(values, values.length);
        Order order = Order.parse("(1,1,3)(1,0,0)[48]");
        MemorySegment rows = MemorySegment.ofArray(values);
        LocalSeries chunks = LocalSeries.ofChunks(
                rows, ChunkBoundaries.countConsecutiveRows(values.length, ChunkBoundaries.DEFAULT_CHUNK_ROWS));

        FittedModel model = Estimator.fit(chunks, order, FitOptions.DEFAULT, FitListener.NONE);

        Evaluation exact = new SequentialObjective(rows, order)
                .evaluate(
                        DoubleDoubles.fromDoubles(model.coefficients()),
                        DerivativeOrder.HESSIAN,
                        Precision.COMPENSATED);
        double[] expected = StandardErrors.compute(
                new Quadratic(exact.preciseSse(), exact.preciseGradient(), exact.preciseHessian()), values.length - 1);
        assertRelativelyClose("standard errors", model.standardErrors(), expected, 1e-4);
    }

    /** The summary's Hessian is inaccurate at this minimum, which the path reaches on the rows. */
    @Test
    void chunksContinueAPathWithTheHessianOfTheRows() {
        double[] values = new double[1592];
        new SeriesGenerator(new SeriesSpec(
                        values.length, List.of(), 2, List.of(), 0, 1, 195, false, SeriesSpec.Shape.ARIMA))
                .generateValues(values, values.length);

        assertRelativelyClose(
                "standard errors",
                fitChunked(values, "(0,0,5)", FitOptions.DEFAULT, 6).standardErrors(),
                fitChunked(values, "(0,0,5)", FitOptions.DEFAULT, 1).standardErrors(),
                1e-3);
    }

    @Test
    void fitIsIndependentOfTheOtherOrders() {
        double[] values = simulateAr1(1_200_000, 1);
        Order order = Order.of(2, 2, 2);
        LocalSeries usedSeries = LocalSeries.of(values, 3);
        Estimator usedEstimator = new Estimator(FitOptions.DEFAULT);
        OrderList.parse("(3,1..2,2); (1,2,3); (2,2,3); (0,1,1)(0,0,1)[48]")
                .forEach(other -> usedEstimator.fitOrder(usedSeries, other, FitListener.NONE));

        FittedModel alone = Estimator.fit(LocalSeries.of(values, 3), order, FitOptions.DEFAULT, FitListener.NONE);

        assertThat(usedEstimator.fitOrder(usedSeries, order, FitListener.NONE))
                .usingRecursiveComparison()
                .isEqualTo(alone);
    }

    @ParameterizedTest
    @CsvSource({"AEP_hourly", "vic_elec", "generated"})
    void furtherMaTermNeverRaisesTheSumOfSquares(String name) {
        double[] values = name.equals("generated") ? simulateAr1(20_000, 3) : readDemand(name);

        List<Double> sums = OrderList.parse("(4,1,0..5)").stream()
                .map(order -> fitSequential(values, order.toString()).sumOfSquares())
                .toList();

        for (int q = 1; q < sums.size(); q++) {
            assertThat(sums.get(q)).as("q = %d", q).isLessThanOrEqualTo(sums.get(q - 1) * (1 + 1e-12));
        }
    }

    @Test
    void fixedWeeklyProfileTakesFewStepsToTheMinimumOfTheZeroStart() {
        double[] values = simulateAr1(3_000_000, 5);
        Arrays.setAll(values, i -> values[i] + 10 * Math.sin(2 * Math.PI * i / 336));
        String order = "(1,0,0)(0,1,1)[336]";

        FittedModel model = fitChunked(values, order, FitOptions.DEFAULT, 3);

        assertThat(model.coefficients()[1]).isLessThan(-0.984);
        assertThat(model.iterationCount()).isLessThanOrEqualTo(2);
        assertRelativelyClose(
                order,
                model.coefficients(),
                fitChunked(values, order, UNSEEDED, 3).coefficients(),
                TOLERANCE);
    }

    @Test
    void overDifferencedOrdersNeedNoStepOnTheRows() {
        LocalSeries series = LocalSeries.of(simulateAr1(1_000_000, 4), 1);
        Estimator estimator = new Estimator(FitOptions.DEFAULT);

        assertThat(OrderList.parse("(0..1,1,1..2); (2,1,1)"))
                .allSatisfy(order -> assertThat(estimator
                                .fitOrder(series, order, FitListener.NONE)
                                .iterationCount())
                        .isZero());
    }
}
