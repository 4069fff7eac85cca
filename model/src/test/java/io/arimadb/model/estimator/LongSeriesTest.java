package io.arimadb.model.estimator;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.FitAssertions.fitChunked;
import static io.arimadb.model.FitAssertions.fitSequential;
import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.simulateArma22;

import io.arimadb.model.FitOptions;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Series with more than one reference chunk. */
class LongSeriesTest {
    /** A missing difference gives this order several minima, and the summaries of these chunks select others than the reference's. */
    @ParameterizedTest
    @CsvSource({"1091656, 322, 5", "1091524, 490, 4"})
    void minimumOfTheSummaryDoesNotDependOnTheChunks(int rowCount, int seed, int chunkCount) {
        double[] values = integrateValues(integrateValues(simulateArma22(rowCount, seed)));

        assertRelativelyClose(
                "coefficients",
                fitChunked(values, "(0,1,2)", FitOptions.DEFAULT, chunkCount).coefficients(),
                fitSequential(values, "(0,1,2)").coefficients(),
                TOLERANCE);
    }
}
