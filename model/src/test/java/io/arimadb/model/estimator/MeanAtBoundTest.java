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

import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A mean at its bound is about a million times the residuals, so the likelihood's gradient in doubles is noisy. */
class MeanAtBoundTest {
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
