package io.arimadb.model.start;

import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.rescaleValues;
import static io.arimadb.model.TestSeries.simulateArma22;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.Doubles;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.InterceptedSeries;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.start.SummaryObjective.Estimate;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.assertj.core.data.Offset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SummaryObjectiveTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (0,0,0)                        | 1 | 5000   | 3    | 1024
            (3,1,2)                        | 0 | 5000   | 2500 | 1024
            (3,2,2)                        | 1 | 50001  | 7    | 1024
            (2,0,1)                        | 1 | 1500   | 7    | 1024
            (2,0,1)                        | 1 | 300    | 7    | 1024
            (9,0,0)                        | 0 | 5000   | 1    | 1024
            (2,0,9)                        | 1 | 70000  | 1    | 16384
            (2,1,1)(2,0,1)[4](1,1,2)[28]   | 1 | 70000  | 30   | 16384
            (2,0,1)(1,0,1)[5](1,0,1)[43]   | 1 | 70000  | 3    | 16384
            (0,0,0)(0,1,1)[48]             | 1 | 70000  | 3    | 16384
            (2,0,1)(1,0,1)[48](0,1,1)[336] | 0 | 1100000 | 2   | 262144
            (1,0,1)(1,3,1)[7]              | 1 | 300007 | 2    | 1024
            """)
    void objectiveAndDerivativesMatchTheRows(String text, int meanCount, int rowCount, int chunkCount, int lagCount) {
        Order order = Order.parse(text);
        double[] values = rescaleValues(simulateArma22(rowCount, 1), 1, 3);
        double[] coefficients = new Random(2)
                .doubles(order.getCoefficientCount() + (long) meanCount, -0.25, 0.25)
                .toArray();

        Estimate estimate = new SummaryObjective(LocalSeries.of(values, chunkCount), order, lagCount)
                .evaluate(coefficients, Accuracy.EXACT);

        Quadratic actual = estimate.sumOfSquares();
        assertThat(estimate.accuracy()).isEqualTo(Accuracy.EXACT);
        Evaluation expected = evaluateRows(values, order, coefficients);
        Offset<Double> tolerance = within(1e-10 * expected.sse());
        assertThat(actual.value()).isCloseTo(expected.sse(), within(1e-12 * expected.sse()));
        assertThat(actual.gradient()).containsExactly(expected.gradient(), tolerance);
        assertThat(Doubles.concat(actual.hessian())).containsExactly(Doubles.concat(expected.hessian()), tolerance);
    }

    /** The MA polynomial has a real root and a conjugate pair, given by their distances from 1. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1 | 0 | 200000  | 1024   | 1e-2 | 0.8  | 0.5
            1 | 1 | 200000  | 1024   | 1e-4 | 0.8  | 0.5
            1 | 0 | 200000  | 1024   | 1e-6 | 0.8  | 0.5
            0 | 1 | 200000  | 1024   | 3e-3 | 0.8  | 0.5
            2 | 0 | 200000  | 1024   | 0.5  | 2e-2 | 5e-3
            2 | 1 | 200000  | 1024   | 1e-4 | 2e-2 | 5e-3
            1 | 0 | 200000  | 16384  | 1e-5 | 0.41 | 0.8
            0 | 1 | 3000    | 1024   | 1e-3 | 0.41 | 0.8
            0 | 0 | 1100000 | 262144 | 1.9997 | 0.8 | 0.5
            """)
    void slowRootsMatchTheRows(
            int d, int meanCount, int rowCount, int lagCount, double real, double pairReal, double pairImaginary) {
        Order order = Order.of(2, d, 3);
        double[] values = rescaleValues(simulateArma22(rowCount, 1), 1, 3);
        double pairNorm = (1 - pairReal) * (1 - pairReal) + pairImaginary * pairImaginary;
        double[] theta =
                LagPolynomials.multiply(new double[] {1, real - 1}, new double[] {1, -2 * (1 - pairReal), pairNorm});
        double[] coefficients = Doubles.concat(
                new double[] {0.4, -0.1},
                Arrays.copyOfRange(theta, 1, 4),
                Arrays.copyOf(new double[] {d == 0 ? 3.1 : 1e-6}, meanCount));

        Estimate estimate =
                new SummaryObjective(LocalSeries.of(values, 3), order, lagCount).evaluate(coefficients, Accuracy.EXACT);

        Evaluation expected = evaluateRows(values, order, coefficients);
        assertExact(estimate, expected, coefficients.length);
    }

    /** The first root decays by 28 over the lags, which is just enough for the fold. */
    @ParameterizedTest
    @ValueSource(doubles = {-0.921, -0.8, 0.92})
    void slowSeasonalRootMatchesTheRows(double seasonalCoefficient) {
        Order order = Order.parse("(2,0,1)(1,0,1)[48]");
        double[] values = rescaleValues(simulateArma22(200_000, 1), 1, 3);
        Arrays.setAll(values, i -> values[i] + 10 * Math.sin(2 * Math.PI * i / 48));
        double[] coefficients = {0.4, -0.1, -0.6, 0.95, seasonalCoefficient, 3.1};

        Estimate estimate =
                new SummaryObjective(LocalSeries.of(values, 3), order, 16_384).evaluate(coefficients, Accuracy.EXACT);

        assertExact(estimate, evaluateRows(values, order, coefficients), coefficients.length);
    }

    private static void assertExact(Estimate estimate, Evaluation expected, int coefficientCount) {
        Quadratic actual = estimate.sumOfSquares();
        assertThat(estimate.accuracy()).isEqualTo(Accuracy.EXACT);
        assertThat(actual.value()).isCloseTo(expected.sse(), within(1e-10 * expected.sse()));
        for (int i = 0; i < coefficientCount; i++) {
            double scale = Math.sqrt(Math.abs(expected.hessian()[i][i]));
            assertThat(actual.gradient()[i])
                    .isCloseTo(expected.gradient()[i], within(1e-9 * scale * Math.sqrt(expected.sse())));
            for (int j = 0; j < coefficientCount; j++) {
                double tolerance = 1e-6 * scale * Math.sqrt(Math.abs(expected.hessian()[j][j]));
                assertThat(actual.hessian()[i][j]).isCloseTo(expected.hessian()[i][j], within(tolerance));
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"1, 1, 0, 50", "30, 15, 1, 61", "4, 40, 1, 3000", "64, 64, 0, 500"})
    void shiftedDerivativesMatchTheRecurrence(int p, int q, int meanCount, int rowCount) {
        Order order = Order.of(p, 0, q);
        double[] values = rescaleValues(simulateArma22(rowCount, 1), 1, 3);
        double[] coefficients =
                new Random(2).doubles((long) p + q + meanCount, -0.1, 0.1).toArray();

        Quadratic actual = ShiftedDerivatives.evaluate(values, order.factors().getFirst(), coefficients);

        assertExact(
                new Estimate(actual, Accuracy.EXACT, 0),
                evaluateRows(values, order, coefficients),
                coefficients.length);
    }

    @Test
    void rootBeyondTheLagsAndAwayFromOneIsNotEvaluated() {
        SummaryObjective objective =
                new SummaryObjective(LocalSeries.of(simulateArma22(100_000, 1), 2), Order.of(0, 0, 1), 1024);
        double[] coefficients = {0.996};

        assertThat(objective.evaluate(coefficients, Accuracy.EXACT)).isNull();
        assertThat(objective.predictAccuracy(coefficients, Double.NaN, 16_384)).isEqualTo(Accuracy.EXACT);
    }

    /** The root decays by 20 over the lags, but the omitted lagged products are 1e5 times SSE. */
    @Test
    void accuracyAccountsForThePersistenceOfTheSeries() {
        double[] values = simulateArma22(400_000, 1);
        Arrays.setAll(values, i -> values[i] + (i < 150_000 ? 0 : 1e5));
        Order order = Order.of(1, 0, 1);
        double[] coefficients = {1 - 1e-6, 0.98, 6e4};

        Estimate estimate =
                new SummaryObjective(LocalSeries.of(values, 3), order, 1024).evaluate(coefficients, Accuracy.EXACT);

        assertThat(estimate.accuracy()).isEqualTo(Accuracy.COARSE);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void rootOnTheBoundOfAnOverDifferencedOrderLosesNoDigits(int d) {
        double[] values = simulateArma22(1_000_000, 1);
        Order order = Order.of(0, d, 2);
        double[] theta = LagPolynomials.multiply(new double[] {1, 1e-6 - 1}, new double[] {1, d == 1 ? 0.5 : -0.99});
        double[] coefficients = Arrays.copyOfRange(theta, 1, 3);

        Estimate estimate =
                new SummaryObjective(LocalSeries.of(values, 3), order, 1024).evaluate(coefficients, Accuracy.EXACT);

        double expected = evaluateCompensated(values, order, coefficients, DerivativeOrder.VALUE)
                .sse();
        assertThat(estimate.sumOfSquares().value()).isCloseTo(expected, within(1e-13 * expected));
    }

    @Test
    void overDifferencedOrderBuildsOneLongSummary() {
        LocalSeries rows = LocalSeries.of(simulateArma22(200_000, 1), 2);
        List<ChunkTask> tasks = new ArrayList<>();
        InterceptedSeries series = new InterceptedSeries(rows, (task, inputs) -> {
            tasks.add(task);
            return rows.runTask(task, inputs);
        });
        double[] coefficients = {0.99};
        new SummaryObjective(series, Order.of(0, 1, 1), 1024).evaluate(coefficients, Accuracy.EXACT);
        tasks.clear();

        Estimate estimate =
                new SummaryObjective(series, Order.of(0, 1, 1), 16_384).evaluate(coefficients, Accuracy.EXACT);

        assertThat(estimate.accuracy()).isEqualTo(Accuracy.EXACT);
        assertThat(tasks).hasSize(1);
    }

    /** The MA polynomial has two real roots; equal ones select the Toeplitz form, and one next to 1 the energies. */
    @ParameterizedTest
    @CsvSource({"0, 0.3, -0.5", "0, 0.3, 0.3", "0, 0.999, -0.5", "3, 0.3, -0.5", "3, 0.3, 0.3", "3, 0.999, -0.5"})
    void undifferencedOrderOnAnIntegratedSeriesMatchesTheRows(double drift, double firstRoot, double secondRoot) {
        double[] values = integrateValues(rescaleValues(simulateArma22(500_000, 1), 1, drift));
        Order order = Order.of(3, 0, 2);
        double[] phi = LagPolynomials.multiply(
                new double[] {1, 1e-7 - 1}, LagPolynomials.multiply(new double[] {1, -0.998}, new double[] {1, 0.4}));
        double[] coefficients = {
            -phi[1], -phi[2], -phi[3], -firstRoot - secondRoot, firstRoot * secondRoot, 100 + drift * 1e7
        };

        Estimate estimate =
                new SummaryObjective(LocalSeries.of(values, 3), order, 1024).evaluate(coefficients, Accuracy.EXACT);

        Evaluation expected = evaluateCompensated(values, order, coefficients, DerivativeOrder.HESSIAN);
        assertThat(estimate.accuracy()).isEqualTo(Accuracy.EXACT);
        assertThat(estimate.sumOfSquares().value())
                .isCloseTo(expected.sse(), within((drift == 0 ? 1e-11 : 1e-7) * expected.sse()));
        // This direction keeps phi(1), so its curvature is a small difference between the Hessian's elements.
        double[] step = {1, -2, 1, 0, 0, 0};
        assertThat(estimate.sumOfSquares().moveBy(step).value())
                .isCloseTo(
                        new Quadratic(expected.preciseSse(), expected.preciseGradient(), expected.preciseHessian())
                                .moveBy(step)
                                .value(),
                        withinPercentage(1e-4));
    }

    /** The root decays by 3 over the lags. */
    @Test
    void extrapolatedFoldApproximatesTheRows() {
        Order order = Order.parse("(1,0,0)(0,1,1)[336]");
        double[] values = simulateArma22(2_000_000, 1);
        Arrays.setAll(values, i -> values[i] + 10 * Math.sin(2 * Math.PI * i / 336));
        double[] coefficients = {0.5, -0.996};

        Quadratic actual = new SummaryObjective(LocalSeries.of(values, 2), order, 262_144)
                .evaluate(coefficients, Accuracy.EXACT)
                .sumOfSquares();

        Evaluation expected = evaluateRows(values, order, coefficients);
        assertThat(actual.value()).isCloseTo(expected.sse(), withinPercentage(0.05));
        assertThat(actual.gradient()[1]).isCloseTo(expected.gradient()[1], withinPercentage(3.5));
        assertThat(actual.hessian()[0][0]).isCloseTo(expected.hessian()[0][0], withinPercentage(0.1));
        assertThat(actual.hessian()[1][1]).isCloseTo(expected.hessian()[1][1], withinPercentage(3));
    }

    private static Evaluation evaluateCompensated(
            double[] values, Order order, double[] coefficients, DerivativeOrder derivativeOrder) {
        return new SequentialObjective(MemorySegment.ofArray(values), order)
                .evaluate(DoubleDoubles.fromDoubles(coefficients), derivativeOrder, Precision.COMPENSATED);
    }

    private static Evaluation evaluateRows(double[] values, Order order, double[] coefficients) {
        return new SequentialObjective(MemorySegment.ofArray(values), order)
                .evaluate(coefficients, DerivativeOrder.HESSIAN);
    }
}
