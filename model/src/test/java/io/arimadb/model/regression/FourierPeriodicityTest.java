package io.arimadb.model.regression;

import static io.arimadb.model.TestSeries.removeRuns;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.Transform;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.SeriesRows;
import java.time.Instant;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares the sums that use the periodicity of Fourier terms with those that read every term at every row. */
class FourierPeriodicityTest {

    private static final int ROW_COUNT = 20_000;
    private static final long HALF_HOUR = TimeGrid.MICROS_PER_DAY / 48;
    private static final long FIRST_KEY = Instant.parse("2014-01-01T00:00:00Z").getEpochSecond() * 1_000_000;
    private static final TimeGrid GRID =
            new TimeGrid(TimeGrid.Kind.FIXED, HALF_HOUR, 0, TimeGrid.MICROS_PER_DAY, 0, "");

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "(0,1,0) | 0.1 | 0 | UTC",
                "(2,1,1) | 0.5 -0.2 -0.9 | 8 | Australia/Melbourne",
                "(1,0,2) | 0.5 -0.2 0.4 20 | 200 | UTC",
                "(1,0,1)(0,1,1)[7] | 0.5 0.3 -0.4 | 3 | Europe/Berlin"
            })
    void steadyRunsGiveTheProductsOfAllFilteredColumns(String text, String coefficientText, int gapCount, String zone) {
        Order order = Order.parse(text);
        double[] errors = removeRuns(RegressionCase.simulateErrors(order, ROW_COUNT), gapCount, 5, 1);
        Arrays.fill(errors, 9000, gapCount == 0 ? 9000 : 9900, Double.NaN);
        RegressionSeries series =
                RegressionCase.simulate(errors, "48:3; 12:6; 32:1").createSeries(order, 1);
        SeriesRows integerRows = series.rows().readRows(0, (int) series.rows().getRowCount());
        List<double[]> columns = new ArrayList<>(integerRows.columns());
        columns.set(
                Design.TIME_COLUMN,
                Arrays.stream(columns.get(Design.TIME_COLUMN))
                        .map(time -> FIRST_KEY + HALF_HOUR * time)
                        .toArray());
        SeriesRows rows = new SeriesRows(columns, integerRows.mask());
        Design design = Design.of(series.spec(), null, GRID, ZoneId.of(zone));
        double[] arma = Arrays.stream(coefficientText.split(" "))
                .mapToDouble(Double::parseDouble)
                .toArray();

        double[] expected = sumProducts(design, order, arma, rows);
        double[] actual = sumProducts(design.withThirdVersion(), order, arma, rows);

        int columnCount = design.countTerms() + 2;
        assertThat(actual).isNotEqualTo(expected);
        assertSamePairs(actual, expected, columnCount, 1);
        for (int index = expected.length - columnCount; index < expected.length; index++) {
            assertThat(actual[index]).isCloseTo(expected[index], within(1e-11 * expected[index]));
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"(0,1,0) | 48:2; 4:2 | ", "(0,0,0) | 24:1; 1753.164:2 | weather", "(0,1,0)(0,1,0)[7] | 48:2 | "})
    void derivedLaggedProductsEqualThoseOfTheRows(String text, String fourier, @Nullable String tableName) {
        Order order = Order.parse(text);
        RegressionSeries series = RegressionCase.simulate(RegressionCase.simulateErrors(order, ROW_COUNT), fourier)
                .withOptions(Transform.NONE, tableName, RegressionSpec.Method.JOINT)
                .createSeries(order, 3);
        LeastSquares solution = LeastSquares.estimate(series, FitOptions.DEFAULT.getSpec(order), Set.of());
        // Away from the solution, the errors are correlated with the terms.
        LeastSquares pilot = new LeastSquares(
                solution.model(),
                Arrays.stream(solution.coefficients()).map(value -> value + 1).toArray(),
                solution.mean(),
                Set.of());

        CrossSummary expected = CrossSummary.of(series, pilot, 1024);
        CrossSummary actual = CrossSummary.of(series.withVersion(EstimatorVersion.THIRD), pilot, 1024);

        assertThat(actual.productDifferences()).isNotEqualTo(expected.productDifferences());
        assertSamePairs(
                actual.productDifferences(),
                expected.productDifferences(),
                expected.task().getColumnCount(),
                1024);
    }

    @ParameterizedTest
    @CsvSource({
        "UTC, 20000, 20001, true",
        "UTC, 20000, 20000, false",
        "Asia/Tokyo, 20000, 20001, true",
        "Europe/Berlin, 2000, 2001, true",
        "Europe/Berlin, 20000, 20001, false"
    })
    void positionsAreConsecutiveWithoutSkippedTimesOrClockChanges(
            String zone, int stepCount, int rowCount, boolean expected) {
        FourierClock clock = new FourierClock(
                new Design(Transform.NONE, 0, null, FourierTerms.parse("48:1"), GRID, ZoneId.of(zone), 0, true));

        assertThat(clock.isConsecutive(FIRST_KEY, FIRST_KEY + stepCount * HALF_HOUR, rowCount))
                .isEqualTo(expected);
    }

    /** The first 3,000 rows only start the filter. */
    private static double[] sumProducts(Design design, Order order, double[] arma, SeriesRows rows) {
        double[] coefficients =
                IntStream.range(0, design.countTerms()).mapToDouble(Math::cos).toArray();
        GramAccumulator accumulator = new GramAccumulator(
                new GramTask(design, new LikelihoodSpec(order, false), arma, coefficients, true, 0), design, true);
        for (int start = 0; start < rows.getRowCount(); start += 1000) {
            accumulator.consumeRows(rows.slice(start, Math.min(rows.getRowCount(), start + 1000)), start >= 3000);
        }
        return accumulator.getSums();
    }

    /** The arrays start with {@code lagCount} products for each pair of columns. */
    private static void assertSamePairs(double[] actual, double[] expected, int columnCount, int lagCount) {
        double[] norms = new double[columnCount];
        Arrays.setAll(norms, column -> Math.sqrt(expected[(CrossSpectra.countPairs(column + 1) - 1) * lagCount]));
        for (int i = 0, start = 0; i < columnCount; i++) {
            for (int j = 0; j <= i; j++, start += lagCount) {
                assertThat(Arrays.copyOfRange(actual, start, start + lagCount))
                        .as("columns %d and %d", i, j)
                        .containsExactly(
                                Arrays.copyOfRange(expected, start, start + lagCount),
                                within(1e-11 * norms[i] * norms[j]));
            }
        }
    }
}
