package io.arimadb.model.estimator;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.UNSEEDED;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.FitAssertions.fitReadings;
import static io.arimadb.model.FitAssertions.fitReadingsSequentially;
import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.removeRuns;
import static io.arimadb.model.TestSeries.simulateArma;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.FittedModel;
import java.util.List;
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
}
