package io.arimadb.model.start;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arimadb.model.FitAssertions;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.NarrowVectors;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.LocalSeries;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SpectralRunsTest {
    private static final int ROW_COUNT = 20_001;
    private static final double STEP = 1e-6;

    /** The exact exploration ends at these coefficients, whose log-likelihood is 50 units above the fit's. */
    @Test
    @ExpectedToFail(value = "journal/spectral-starts.md", withExceptions = AssertionError.class)
    void fitIsNoWorseThanTheExactExploration() {
        double[] values = new double[5000];
        new SeriesGenerator(new SeriesSpec(
                        values.length, List.of(0.8), 0, List.of(), 0, 1, 21, false, SeriesSpec.Shape.LOAD))
                .generateValues(values, values.length);
        double[] coefficients = {1.718032527, -0.595922625, -0.203015420, -2.369235442, 1.891775154, -0.477697903};
        double expected = new SequentialObjective(MemorySegment.ofArray(values), Order.parse("(3,2,3)"))
                .evaluate(coefficients, DerivativeOrder.VALUE)
                .sse();

        assertThat(FitAssertions.fitSequential(values, "(3,2,3)").sumOfSquares())
                .isLessThan(1.0001 * expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (3,0,2)                        | 0.5 -0.3 0.1 0.4 0.2
            (1,1,1)                        | 0.3 -0.99
            (0,0,0)(2,0,2)[7]              | 0.2 0.1 -0.5 0.2
            (2,0,1)(0,1,1)[48]             | 0.5 -0.3 0.4 -0.6
            (1,0,1)(1,0,1)[12](1,0,1)[84]  | 0.5 0.4 0.6 -0.3 0.4 -0.2
            (1,0,0)(1,0,0)[4](0,0,1)[6]    | 0.5 0.3 0.4
            """)
    void approximationIsNearTheSumOfSquaresAndHasItsOwnDerivatives(String orderText, String coefficientText) {
        Order order = Order.parse(orderText);
        double[] coefficients = Arrays.stream(coefficientText.split(" "))
                .mapToDouble(Double::parseDouble)
                .toArray();
        double[] values = createSeasonalValues(ROW_COUNT);
        WhittleObjective objective =
                new WhittleObjective(BinnedSpectrum.of(LocalSeries.of(values, 1), ModelSpec.of(order)), order);

        Quadratic expansion = evaluate(objective, coefficients, 0, 0);

        double exact = new SequentialObjective(MemorySegment.ofArray(values), order)
                .evaluate(coefficients, DerivativeOrder.VALUE)
                .sse();
        assertThat(expansion.value()).isCloseTo(exact, withinPercentage(1.5));
        for (int i = 0; i < coefficients.length; i++) {
            Quadratic above = evaluate(objective, coefficients, i, STEP);
            Quadratic below = evaluate(objective, coefficients, i, -STEP);
            assertThat(expansion.gradient()[i])
                    .isCloseTo((above.value() - below.value()) / (2 * STEP), within(1e-6 * exact));
            for (int j = 0; j < coefficients.length; j++) {
                assertThat(expansion.hessian()[i][j])
                        .isCloseTo((above.gradient()[j] - below.gradient()[j]) / (2 * STEP), within(1e-5 * exact));
            }
        }
    }

    /** The expected log-likelihoods come from runs that explore the exact sum of squares. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
(0,1,0) | -338602.1456531646
(0,1,1) | -321165.00341000786
(0,1,2) | -316330.744110797
(1,1,0) | -315884.7188152299
(1,1,1) | -314381.2211684638
(1,1,2) | -314352.24191394076
(2,1,0) | -314692.8231648818
(2,1,1) | -314329.697284025
(2,1,2) | -313356.9667793281
(3,1,0) | -314357.3232862753
(3,1,1) | -313596.7384380437
(3,1,2) | -313178.14816254604
(0,0,0)(0,1,1)[48] | -408028.5069018583
(0,0,0)(1,1,1)[48] | -402437.62632417225
(0,0,1)(0,1,1)[48] | -372526.95810590975
(0,0,1)(1,1,1)[48] | -367383.12946926313
(1,0,0)(0,1,1)[48] | -290389.59567747125
(1,0,0)(1,1,1)[48] | -287606.89473610796
(1,0,1)(0,1,1)[48] | -271869.3919671698
(1,0,1)(1,1,1)[48] | -270020.54873325967
(2,0,0)(0,1,1)[48] | -262113.72423769085
(2,0,0)(1,1,1)[48] | -260697.24310144573
(2,0,1)(0,1,1)[48] | -261267.31850157032
(2,0,1)(1,1,1)[48] | -260084.60250362306
(1,0,0)(1,0,1)[48](0,1,1)[336] | -273782.91791800625
(1,0,1)(1,0,1)[48](0,1,1)[336] | -259403.26239972026
""")
    void fitsOfRealLoadAreAsGoodAsWithoutTheSpectrum(String orderText, double expectedLogLikelihood) {
        LocalSeries series = LocalSeries.of(TestSeries.readDemand("vic_elec"), 1);
        Order order = Order.parse(orderText);

        assertThat(BinnedSpectrum.supportsOrder(series, order)).isTrue();
        assertThat(Estimator.fit(series, order, FitOptions.DEFAULT, FitListener.NONE)
                        .getLogLikelihood())
                .isGreaterThan(expectedLogLikelihood - 1e-6);
    }

    /** The first rows dominate such a sum of squares, and the spectrum alone leads to a minimum that is thousands of units worse. */
    @Test
    void underDifferencedOrderIsExploredOnTheExactSumOfSquares() {
        double[] values = TestSeries.integrateValues(TestSeries.integrateValues(TestSeries.simulateAr1(ROW_COUNT, 1)));
        LocalSeries series = LocalSeries.of(values, 1);
        Order order = Order.of(0, 0, 3);

        // From runs that explore the exact sum of squares.
        double expectedLogLikelihood = -267009.8817601652;

        assertThat(Estimator.fit(series, order, FitOptions.DEFAULT, FitListener.NONE)
                        .getLogLikelihood())
                .isGreaterThan(expectedLogLikelihood - 1e-3);
    }

    @Tag("process")
    @ParameterizedTest
    @ValueSource(ints = {16, 32})
    void narrowerVectorsGiveIdenticalBits(int vectorBytes) throws IOException {
        int expectedBytes = Math.min(vectorBytes, ChunkValues.SPECIES.vectorByteSize());
        assertThat(NarrowVectors.runMain(SpectralRunsTest.class, vectorBytes))
                .contains(List.of(expectedBytes, hashResults()).toString());
    }

    /** The child process of {@link #narrowerVectorsGiveIdenticalBits}. */
    public static void main(String[] arguments) {
        System.out.println(List.of(ChunkValues.SPECIES.vectorByteSize(), hashResults()));
    }

    private static int hashResults() {
        Order order = Order.parse("(2,0,2)(1,0,1)[12](0,0,1)[84]");
        double[] coefficients = {0.5, -0.3, 0.4, 0.2, 0.6, -0.3, -0.2};
        double[] values = createSeasonalValues(5003);
        WhittleObjective objective =
                new WhittleObjective(BinnedSpectrum.of(LocalSeries.of(values, 1), ModelSpec.of(order)), order);
        return Arrays.deepHashCode(new Object[] {
            evaluate(objective, coefficients, 0, 0).hessian(),
            AdjointExpansion.evaluate(values, order, coefficients).hessian()
        });
    }

    private static double[] createSeasonalValues(int rowCount) {
        return TestSeries.applyFactor(TestSeries.simulateArma22(rowCount, 1), 12, 0.6, -0.3);
    }

    private static Quadratic evaluate(WhittleObjective objective, double[] coefficients, int index, double change) {
        double[] changed = coefficients.clone();
        changed[index] += change;
        double[] gradient = new double[changed.length];
        double[][] hessian = new double[changed.length][changed.length];
        return new Quadratic(objective.evaluate(changed, gradient, hessian), gradient, hessian);
    }
}
