package io.arimadb.model.estimator;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.FitAssertions.fitReadings;
import static io.arimadb.model.FitAssertions.fitReadingsSequentially;
import static io.arimadb.model.TestSeries.applyFactor;
import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.removeRuns;
import static io.arimadb.model.TestSeries.rescaleValues;
import static io.arimadb.model.TestSeries.simulateAr1;
import static io.arimadb.model.TestSeries.simulateArma;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Splitter;
import com.google.common.primitives.Doubles;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitOptions.InitialValues;
import io.arimadb.model.FitOptions.Method;
import io.arimadb.model.FittedModel;
import io.arimadb.model.LikelihoodOracle;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.LocalSeries;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LikelihoodEstimatorTest {
    private static final FitOptions EXACT = FitOptions.DEFAULT.withMethod(Method.ML);
    private static final double DELTA = 1e-4;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "(1,0,1)            | CSS | 20000 |  2 |  1",
                "(2,1,1)            | CSS |  3000 | 30 |  1",
                "(1,0,1)            | CSS |   800 | 80 |  1",
                "(1,1,1)            | CSS |  1000 |  4 | 25",
                "(1,2,1)            | CSS |   800 |  8 | 10",
                "(1,0,1)(0,1,1)[12] | CSS |   600 | 60 |  1",
                "(0,1,1)(1,0,1)[7]  | CSS |  1000 |  3 | 20",
                "(1,0,1)            | ML  |   200 |  0 |  0",
                "(1,1,1)            | ML  |   200 | 20 |  1",
                "(1,0,0)(0,1,1)[12] | ML  |   200 |  3 |  5"
            })
    void fitIsTheOraclesMaximumAtAnyChunkCount(String order, Method method, int rowCount, int gapCount, int gapLength) {
        double[] readings = removeRuns(simulateOrder(order, rowCount), gapCount, gapLength, rowCount);
        assertMatchesOracle(readings, order, FitOptions.DEFAULT.withMethod(method), DELTA);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(2,1,1)", "(1,2,1)", "(1,0,1)(0,1,1)[12]"})
    void missingLagRowsAreUnknown(String order) {
        double[] readings = simulateOrder(order, 300);
        IntStream.of(1, 2, 9, 14, 21, 150).forEach(row -> readings[row] = Double.NaN);
        assertMatchesOracle(readings, order, FitOptions.DEFAULT, DELTA);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(1,0,1)", "(1,1,1)", "(1,0,0)(0,1,1)[12]"})
    void longGapsBeginSegments(String order) {
        double[] readings = simulateOrder(order, 3000);
        Arrays.fill(readings, 200, 457, Double.NaN);
        Arrays.fill(readings, 458, 460, Double.NaN);
        Arrays.fill(readings, 600, 1500, Double.NaN);
        Arrays.fill(readings, 1501, 2850, Double.NaN);
        assertMatchesOracle(readings, order, FitOptions.DEFAULT, DELTA);
    }

    /** The phases have no reading from {@code firstRow} on. With two AR lags, the second phase is also an AR lag row. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (0,0,0)(0,1,1)[12]            | CSS | 0  | 5
            (1,0,0)(0,1,1)[12]            | ML  | 0  | 3 4 5 6 7
            (2,0,0)(0,1,0)[12]            | CSS | 0  | 1
            (1,1,0)(0,1,1)[12]            | CSS | 0  | 1 2
            (1,0,0)(1,1,0)[12]            | CSS | 12 | 4 5
            (1,0,0)(0,1,1)[12]            | CSS | 24 | 4 5
            (1,0,0)(0,2,0)[12]            | CSS | 12 | 4
            (1,0,0)(0,1,0)[4](0,1,0)[12]  | ML  | 0  | 1 5 9
            (1,0,0)(0,1,0)[5](0,1,0)[12]  | ML  | 0  | 2 3
            """)
    void onlyDeterminedLagRowsCount(String order, Method method, int firstRow, String phases) {
        double[] readings = simulateOrder(order, 241);
        Splitter.on(' ').split(phases).forEach(phase -> removePhase(readings, firstRow + Integer.parseInt(phase)));
        assertMatchesOracle(readings, order, FitOptions.DEFAULT.withMethod(method), DELTA);
    }

    /** Stray readings give the first and a later segment of {@code length} rows, of which only the ends are readings. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (1,0,0)(1,0,0)[31] | 1
            (1,0,0)(1,0,0)[12] | 5
            (2,1,0)            | 1
            (2,2,0)            | 6
            (1,3,0)            | 9
            (1,0,0)(1,1,0)[12] | 18
            (1,1,0)(0,1,1)[12] | 30
            """)
    void strayReadingsCountOnce(String order, int length) {
        double[] readings = simulateOrder(order, 1100);
        Arrays.fill(readings, 1, 300, Double.NaN);
        Arrays.fill(readings, 400, 1000, Double.NaN);
        for (int row : new int[] {length - 1, 700, 699 + length}) {
            readings[row] = readings[0] + row % 7;
        }
        assertMatchesOracle(readings, order, FitOptions.DEFAULT, DELTA);
    }

    /** Short gaps in the first season after the long one take their shape from it. */
    @ParameterizedTest
    @ValueSource(strings = {"(2,1,2)", "(1,0,1)(0,1,1)[48]", "(0,1,2)(1,0,0)[48]"})
    void jumpInALongGapChangesNeitherTheStartNorTheMaximum(String order) {
        double[] readings = simulateArma(6000, 1, List.of(0.95), List.of());
        Arrays.setAll(
                readings,
                row -> Math.rint(60 * readings[row]
                        + 600 * Math.sin(row * Math.PI / 24)
                        + 300 * Math.sin(row * Math.PI / 12 + 1)));
        Arrays.fill(readings, 3000, 3400, Double.NaN);
        Arrays.fill(readings, 3420, 3440, Double.NaN);
        FittedModel expected = fitReadings(readings, order, FitOptions.DEFAULT, 1);
        IntStream.range(3400, readings.length).forEach(row -> readings[row] += 50_000);

        FittedModel model = fitReadings(readings, order, FitOptions.DEFAULT, 1);

        assertSameFit(model, expected);
        assertThat(model.iterationCount()).isEqualTo(expected.iterationCount());
    }

    @Test
    void counterResetInALongGapDoesNotChangeTheFit() {
        double[] readings = integrateValues(rescaleValues(simulateAr1(6000, 1), 1, 20));
        Arrays.fill(readings, 3000, 3300, Double.NaN);
        FitOptions options = FitOptions.DEFAULT.withIncludeMean(true);
        FittedModel expected = fitReadings(readings, "(1,1,0)", options, 1);
        double lastValue = readings[2999];
        IntStream.range(3300, readings.length).forEach(row -> readings[row] -= lastValue);

        assertSameFit(fitReadings(readings, "(1,1,0)", options, 3), expected);
        assertThat(expected.coefficients()[0]).isCloseTo(0.6, within(0.03));
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.98, -0.995})
    void slowMaRootIsTheOraclesMaximum(double ma) {
        double[] values = integrateValues(simulateArma(20_000, 3, List.of(), List.of(ma)));
        assertMatchesOracle(removeRuns(values, 40, 1, 3), "(0,1,1)", FitOptions.DEFAULT, 1e-5);
    }

    @ParameterizedTest
    @CsvSource({"'(0,1,1)', 1, 5000, CSS", "'(0,1,1)', 1, 300, ML", "'(0,0,0)(0,1,1)[4]', 4, 2000, CSS"})
    void overDifferencedOrderEndsOnTheBound(String order, int period, int rowCount, Method method) {
        double[] noise = simulateArma(rowCount, 4, List.of(), List.of());
        Arrays.fill(noise, 0, 10, 0);
        double[] readings = removeRuns(applyFactor(noise, period, 0, -0.8), 20, 2, 4);
        FitOptions options = FitOptions.DEFAULT.withMethod(method);
        FittedModel model = fitReadingsSequentially(readings, order, options);
        LikelihoodOracle oracle = new LikelihoodOracle(readings, order, method == Method.ML);

        assertThat(model.atBoundary()).isTrue();
        assertSameLikelihood(model, oracle);
        assertThat(oracle.computeSums(new double[] {model.coefficients()[0] + 1e-5})
                        .getLogLikelihood())
                .isLessThan(model.getLogLikelihood());
        assertSameFit(fitReadings(readings, order, options, 9), model);
    }

    /** Straight lines across the gaps give about 0.7. */
    @Test
    void gapsDoNotBiasATrueModel() {
        double[] values = integrateValues(simulateArma(100_000, 5, List.of(), List.of(0.95)));
        FittedModel model = fitReadings(removeRuns(values, 10_000, 1, 5), "(0,1,1)", FitOptions.DEFAULT, 1);

        assertThat(model.coefficients()[0]).isCloseTo(0.95, within(3 * model.standardErrors()[0]));
        assertThat(model.getResidualVariance()).isCloseTo(1, within(0.02));
    }

    /** Without the filled series' minimum and Hessian, or with a Hessian for each step, the pass count would be higher. */
    @Test
    void ordinaryOrderTakesFewSteps() {
        FittedModel model =
                fitReadings(removeRuns(simulateOrder("(2,1,0)", 50_000), 500, 1, 8), "(2,1,0)", FitOptions.DEFAULT, 1);

        assertThat(model.iterationCount()).isBetween(1, 4);
        assertThat(model.passCount()).isEqualTo(model.iterationCount() + 2);
    }

    @Test
    void zeroStartReachesTheSameMaximum() {
        double[] readings = removeRuns(simulateOrder("(1,1,1)", 3000), 100, 2, 6);
        assertSameFit(
                fitReadings(readings, "(1,1,1)", FitOptions.DEFAULT.withInitialValues(InitialValues.ZERO), 4),
                fitReadings(readings, "(1,1,1)", FitOptions.DEFAULT, 1));
    }

    @Test
    void resultDoesNotDependOnTheOtherOrdersOfASearch() {
        double[] readings = removeRuns(simulateAr1(1000, 7), 50, 1, 7);
        LocalSeries series = LocalSeries.of(GapRule.of(Order.of(1, 0, 0)).fillGaps(readings), 1);
        Estimator search = new Estimator(FitOptions.DEFAULT);
        double previousLogLikelihood = Double.POSITIVE_INFINITY;
        for (Order order : OrderList.parse("(1,0,0..3)").reversed()) {
            List<Double> reportedSums = new ArrayList<>();
            FittedModel model = search.fitOrder(series, order, new FitListener() {
                @Override
                public void onPass(int iteration, double sumOfSquares, double boundaryMismatch) {
                    reportedSums.add(sumOfSquares);
                }
            });

            assertThat(model)
                    .usingRecursiveComparison()
                    .isEqualTo(Estimator.fit(series, order, FitOptions.DEFAULT, FitListener.NONE));
            assertThat(reportedSums).isNotEmpty();
            assertThat(model.getLogLikelihood()).isLessThanOrEqualTo(previousLogLikelihood);
            previousLogLikelihood = model.getLogLikelihood();
        }
    }

    @Test
    void orderWithoutCoefficientsHasTheVarianceOfItsSteps() {
        FittedModel model = fitReadings(new double[] {0, 1, Double.NaN, 5, 2}, "(0,1,0)", FitOptions.DEFAULT, 1);

        assertThat(model.getResidualVariance()).isCloseTo((1 + 16.0 / 2 + 9) / 3, within(1e-12));
        assertThat(model.rowCount()).isEqualTo(4);
    }

    @Test
    void exactLikelihoodNeedsNoArLagRows() {
        double[] values = simulateOrder("(0,0,0)(1,0,0)[12]", 20);

        assertMatchesOracle(values, "(0,0,0)(1,0,0)[12]", EXACT, DELTA);
        assertRejected(values, "(0,0,0)(2,0,0)[12]", EXACT, "needs at least 25, but the series has 20");
    }

    @Test
    void rejectsReadingsWithoutAnEstimate() {
        double[] isolated = new double[3001];
        Arrays.setAll(isolated, row -> row % 300 == 0 ? row * row : Double.NaN);
        assertRejected(isolated, "(1,1,0)", FitOptions.DEFAULT, "too few rows");

        double[] sparse = new double[101];
        Arrays.setAll(sparse, row -> row % 25 == 0 ? row * row : Double.NaN);
        assertRejected(sparse, "(1,1,3)", FitOptions.DEFAULT, "too few rows");

        double[] steps = new double[1000];
        Arrays.setAll(steps, row -> row < 300 ? 1 : row < 600 ? Double.NaN : 2);
        assertRejected(steps, "(0,1,1)", FitOptions.DEFAULT, "reproduces the series exactly");
    }

    /** The mean's standard error exceeds the mean, so errors of short chunks that are tiny beside the former would show in it. */
    @ParameterizedTest
    @ValueSource(longs = {8, 12, 85})
    void shortChunksDoNotMoveTheMeanOfARandomWalk(long seed) {
        Random random = new Random(seed);
        double[] steps = new double[32_000];
        double previousNoise = 0;
        for (int t = 12; t < steps.length; t++) {
            double noise = random.nextGaussian();
            steps[t] = 0.5 * steps[t - 1] - 0.3 * steps[t - 2] + 0.3 * steps[t - 12] + noise + 0.6 * previousNoise;
            previousNoise = noise;
        }
        double[] readings = integrateValues(steps);
        for (int gapIndex = 0; gapIndex < 7; gapIndex++) {
            int start = 100 + random.nextInt(readings.length - 400);
            Arrays.fill(readings, start, start + 1 + random.nextInt(48), Double.NaN);
        }
        FitOptions options = FitOptions.DEFAULT.withInitialValues(InitialValues.ZERO);

        assertRelativelyClose(
                "coefficients",
                fitReadings(readings, "(2,0,1)", options, 320).coefficients(),
                fitReadingsSequentially(readings, "(2,0,1)", options).coefficients(),
                TOLERANCE / 10);
    }

    private static void removePhase(double[] readings, int firstRow) {
        for (int row = firstRow; row < readings.length; row += 12) {
            readings[row] = Double.NaN;
        }
    }

    private static double[] simulateOrder(String text, int rowCount) {
        Order order = Order.parse(text);
        double[] values = simulateArma(rowCount, rowCount, List.of(0.6), List.of(0.4));
        if (order.isSeasonal()) {
            Order.Factor season = order.factors().getLast();
            values = applyFactor(values, season.period(), 0.5 * season.p(), season.p() > 0 ? 0.3 : -0.5);
        }
        for (int period : order.listDifferencePeriods()) {
            values = applyFactor(values, period, 1, 0);
        }
        return rescaleValues(values, 1, 50);
    }

    private static void assertMatchesOracle(double[] readings, String order, FitOptions options, double delta) {
        FittedModel sequential = fitReadingsSequentially(readings, order, options);
        LikelihoodOracle oracle = new LikelihoodOracle(readings, order, options.hasStationaryStart());
        LikelihoodOracle.Estimate expected = oracle.stepFrom(sequential.coefficients(), delta);

        assertRelativelyClose("coefficients", sequential.coefficients(), expected.coefficients(), TOLERANCE);
        assertRelativelyClose("standard errors", sequential.standardErrors(), expected.standardErrors(), 1e-3);
        assertSameLikelihood(sequential, oracle);
        assertThat(sequential.rowCount())
                .isEqualTo(Arrays.stream(readings).filter(Double::isFinite).count());
        for (int chunkCount : new int[] {1, 3, 17}) {
            assertSameFit(fitReadings(readings, order, options, chunkCount), sequential);
        }
    }

    private static void assertSameLikelihood(FittedModel model, LikelihoodOracle oracle) {
        LikelihoodOracle.Sums expected = oracle.computeSums(model.coefficients());
        assertRelativelyClose(
                "likelihood and variance",
                new double[] {model.getLogLikelihood(), model.getResidualVariance()},
                new double[] {expected.getLogLikelihood(), expected.getResidualVariance()},
                1e-9);
    }

    private static void assertSameFit(FittedModel actual, FittedModel expected) {
        assertRelativelyClose(
                "coefficients and likelihood",
                Doubles.concat(actual.coefficients(), new double[] {actual.getLogLikelihood()}),
                Doubles.concat(expected.coefficients(), new double[] {expected.getLogLikelihood()}),
                TOLERANCE);
    }

    private static void assertRejected(double[] readings, String order, FitOptions options, String message) {
        assertThatThrownBy(() -> fitReadingsSequentially(readings, order, options))
                .hasMessageContaining(message);
        assertThatThrownBy(() -> fitReadings(readings, order, options, 3))
                .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_SERIES)
                .hasMessageContaining(message);
    }
}
