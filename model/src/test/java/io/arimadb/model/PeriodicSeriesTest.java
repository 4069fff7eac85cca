package io.arimadb.model;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.FitAssertions.fitChunked;
import static io.arimadb.model.FitAssertions.fitSequential;
import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.simulateArma;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.FitOptions.InitialValues;
import io.arimadb.model.forecast.Forecaster;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Orders whose minimum has several roots on the unit circle. */
class PeriodicSeriesTest {
    @ParameterizedTest
    @EnumSource
    void pureArOrdersCompleteOnAFixedCycle(InitialValues initialValues) {
        FitOptions options = FitOptions.DEFAULT.withInitialValues(initialValues);
        for (int seed = 1; seed <= 12; seed++) {
            double[] cycle = new Random(-seed).doubles(12, -2000, 2000).toArray();
            double[] values = simulateArma(500, seed, List.of(), List.of());
            Arrays.setAll(values, row -> values[row] + cycle[row % cycle.length]);

            FittedModel model = fitChunked(values, "(13,0,0)", options, 7);

            // The seasonal difference is within that order, and has twice the variance of the noise.
            assertThat(model.getResidualVariance())
                    .isLessThan(1.01 * fitSequential(values, "(0,1,0)[12]").getResidualVariance());
            assertRelativelyClose(
                    "seed " + seed,
                    model.coefficients(),
                    fitSequential(values, "(13,0,0)", options).coefficients(),
                    TOLERANCE);
        }
    }

    /** Many coefficients reproduce such a cycle, but all give one forecast. */
    @ParameterizedTest
    @EnumSource
    void pureArOrdersContinueACycleWithoutNoise(InitialValues initialValues) {
        FitOptions options = FitOptions.DEFAULT.withInitialValues(initialValues);
        for (IntToDoubleFunction cycle : List.<IntToDoubleFunction>of(
                row -> 10 + StrictMath.sin(Math.PI * (row % 12) / 6), row -> row % 12 < 4 ? 5 : 0)) {
            double[] values = IntStream.range(0, 500).mapToDouble(cycle).toArray();

            FittedModel model = fitChunked(values, "(13,0,0)", options, 7);

            assertThat(Forecaster.forecast(model, 48, 0.95))
                    .allSatisfy(step -> assertThat(step.forecast())
                            .isCloseTo(cycle.applyAsDouble(values.length + step.step() - 1), within(1e-4)));
            assertRelativelyClose(
                    "coefficients",
                    model.coefficients(),
                    fitSequential(values, "(13,0,0)", options).coefficients(),
                    TOLERANCE);
        }
    }

    /** The residuals are so small that the last bit of the mean changes SSE measurably. */
    @Test
    void cycleWithoutNoiseGetsTheSameMeanOnAnyChunks() {
        for (int seed = 1; seed <= 6; seed++) {
            double[] cycle = new Random(seed).doubles(3, -1000, 1000).toArray();
            double[] values = IntStream.range(0, 20_000)
                    .mapToDouble(row -> cycle[row % cycle.length])
                    .toArray();

            assertThat(fitChunked(values, "(5,0,0)", FitOptions.DEFAULT, 5).coefficients())
                    .isEqualTo(fitSequential(values, "(5,0,0)").coefficients());
        }
    }

    @Test
    void longCycleTakesFewPasses() {
        for (int seed = 1; seed <= 6; seed++) {
            double[] cycle = new Random(-seed).doubles(24, -200, 200).toArray();
            double[] values = simulateArma(500, seed, List.of(), List.of());
            Arrays.setAll(values, row -> values[row] + cycle[row % cycle.length]);

            assertThat(fitChunked(values, "(25,0,0)", FitAssertions.UNSEEDED, 1).passCount())
                    .isLessThanOrEqualTo(50);
        }
    }

    @Test
    void twoMissingDifferencesTakeFewPasses() {
        double[] values = integrateValues(integrateValues(simulateArma(30_000, 1, List.of(), List.of())));

        assertThat(fitChunked(values, "(5,0,5)", FitOptions.DEFAULT, 1).passCount())
                .isLessThanOrEqualTo(100);
    }
}
