package io.arimadb.model.regression;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.TestSeries.removeRuns;
import static io.arimadb.model.TestSeries.rescaleValues;
import static io.arimadb.model.TestSeries.simulateArma22;
import static io.arimadb.model.regression.RegressionCase.listCoefficients;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.model.FitAssertions;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.Transform;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.SequentialFilter;
import io.arimadb.model.readings.TimeGrid;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.SeriesRows;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RegressionEstimatorTest {
    private static final int ROW_COUNT = 6000;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "(0,0,0)              | CSS | 0  | 1   | 24:2",
                "(2,0,2)              | CSS | 0  | 1   | 24:2; 365.25:1",
                "(2,1,1)              | ML  | 0  | 1   | 24:1",
                "(1,2,1)              | CSS | 0  | 1   | 24:1",
                "(2,0,1)              | CSS | 60 | 3   | 24:2",
                "(1,1,1)              | CSS | 3  | 300 | 24:2",
                "(1,0,1)(1,0,1)[12]   | CSS | 0  | 1   | 24:1",
                "(1,0,0)(0,1,1)[7]    | CSS | 40 | 2   | 24:1",
                "(1,0,0)(1,0,0)[12]   | ML  | 3  | 300 | 24:1"
            })
    void chunkedFitMatchesSequentialFit(
            String order, FitOptions.Method method, int gapCount, int gapLength, String fourier) {
        RegressionCase data = RegressionCase.simulate(
                removeRuns(simulateErrors(Order.parse(order)), gapCount, gapLength, 5), fourier);
        FitOptions options = FitOptions.DEFAULT.withMethod(method);

        FittedModel expected = data.fitSequentially(order, options);

        assertThat(expected.regression().coefficients()[0])
                .isCloseTo(0.7, within(4 * expected.regression().standardErrors()[0]));
        assertSameModel(data.fitChunked(order, options, 1), expected);
        assertSameModel(data.fitChunked(order, options, 13), expected);
        assertSameModel(
                data.withOptions(Transform.NONE, "weather", RegressionSpec.Method.JOINT)
                        .fitChunked(order, options, 5),
                expected);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"(2,1,2) | 0", "(1,2,1) | 2", "(1,0,1) | 2"})
    void levelOfTheErrorsChangesOnlyTheMean(String order, int gapCount) {
        double[] errors = removeRuns(TestSeries.simulateArma(150, 1, List.of(0.5), List.of(0.3)), gapCount, 2, 1);
        FittedModel expected = RegressionCase.simulate(errors, "24:1").fitChunked(order, FitOptions.DEFAULT, 4);
        if (expected.hasMean()) {
            expected.coefficients()[expected.coefficients().length - 1] += 1e7;
        }

        FittedModel model = RegressionCase.simulate(TestSeries.rescaleValues(errors, 1, 1e7), "24:1")
                .fitChunked(order, FitOptions.DEFAULT, 4);

        assertThat(RegressionCase.listCoefficients(model))
                .containsExactly(RegressionCase.listCoefficients(expected), within(1e-6));
        assertThat(model.lastValues()[0] - 1e7).isCloseTo(expected.lastValues()[0], within(1e-4));
    }

    /** The mean diverges as the AR root approaches 1, which leaves a long, curved valley. */
    @Test
    void trendWithoutDifferencesConvergesInFewSteps() {
        double[] errors = TestSeries.simulateArma(3000, 1, List.of(0.5), List.of(0.3));
        Arrays.setAll(errors, row -> errors[row] + row);
        RegressionCase data = RegressionCase.simulate(errors, "24:1");

        FittedModel model = data.fitChunked("(1,0,0)", FitOptions.DEFAULT, 4);

        assertThat(model.iterationCount()).isLessThan(40);
        assertSameModel(model, data.fitSequentially("(1,0,0)", FitOptions.DEFAULT));
    }

    /** The MA root cancels the AR root next to 1, so rounding the AR coefficients would change the regression more than a finite difference does. */
    @Test
    void trendWithCancelingRootsConverges() {
        double[] errors = TestSeries.simulateArma22(5000, 2);
        Arrays.setAll(errors, row -> errors[row] + row);

        FittedModel model = RegressionCase.simulate(errors, "24:1").fitChunked("(3,0,2)", FitOptions.DEFAULT, 1);

        assertThat(model.iterationCount()).isLessThan(40);
        assertThat(model.regression().coefficients()[0]).isCloseTo(0.7, within(0.02));
    }

    /** The rounding of the errors hides the gain of the last steps, which must still be taken for two paths to end together. */
    @Test
    void runsWithOtherRoundingErrorsEndTogetherOnTwiceIntegratedErrors() {
        double[] errors = TestSeries.integrateValues(
                TestSeries.integrateValues(TestSeries.simulateArma(3000, 5153, List.of(), List.of())));
        RegressionCase data = RegressionCase.simulate(removeRuns(errors, 10, 3, 5153), "24:1");

        FittedModel actual = data.fitChunked("(2,0,1)", FitAssertions.UNSEEDED, 4);
        FittedModel expected = data.fitSequentially("(2,0,1)", FitAssertions.UNSEEDED.withSeedStates(true));

        FitAssertions.assertRelativelyClose(
                "coefficients",
                RegressionCase.listCoefficients(actual),
                RegressionCase.listCoefficients(expected),
                FitAssertions.TOLERANCE);
    }

    /** Two chunks have lanes that are long enough for the vector path, and 40 have none. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "(0,0,0) | ",
                "(2,0,2) | ",
                "(2,1,1) | weather",
                "(3,1,0) | ",
                "(1,0,1)(0,1,1)[7] | weather",
                "(1,0,1)(1,0,0)[12] | "
            })
    void completeSeriesTakesOnePass(String order, @Nullable String tableName) {
        RegressionCase data = RegressionCase.simulate(
                        RegressionCase.simulateErrors(Order.parse(order), 40_003), "24:1; 365.25:1")
                .withOptions(Transform.NONE, tableName, RegressionSpec.Method.JOINT);
        FittedModel expected = data.fitSequentially(order, FitOptions.DEFAULT);

        for (int chunkCount : new int[] {1, 2, 40}) {
            FittedModel model = data.fitChunked(order, FitOptions.DEFAULT, chunkCount);

            assertSameModel(model, expected);
            assertThat(model.passCount()).isEqualTo(1);
            assertThat(model.iterationCount()).isEqualTo(expected.iterationCount());
            assertRelativelyClose(
                    "standard errors",
                    model.regression().standardErrors(),
                    expected.regression().standardErrors(),
                    1e-6);
            assertThat(model.lastResiduals()).containsExactly(expected.lastResiduals(), within(1e-6));
        }
    }

    /** The summary belongs to other rows, as if its rounding errors were large. */
    @Test
    void rowsCorrectTheSummary() {
        Order order = Order.of(2, 1, 1);
        double[] coefficients = {0.5, -0.2, 0.3};
        RegressionCase data = RegressionCase.simulate(RegressionCase.simulateErrors(order, 40_000), "24:1");
        RegressionSeries series = data.createSeries(order, 2);
        LeastSquares pilot = LeastSquares.estimate(series, ModelSpec.of(Order.of(0, 1, 0)), Set.of());
        SummaryProfile exact = new SummaryProfile(pilot);
        SummaryProfile.Minimum expected =
                exact.findPoint(series, order, coefficients).orElseThrow().findMinimum();
        Arrays.setAll(
                data.readings(),
                row -> data.readings()[row] + 1e-4 * data.regressors().get(0)[row]);
        SummaryProfile.Point point = new SummaryProfile(pilot)
                .findPoint(data.createSeries(order, 1), order, coefficients)
                .orElseThrow();

        SummaryProfile.Minimum corrected = exact.confirmMinimum(series, point);

        assertThat(point.findMinimum().changes()[0]).isCloseTo(expected.changes()[0] + 1e-4, within(1e-12));
        assertThat(corrected.changes()).containsExactly(expected.changes(), within(1e-12));
        assertThat(corrected.sumOfSquares()).isCloseTo(expected.sumOfSquares(), withinPercentage(1e-10));
        assertThat(corrected.gradient()).containsExactly(expected.gradient(), within(0.05));
    }

    /** The chunks' own filters, without the fallback to one filter that a fit has. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"(1,1,1) | 0.5, 0.6", "(1,0,0)(0,1,1)[7] | 0.5, -0.4", "(1,0,1)(1,0,0)[12] | 0.5, 0.3, 0.4, 20"})
    void chunksGiveTheProductsOfOneFilter(String text, String coefficientText) {
        Order order = Order.parse(text);
        double[] errors = removeRuns(removeRuns(simulateErrors(order), 150, 2, 1), 2, 300, 2);
        errors[1] = Double.NaN;
        double[] coefficients = Splitter.on(',')
                .splitToStream(coefficientText)
                .mapToDouble(Double::parseDouble)
                .toArray();
        RegressionSeries series = RegressionCase.simulate(errors, "24:1")
                .withOptions(Transform.NONE, "weather", RegressionSpec.Method.JOINT)
                .createSeries(order, 9);
        LikelihoodSpec spec = new LikelihoodSpec(order, false);
        GramPasses passes = new GramPasses(series, spec);

        GramMatrix expected = passes.computeSequentially(coefficients, new double[4], false);

        assertRelativelyClose(
                "coefficients",
                passes.computeMatrix(coefficients, new double[4], false).solveCoefficients(),
                expected.solveCoefficients(),
                1e-9);
        assertThat(new SequentialFilter(series.getErrors(expected.solveCoefficients(), order), spec)
                        .evaluate(coefficients)
                        .sse()
                        .hi())
                .isCloseTo(expected.getSumOfSquares(), withinPercentage(1e-8));
    }

    @Test
    void errorsHaveTheFilledRowsOfAnOrdinarySeries() {
        Order order = Order.parse("(1,0,0)(0,1,1)[7]");
        RegressionCase data =
                RegressionCase.simulate(removeRuns(removeRuns(simulateErrors(order), 200, 9, 1), 3, 300, 2), "");
        double[] errors = new double[ROW_COUNT];
        Arrays.setAll(
                errors,
                row -> data.readings()[row]
                        - (0.5 * data.regressors().get(0)[row]
                                + 2 * data.regressors().get(1)[row]));
        SeriesRows expected = GapRule.of(order).fillGaps(errors);

        ErrorSeries series = data.createSeries(order, 11).getErrors(new double[] {0.5, 2}, order);

        for (int start = 0; start + 50 < expected.getRowCount(); start += 37) {
            assertThat(series.readValues(start, 50))
                    .containsExactly(expected.slice(start, start + 50).values());
        }
    }

    @Test
    void logarithmEqualsFitOfLogarithms() {
        double[] logarithms = removeRuns(rescaleValues(simulateArma22(ROW_COUNT, 1), 0.1, 5), 20, 2, 1);
        RegressionSpec spec =
                new RegressionSpec(Transform.LOG, List.of(), null, FourierTerms.NONE, RegressionSpec.Method.JOINT);
        RegressionCase data =
                new RegressionCase(Arrays.stream(logarithms).map(Math::exp).toArray(), List.of(), spec);

        assertSameModel(
                data.fitChunked("(2,0,1)", FitOptions.DEFAULT, 4),
                FitAssertions.fitReadings(logarithms, "(2,0,1)", FitOptions.DEFAULT, 1));
    }

    @Test
    void leastSquaresComesFirstOnRequest() {
        RegressionCase data = RegressionCase.simulate(simulateErrors(Order.of(2, 1, 1)), "24:1");
        RegressionCase twoStage = data.withOptions(Transform.NONE, null, RegressionSpec.Method.LEAST_SQUARES);

        FittedModel model = twoStage.fitChunked("(2,1,1)", FitOptions.DEFAULT, 7);

        assertRelativelyClose(
                "coefficients",
                model.regression().coefficients(),
                data.fitChunked("(0,1,0)", FitOptions.DEFAULT, 1).regression().coefficients(),
                1e-9);
        assertThat(model.sumOfSquares())
                .isGreaterThan(data.fitChunked("(2,1,1)", FitOptions.DEFAULT, 1).sumOfSquares());
        assertSameModel(model, twoStage.fitSequentially("(2,1,1)", FitOptions.DEFAULT));
    }

    @Test
    void undeterminedRegressorsAreRefusedByName() {
        RegressionCase data = RegressionCase.simulate(simulateErrors(Order.of(1, 0, 0)), "24:1");
        RegressionCase constant = data.withColumn("level", rescaleValues(data.readings(), 0, 3));

        assertRefused(
                data.withColumn("kelvin", rescaleValues(data.regressors().get(0), 1, 273.15)),
                "(1,1,0)",
                "\"temperature\" and \"kelvin\" are linearly dependent after differencing");
        assertRefused(
                data.withColumn("workday", rescaleValues(data.regressors().get(1), -1, 1)),
                "(1,0,0)",
                "\"holiday\", \"workday\" and the mean are linearly dependent");
        assertRefused(constant, "(1,1,0)", "regressor \"level\" is 0 after differencing");
        assertRefused(data, "(0,0,0)(0,1,0)[48]", "the difference of period 48 removes the Fourier term \"sin1_24\"");
    }

    @Test
    void invalidValuesAreRefusedByTime() {
        RegressionCase data = RegressionCase.simulate(simulateErrors(Order.of(1, 0, 0)), "");
        data.regressors().get(1)[4321] = Double.NaN;

        assertRefused(data, "(1,0,0)", "regressor \"holiday\" has no finite value at time 4321");
        assertRefused(
                data.withOptions(Transform.NONE, "weather", RegressionSpec.Method.JOINT),
                "(1,0,0)",
                "\"holiday\" of table \"weather\" has no finite value at time 4321");
        data.readings()[4321] = Double.NaN;
        assertThat(data.fitChunked("(1,0,0)", FitOptions.DEFAULT, 3).rowCount()).isEqualTo(ROW_COUNT - 1);
        data.readings()[17] = 0;
        assertRefused(
                data.withOptions(Transform.LOG, null, RegressionSpec.Method.JOINT),
                "(1,0,0)",
                "the reading at time 17 is 0.0");
    }

    @Test
    void fourierTermsOmitRepeatedFrequencies() {
        assertThat(Lists.transform(FourierTerms.parse("4:2; 8:3 ;17531.640:1").listTerms(), FourierTerms.Term::getName))
                .containsExactly(
                        "sin1_4",
                        "cos1_4",
                        "cos2_4",
                        "sin1_8",
                        "cos1_8",
                        "sin3_8",
                        "cos3_8",
                        "sin1_17531.64",
                        "cos1_17531.64");
        for (String text : List.of("", "48", "48:0", "48:25", "-48:1", "48:1;", "1000:257")) {
            assertThatThrownBy(() -> FourierTerms.parse(text))
                    .isInstanceOf(ArimadbException.class)
                    .hasMessageContaining("fourier");
        }
    }

    @Test
    void fourierTermsFollowTheLocalClock() {
        long halfHour = TimeGrid.MICROS_PER_DAY / 48;
        ZoneId zone = ZoneId.of("Australia/Melbourne");
        FourierTerms fourier = FourierTerms.parse("48:1");
        Design design = new Design(
                Transform.NONE,
                0,
                null,
                fourier,
                new TimeGrid(TimeGrid.Kind.FIXED, halfHour, 0, TimeGrid.MICROS_PER_DAY, 0, ""),
                zone,
                0,
                false);
        long[] keys = LocalDate.of(2014, 1, 1)
                .datesUntil(LocalDate.of(2015, 1, 1))
                .mapToLong(date -> date.atTime(6, 0).atZone(zone).toEpochSecond() * 1_000_000)
                .toArray();

        assertThat(RegressionForecast.predictEffects(design, new double[] {1, 0}, keys))
                .containsOnly(1);
    }

    private static double[] simulateErrors(Order order) {
        return RegressionCase.simulateErrors(order, ROW_COUNT);
    }

    private static void assertRefused(RegressionCase data, String order, String message) {
        assertThatThrownBy(() -> data.fitChunked(order, FitOptions.DEFAULT, 3))
                .isInstanceOf(ArimadbException.class)
                .hasMessageContaining(message);
    }

    private static void assertSameModel(FittedModel actual, FittedModel expected) {
        assertRelativelyClose("coefficients", listCoefficients(actual), listCoefficients(expected), TOLERANCE);
        assertThat(actual.getLogLikelihood()).isCloseTo(expected.getLogLikelihood(), within(1e-6));
    }
}
