package io.arimadb.model.estimator;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.UNSEEDED;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.FitAssertions.fitReadings;
import static io.arimadb.model.FitAssertions.fitReadingsSequentially;
import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.removeRuns;
import static io.arimadb.model.TestSeries.rescaleValues;
import static io.arimadb.model.TestSeries.simulateArma;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.regression.RegressionCase;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;
import org.hipparchus.util.MathArrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A mean at its bound is about a million times the residuals, so the likelihood's gradient in doubles is noisy. */
class MeanAtBoundTest {
    private static final String DAILY_ORDER = "(1,0,1)(1,0,0)[48]";

    @ParameterizedTest
    @ValueSource(ints = {447, 889})
    void chunkedFitMatchesSequentialFit(int seed) {
        double[] readings =
                removeRuns(integrateValues(simulateArma(16_500, seed, List.of(0.05), List.of(0.5))), 10, 3, seed);

        FittedModel actual = fitReadings(readings, "(2,0,1)", UNSEEDED, 165);
        FittedModel expected = fitReadingsSequentially(readings, "(2,0,1)", UNSEEDED.withSeedStates(true));

        assertThat(expected.atBoundary()).isTrue();
        assertRelativelyClose("coefficients", actual.coefficients(), expected.coefficients(), TOLERANCE);
    }

    /** Scaling the readings changes only their rounding errors. */
    @Test
    void noisySeasonalRidgeContinuesInCompensatedArithmetic() {
        double[] readings = simulateTwiceIntegrated(6000, 11);

        FittedModel actual = fitReadings(rescaleValues(readings, 3, 0), "(1,0,1)(1,0,0)[4]", FitOptions.DEFAULT, 1);

        assertSameArmaCoefficients(actual, fitReadings(readings, "(1,0,1)(1,0,0)[4]", FitOptions.DEFAULT, 1));
    }

    /** The gap is too long for the compensated row filter. */
    @Test
    void seasonalRegressionConvergesInDoubles() {
        double[] regressor = simulateArma(15_000, 100, List.of(0.9), List.of());
        double[] readings = MathArrays.ebeAdd(
                removeRuns(
                        integrateValues(
                                integrateValues(simulateArma(regressor.length, 2, List.of(0.05), List.of(0.5)))),
                        1,
                        150,
                        2),
                regressor);

        FittedModel model = RegressionCase.of(readings, regressor).fitChunked(DAILY_ORDER, FitOptions.DEFAULT, 1);

        assertThat(model.regression().coefficients()[0]).isCloseTo(1, within(0.05));
    }

    @Test
    @ExpectedToFail(
            value = "the series is too long for the compensated row filter",
            withExceptions = AssertionError.class)
    void noisyRidgeOfAVeryLongSeasonalSeriesDoesNotDependOnRounding() {
        int rowCount = 150_000;
        double[] readings = removeRuns(
                integrateValues(integrateValues(simulateArma(rowCount, rowCount, List.of(0.6), List.of(0.5)))),
                10,
                3,
                rowCount);

        assertSameArmaCoefficients(
                fitReadings(rescaleValues(readings, 3, 0), DAILY_ORDER, FitOptions.DEFAULT, 1),
                fitReadings(readings, DAILY_ORDER, FitOptions.DEFAULT, 1));
    }

    @Test
    void noisyRidgeOfALongSeasonalRegressionDoesNotDependOnRounding() {
        Random random = new Random(new SplittableRandom(1).nextLong());
        double[] readings = new double[20_000];
        double difference = 0;
        double lastNoise = 0;
        for (int row = 0; row < readings.length; row++) {
            double noise = random.nextGaussian();
            difference = 0.6 * difference + noise + 0.5 * lastNoise;
            lastNoise = noise;
            readings[row] = difference;
        }
        readings = integrateValues(integrateValues(readings));
        double[] regressor = new double[readings.length];
        for (int row = 0; row < readings.length; row++) {
            regressor[row] = (row == 0 ? 0 : 0.9 * regressor[row - 1]) + random.nextGaussian();
            readings[row] += 0.7 * regressor[row];
        }
        for (int gap = 0; gap < 10; gap++) {
            int start = 61 + random.nextInt(readings.length - 80);
            Arrays.fill(readings, start, start + 1 + random.nextInt(5), Double.NaN);
        }

        assertSameArmaCoefficients(
                RegressionCase.of(rescaleValues(readings, 3, 0), regressor)
                        .fitChunked(DAILY_ORDER, FitOptions.DEFAULT, 1),
                RegressionCase.of(readings, regressor).fitChunked(DAILY_ORDER, FitOptions.DEFAULT, 1));
    }

    private static double[] simulateTwiceIntegrated(int rowCount, int seed) {
        return removeRuns(
                integrateValues(integrateValues(simulateArma(rowCount, seed, List.of(0.05), List.of(0.5)))),
                3,
                1,
                seed);
    }

    private static void assertSameArmaCoefficients(FittedModel actual, FittedModel expected) {
        int count = expected.order().getCoefficientCount();
        assertRelativelyClose(
                "coefficients",
                Arrays.copyOf(actual.coefficients(), count),
                Arrays.copyOf(expected.coefficients(), count),
                TOLERANCE);
    }

    /** A seasonal order has no compensated form, so neither evaluator may take steps that follow its own noise. */
    @Test
    void chunkedSeasonalFitMatchesSequentialFit() {
        double[] steps = rescaleValues(simulateArma(16_500, 2294, List.of(), List.of()), 1, 0.1);
        double[] readings = removeRuns(integrateValues(steps), 10, 3, 2294);

        FittedModel actual = fitReadings(readings, "(2,0,1)(1,0,1)[4]", FitOptions.DEFAULT, 165);
        FittedModel expected = fitReadingsSequentially(readings, "(2,0,1)(1,0,1)[4]", FitOptions.DEFAULT);

        assertThat(expected.atBoundary()).isTrue();
        assertRelativelyClose("coefficients", actual.coefficients(), expected.coefficients(), TOLERANCE);
    }
}
