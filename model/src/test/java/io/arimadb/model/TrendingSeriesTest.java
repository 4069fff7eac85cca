package io.arimadb.model;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.FitAssertions.fitChunked;
import static io.arimadb.model.FitAssertions.fitSequential;
import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.rescaleValues;
import static io.arimadb.model.TestSeries.simulateArma;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.arimadb.model.FitOptions.InitialValues;
import io.arimadb.model.iteration.SequentialObjective;
import io.arimadb.model.kernel.DerivativeOrder;
import java.lang.foreign.MemorySegment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Orders without differencing fit series that need it, although an AR root approaches 1 and the mean diverges. */
class TrendingSeriesTest {
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
                    (2,0,1);            1; 300000; 1
                    (3,0,2);            1; 300000; 2
                    (1,0,0)(1,0,0)[12]; 1;  30000; 3
                    (3,0,0);            2; 200000; 7
                    (2,0,2);            2;  30000; 4
                    """)
    void findsTheInnovationsChunkedAndSequentially(String order, int integrationCount, int rowCount, long seed) {
        double[] values = rescaleValues(simulateNoise(rowCount, seed), 1, integrationCount == 1 ? 0.1 : 0);
        for (int i = 0; i < integrationCount; i++) {
            values = integrateValues(values);
        }
        for (InitialValues initialValues : InitialValues.values()) {
            FitOptions options = FitOptions.DEFAULT.withInitialValues(initialValues);
            FittedModel chunked = fitChunked(values, order, options, 13);
            assertRelativelyClose(
                    order,
                    chunked.coefficients(),
                    fitSequential(values, order, options).coefficients(),
                    TOLERANCE);
            assertThat(chunked.getResidualVariance()).isCloseTo(1, within(0.03));
            // The stored coefficients are rounded to doubles, and must still be the model that was fitted.
            double storedSse = new SequentialObjective(MemorySegment.ofArray(values), chunked.order())
                    .evaluate(chunked.coefficients(), DerivativeOrder.VALUE)
                    .sse();
            assertThat(storedSse).isCloseTo(chunked.sumOfSquares(), withinPercentage(1e-3));
        }
    }

    /** A random walk with drift is the limit of an AR(1) whose root approaches 1 at a fixed intercept. */
    @Test
    void shortSteepTrendFitsAsWellAsADrift() {
        double[] values = integrateValues(rescaleValues(simulateNoise(80, 1), 1, 5));
        FittedModel drift = fitSequential(values, "(0,1,0)", FitOptions.DEFAULT.withIncludeMean(true));
        assertThat(fitChunked(values, "(1,0,0)", FitOptions.DEFAULT, 3).sumOfSquares())
                .isLessThan(1.001 * drift.sumOfSquares());
    }

    private static double[] simulateNoise(int rowCount, long seed) {
        return simulateArma(rowCount, seed, List.of(), List.of());
    }
}
