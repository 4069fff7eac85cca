package io.arimadb.model;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.FitAssertions.fitChunked;
import static io.arimadb.model.FitAssertions.fitSequential;
import static io.arimadb.model.TestSeries.simulateArma;
import static io.arimadb.model.TestSeries.simulateArma22;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The boundary mismatch that repeated unit roots leave never yields a model that differs from the sequential one. */
class RoundingErrorTest {
    private static final int ROW_COUNT = 100_000;

    /** In doubles, each case ends with an error above the tolerance. */
    @ParameterizedTest
    @CsvSource({"100000, 5, 200", "300000, 7, 7"})
    void agreesWhenMismatchDominatesTheNewtonStep(int rowCount, long seed, int chunkCount) {
        assertFitsAgree(simulateNoiseFromZero(rowCount, seed), "(2,2,3)", chunkCount);
    }

    @ParameterizedTest
    @ValueSource(strings = {"(1,2,2)", "(0,3,3)", "(0,1,1)(0,1,1)[12]"})
    void completesOnRepeatedUnitRoots(String order) {
        assertFitsAgree(simulateNoiseFromZero(ROW_COUNT, 1), order, 200);
    }

    @Test
    void zeroStartReachesTheSameMinimumWheneverItSwitchesPrecision() {
        double[] values = new double[7787];
        new SeriesGenerator(new SeriesSpec(
                        values.length, List.of(), 2, List.of(), 0, 1, 1727, false, SeriesSpec.Shape.ARIMA))
                .generateValues(values, values.length);
        FitOptions options = FitOptions.DEFAULT.withInitialValues(FitOptions.InitialValues.ZERO);
        for (String order : List.of("(0,0,4)", "(0,0,5)")) {
            assertRelativelyClose(
                    order,
                    fitChunked(values, order, options, 9).coefficients(),
                    fitSequential(values, order, options).coefficients(),
                    TOLERANCE);
        }
    }

    /** Subtracting the level is exact, and changes only the mean of the minimum. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            (1,0,0) | 1.1e13 | 0     | false
            (1,0,1) | 1.1e10 | 0     | true
            (2,1,2) | 0      | 1.1e9 | false
            """)
    void lastBitOfAHugeMeanMovesNoCoefficient(String order, double level, double slope, boolean isDifferenced) {
        double[] noise = simulateArma(ROW_COUNT, 1, List.of(), isDifferenced ? List.of(-1.0) : List.of());
        double[] values = new double[ROW_COUNT];
        Arrays.setAll(values, row -> level + slope * row + noise[row]);
        Arrays.setAll(noise, row -> values[row] - (level + slope * row));
        FitOptions options = FitOptions.DEFAULT.withIncludeMean(true);
        int count = Order.parse(order).getCoefficientCount();
        double[] expected = Arrays.copyOf(fitSequential(noise, order, options).coefficients(), count);

        for (FittedModel model : List.of(
                fitSequential(values, order, options),
                fitChunked(values, order, options, 1),
                fitChunked(values, order, options, 7))) {
            assertRelativelyClose(order, Arrays.copyOf(model.coefficients(), count), expected, TOLERANCE);
        }
    }

    @Test
    void addsNoPassToAnOrdinaryOrder() {
        FittedModel model = fitChunked(simulateArma22(ROW_COUNT, 1), "(2,0,2)", FitOptions.DEFAULT, 200);
        assertThat(model.passCount()).isEqualTo(1);
    }

    @Test
    void addsNoPassAtASimpleUnitRoot() {
        FittedModel model = fitChunked(simulateNoiseFromZero(ROW_COUNT, 2), "(0,1,1)", FitOptions.DEFAULT, 200);
        assertThat(model.passCount()).isLessThanOrEqualTo(2 * (model.iterationCount() + 1));
    }

    private static void assertFitsAgree(double[] values, String order, int chunkCount) {
        FittedModel chunked = fitChunked(values, order, FitOptions.DEFAULT, chunkCount);
        assertRelativelyClose(
                order, chunked.coefficients(), fitSequential(values, order).coefficients(), TOLERANCE);
    }

    /** Zero conditioning rows put the minimum of an over-differenced order on the invertibility bound. */
    private static double[] simulateNoiseFromZero(int rowCount, long seed) {
        double[] values = simulateArma(rowCount, seed, List.of(), List.of());
        Arrays.fill(values, 0, 30, 0);
        return values;
    }
}
