package io.arimadb.model.diagnostics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.FitOptions;
import io.arimadb.model.TestSeries;
import io.arimadb.model.forecast.EstimateTask;
import io.arimadb.model.forecast.EstimateTask.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class ReadingEstimatesTest {
    private static final double[] NO_COEFFICIENTS = {};

    /** The smoothed random walk is a straight line, with the variance of a Brownian bridge. */
    @Test
    void gapsOfARandomWalkAreBridgesUpToTheLengthLimit() {
        double[] values = TestSeries.integrateValues(TestSeries.simulateArma(70_000, 1, List.of(), List.of()));
        int[][] gaps = {{1, 1}, {3, 300}, {400, EstimateTask.MAX_GAP_LENGTH}, {59_001, 2}, {69_990, 9}};
        for (int[] gap : gaps) {
            Arrays.fill(values, gap[0], gap[0] + gap[1], Double.NaN);
        }
        // The marked rows shorten the second of these gaps.
        Arrays.fill(values, 10_000, 10_001 + EstimateTask.MAX_GAP_LENGTH, Double.NaN);
        Arrays.fill(values, 30_000, 59_000, Double.NaN);

        EstimatePage page = EstimateFixture.create(values, "(0,1,0)", NO_COEFFICIENTS, FitOptions.Method.CSS, 9)
                .computeAll(Kind.FILL, 0.95);

        assertThat(page.skippedGapCount()).isEqualTo(2);
        assertThat(page.keys())
                .isEqualTo(Arrays.stream(gaps)
                        .flatMapToLong(gap -> LongStream.range(gap[0], gap[0] + gap[1]))
                        .toArray());
        int index = 0;
        for (int[] gap : gaps) {
            for (int step = 1; step <= gap[1]; step++, index++) {
                double share = step / (gap[1] + 1.0);
                assertThat(page.estimates()[index])
                        .isCloseTo((1 - share) * values[gap[0] - 1] + share * values[gap[0] + gap[1]], within(1e-9));
                assertThat(page.standardErrors()[index]).isCloseTo(Math.sqrt(step * (1 - share)), within(1e-9));
            }
        }
    }

    @Test
    void segmentThatHasOnlyLagRowsLeavesItsGapsUnknown() {
        double[] values = TestSeries.simulateAr1(20_000, 2);
        Arrays.fill(values, 10_000, 19_995, Double.NaN);
        values[19_997] = Double.NaN;

        EstimatePage page = EstimateFixture.create(values, "(0,1,0)[12]", NO_COEFFICIENTS, FitOptions.Method.CSS, 2)
                .computeAll(Kind.FILL, 0.95);

        assertThat(page.keys()).containsExactly(19_997);
        assertThat(page.estimates()[0]).isNaN();
    }

    @ParameterizedTest
    @EnumSource(Kind.class)
    void estimatesDoNotDependOnChunks(Kind kind) {
        double[] values = TestSeries.removeRuns(
                TestSeries.applyFactor(TestSeries.simulateArma22(40_000, 3), 12, 1, -0.7), 1500, 5, 4);
        Function<Integer, EstimatePage> estimator = chunkCount -> EstimateFixture.create(
                        values,
                        "(2,0,1)(0,1,1)[12]",
                        new double[] {0.5, -0.3, 0.4, -0.7},
                        FitOptions.Method.CSS,
                        chunkCount)
                .computeAll(kind, 0.9);

        EstimatePage expected = estimator.apply(1);
        EstimatePage actual = estimator.apply(11);

        assertThat(actual.keys()).hasSizeGreaterThan(2000).isEqualTo(expected.keys());
        assertThat(actual.estimates()).containsExactly(expected.estimates(), within(1e-5));
        assertThat(actual.standardErrors()).containsExactly(expected.standardErrors(), within(1e-9));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 70})
    void pagesHaveEveryAnomalyOnce(int chunkCount) {
        double[] values = TestSeries.simulateAr1(300_000, 5);
        long[] expectedKeys = IntStream.range(1, values.length)
                .filter(row -> Math.abs(values[row] - 0.6 * values[row - 1]) > 0.6744897501960817)
                .asLongStream()
                .toArray();

        EstimatePage page = EstimateFixture.create(
                        values, "(1,0,0)", new double[] {0.6}, FitOptions.Method.CSS, chunkCount)
                .computeAll(Kind.ANOMALY, 0.5);

        assertThat(page.laterPages()).hasSize(3);
        assertThat(page.keys()).isEqualTo(expectedKeys);
        assertThat(page.readings())
                .isEqualTo(Arrays.stream(expectedKeys)
                        .mapToDouble(key -> values[(int) key])
                        .toArray());
    }

    @ParameterizedTest
    @CsvSource({"-5, 2", "95, 105", "101, 103", "0, 9999", "5000, 6000", "-9, -1"})
    void timesSelectTheEstimatesOfAllRows(long firstKey, long lastKey) {
        double[] values = TestSeries.removeRuns(TestSeries.simulateAr1(1000, 6), 100, 4, 7);
        EstimateFixture fixture =
                EstimateFixture.create(values, "(1,0,0)", new double[] {0.6}, FitOptions.Method.CSS, 200);

        for (Kind kind : Kind.values()) {
            assertThat(fixture.computePage(
                                    new EstimateQuery(kind, 0.1, firstKey, lastKey, ReadingEstimates.PAGE_LENGTH, null))
                            .keys())
                    .isEqualTo(Arrays.stream(fixture.computeAll(kind, 0.1).keys())
                            .filter(key -> key >= firstKey && key <= lastKey)
                            .toArray());
        }
    }
}
