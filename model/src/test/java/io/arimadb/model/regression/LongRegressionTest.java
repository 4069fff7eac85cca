package io.arimadb.model.regression;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.TestSeries.removeRuns;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.math.PairedStatsAccumulator;
import com.google.common.primitives.Doubles;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FitSums;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.RegressionEstimate;
import io.arimadb.model.TestSeries;
import io.arimadb.model.Transform;
import io.arimadb.model.estimator.Estimator;
import io.arimadb.model.iteration.InterceptedSeries;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.SequentialFilter;
import io.arimadb.model.optimizer.LikelihoodIteration;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.optimizer.StandardErrors;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.start.SummaryLevels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The joint fits that follow an approximate summary on the rows. */
class LongRegressionTest {
    private static final int ROW_COUNT = 140_000;

    private final List<ChunkTask> tasks = new ArrayList<>();

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"(2,1,1) | CSS | 1400 | 1 | ", "(1,0,1) | ML | 15 | 48 | weather"})
    void gapsTakeAFewPassesToTheSequentialFit(
            String order, FitOptions.Method method, int gapCount, int gapLength, @Nullable String tableName) {
        RegressionCase data = RegressionCase.simulate(
                        removeRuns(
                                RegressionCase.simulateErrors(Order.parse(order), ROW_COUNT), gapCount, gapLength, 1),
                        "24:1")
                .withOptions(Transform.NONE, tableName, RegressionSpec.Method.JOINT);
        FitOptions options = FitOptions.DEFAULT.withMethod(method);

        FittedModel model = fitAndObserve(data, order, options);

        assertThat(tasks).filteredOn(GramTask.class::isInstance).hasSizeLessThanOrEqualTo(5);
        assertThat(tasks).filteredOn(GapGradientTask.class::isInstance).hasSizeBetween(2, 10 + countFinalPasses(model));
        assertSameFit(model, data.fitSequentially(order, options));
        assertSameFit(model, fitWithoutSummary(data, model, options));
    }

    /** The filled summary draws the indicator across each gap, so its products are 17 times those of the readings. */
    @Test
    void indicatorAfterGapsGetsTheDifferenceOfTheMeans() {
        double[] readings =
                TestSeries.rescaleValues(TestSeries.simulateArma(ROW_COUNT, 1, List.of(), List.of()), 10, 1000);
        double[] indicator = new double[ROW_COUNT];
        for (int row : new int[] {5000, 60_000, 100_000}) {
            Arrays.fill(readings, row - 48, row, Double.NaN);
            readings[row] += 48_000;
            indicator[row] = 1;
        }
        PairedStatsAccumulator pairs = new PairedStatsAccumulator();
        IntStream.range(0, ROW_COUNT)
                .filter(row -> !Double.isNaN(readings[row]))
                .forEach(row -> pairs.add(indicator[row], readings[row]));
        double slope = pairs.leastSquaresFit().slope();
        double varianceRatio =
                pairs.yStats().populationVariance() / pairs.xStats().populationVariance();
        double standardError = Math.sqrt((varianceRatio - slope * slope) / (double) pairs.count());

        RegressionEstimate estimate = RegressionCase.of(readings, indicator)
                .fitChunked("(0,0,0)", FitOptions.DEFAULT, 1)
                .regression();

        assertThat(estimate.coefficients()[0]).isCloseTo(slope, withinPercentage(100 * TOLERANCE));
        assertThat(estimate.standardErrors()[0]).isCloseTo(standardError, withinPercentage(0.1));
    }

    /** The regressor is the previous error plus noise, so its coefficient moves with the AR coefficient. */
    @Test
    void differencesAllowForCorrelatedCoefficients() {
        double[] errors = TestSeries.simulateArma(ROW_COUNT, 1, List.of(0.6), List.of());
        double[] regressor = TestSeries.simulateArma(ROW_COUNT, 2, List.of(), List.of());
        Arrays.setAll(regressor, row -> regressor[row] + errors[Math.max(0, row - 1)]);
        RegressionCase data = RegressionCase.of(removeRuns(errors, 20, 10, 1), regressor);

        FittedModel model = fitAndObserve(data, "(1,0,0)", FitOptions.DEFAULT);

        assertThat(tasks).filteredOn(GramTask.class::isInstance).hasSizeLessThanOrEqualTo(4);
        assertSameFit(model, fitWithoutSummary(data, model, FitOptions.DEFAULT));
    }

    @Test
    void standardErrorOfAnIndicatorCountsOnlyItsReadings() {
        double[] readings = TestSeries.simulateArma(ROW_COUNT, 1, List.of(0.2), List.of());
        double[] indicator = new double[ROW_COUNT];
        for (int row = 0; row < ROW_COUNT; row++) {
            indicator[row] = row % 2000 < 48 ? 1 : 0;
            readings[row] += indicator[row] > 0 && row % 10 == 5 ? Double.NaN : 100 + 5 * indicator[row];
        }
        RegressionCase data = RegressionCase.of(readings, indicator);

        FittedModel model = data.fitChunked("(1,0,0)", FitOptions.DEFAULT, 1);

        assertSameFit(model, fitWithoutSummary(data, model, FitOptions.DEFAULT));
    }

    @Test
    void exactSummaryTakesOnePass() {
        RegressionCase data =
                RegressionCase.simulate(RegressionCase.simulateErrors(Order.of(2, 1, 1), ROW_COUNT), "24:1");

        FittedModel model = fitAndObserve(data, "(2,1,1)", FitOptions.DEFAULT);

        assertThat(tasks).filteredOn(GradientTask.class::isInstance).hasSize(1);
        assertThat(model.passCount()).isEqualTo(1);
        assertSameFit(model, fitWithoutSummary(data, model, FitOptions.DEFAULT));
    }

    /** An MA root of 0.985 needs over 2,000 lags, which a pass could not sum for all pairs of 22 terms. */
    @Test
    void fourierTermsDoNotShortenTheSummary() {
        RegressionCase data = RegressionCase.simulate(
                TestSeries.integrateValues(TestSeries.simulateArma(ROW_COUNT, 1, List.of(), List.of(-0.985))), "24:10");

        FittedModel model = fitAndObserve(data, "(0,1,1)", FitOptions.DEFAULT);

        assertThat(model.passCount()).isEqualTo(1);
        assertSameFit(model, data.fitSequentially("(0,1,1)", FitOptions.DEFAULT));
    }

    /** The summary has 4,096 lags, and an MA root of 0.995 needs over 7,000. */
    @Test
    void filterThatOutlastsTheSummaryNeedsTheProductsOfTheRowsOnlyAtTheEnd() {
        RegressionCase data = RegressionCase.simulate(
                TestSeries.integrateValues(TestSeries.simulateArma(ROW_COUNT, 1, List.of(), List.of(-0.995))), "24:10");

        FittedModel model = fitAndObserve(data, "(0,1,1)", FitOptions.DEFAULT);

        assertThat(tasks).filteredOn(GramTask.class::isInstance).hasSizeBetween(3, 4);
        assertThat(tasks).filteredOn(GradientTask.class::isInstance).hasSizeBetween(1, 3 + countFinalPasses(model));
        assertSameFit(model, data.fitSequentially("(0,1,1)", FitOptions.DEFAULT));
    }

    @Test
    void denseGapsFallBackToTheProductsOfTheRows() {
        double[] errors = RegressionCase.simulateErrors(Order.of(1, 1, 0), ROW_COUNT);
        for (int row = 1; row < ROW_COUNT - 1; row += 23) {
            errors[row] = Double.NaN;
            errors[row + 2] = row % 2 == 0 ? Double.NaN : errors[row + 2];
        }
        RegressionCase data = RegressionCase.simulate(errors, "");

        FittedModel model = fitAndObserve(data, "(1,1,0)", FitOptions.DEFAULT);

        assertThat(tasks).filteredOn(GramTask.class::isInstance).hasSizeGreaterThan(3);
        assertSameFit(model, data.fitSequentially("(1,1,0)", FitOptions.DEFAULT));
    }

    /** At the exact solution of the regression, the derivatives by its coefficients are 0, and elsewhere they lead to it. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "(2,1,1) | 0.5 -0.2 -0.6 | false | 5",
                "(1,2,1) | 0.5 -0.6 | true | 3",
                "(2,0,1) | 0.5 -0.2 0.4 20 | false | 7"
            })
    void derivativesByTheRegressorsMatchTheirFilteredProducts(
            String text, String coefficientText, boolean isStationary, int chunkCount) {
        Order order = Order.parse(text);
        double[] errors = removeRuns(RegressionCase.simulateErrors(order, 20_003), 60, 3, 1);
        Arrays.fill(errors, 1, 2, Double.NaN);
        Arrays.fill(errors, 9000, 9400, Double.NaN);
        errors[9401] = Double.NaN;
        RegressionSeries series = RegressionCase.simulate(errors, "24:1").createSeries(order, chunkCount);
        LikelihoodSpec spec = new LikelihoodSpec(order, isStationary);
        double[] arma = Arrays.stream(coefficientText.split(" "))
                .mapToDouble(Double::parseDouble)
                .toArray();
        double[] coefficients = {0.5, -2, 1, 1};
        GramMatrix expected = new GramPasses(series, spec).filterAllRows(arma, coefficients, false);

        GradientPasses.Sums sums = new GradientPasses(series, spec)
                .computeLikelihood(arma, coefficients, FitOptions.DEFAULT, PassListener.NONE)
                .orElseThrow();

        assertRelativelyClose("step", expected.solveSystem(sums.rightSide()), expected.solveCoefficients(), 1e-9);
    }

    /** One regressor is 1e12 times as large as another, so each pair needs a format of its own. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"(0,0,0) | 0 | ", "(0,1,0) | 0 | weather", "(0,1,0) | 40 | "})
    void fixedPointProductsEqualTheFloatingPointOnes(String text, int gapCount, @Nullable String tableName) {
        Order order = Order.parse(text);
        int rowCount = 20_000;
        RegressionSeries series = RegressionCase.simulate(
                        removeRuns(RegressionCase.simulateErrors(order, rowCount), gapCount, 5, 1), "24:1")
                .withColumn("large", TestSeries.rescaleValues(TestSeries.simulateArma22(rowCount, 9), 1e12, 0))
                .withOptions(Transform.NONE, tableName, RegressionSpec.Method.JOINT)
                .createSeries(order, 5);
        LeastSquares pilot = LeastSquares.estimate(series, FitOptions.DEFAULT.getSpec(order), Set.of());
        CrossProductsTask task = CrossSummary.createTask(series.design(), pilot, 1024);

        double[] expected = CrossSummary.sumProducts(series, task, false);
        double[] actual = CrossSummary.sumProducts(series, task, true);

        IntToDoubleFunction norms = column -> Math.sqrt(expected[(CrossSpectra.countPairs(column + 1) - 1) * 1024]);
        assertThat(actual).isNotEqualTo(expected);
        for (int i = 0, start = 0; i < task.getColumnCount(); i++) {
            for (int j = 0; j <= i; j++, start += 1024) {
                assertThat(Arrays.copyOfRange(actual, start, start + 1024))
                        .containsExactly(
                                Arrays.copyOfRange(expected, start, start + 1024),
                                within(1e-15 * norms.applyAsDouble(i) * norms.applyAsDouble(j)));
            }
        }
    }

    private FittedModel fitAndObserve(RegressionCase data, String order, FitOptions options) {
        RegressionSeries series = data.createSeries(Order.parse(order), 1);
        ChunkedSeries observed = new InterceptedSeries(series.rows(), (task, inputs) -> {
            tasks.add(task);
            return series.rows().runTask(task, inputs);
        });
        return new Estimator(options).fitRegression(series.withRows(observed), Order.parse(order), FitListener.NONE);
    }

    /** The gradient passes at the maximum and at each difference of the Hessian. */
    private static int countFinalPasses(FittedModel model) {
        return 1 + model.coefficients().length + (model.hasMean() ? 1 : 0);
    }

    /** Fits the order of {@code model} again from zero, with one filter of all regressors at every point. */
    private static FittedModel fitWithoutSummary(RegressionCase data, FittedModel model, FitOptions options) {
        Order order = model.order();
        RegressionSeries series = data.createSeries(order, 1);
        LikelihoodSpec spec = new LikelihoodSpec(order, options.hasStationaryStart());
        LeastSquares pilot = LeastSquares.estimate(series, LeastSquares.removeArmaTerms(model.getSpec()), Set.of());
        ProfileLikelihood profile = new ProfileLikelihood(
                new ProfileLikelihood.Problem(series, series, spec, pilot, null, null, options.version()),
                ProfileLikelihood.Source.SEQUENTIAL,
                PassListener.NONE,
                errors -> new SequentialFilter(errors, spec));
        ParameterTransform transform =
                new SummaryLevels(series.getErrors(pilot.coefficients(), order), model.getSpec()).getTransform();
        LikelihoodIteration.Result end = new LikelihoodIteration(
                        _ -> profile, transform, Precision.DOUBLE, Precision.DOUBLE, false, FitListener.NONE)
                .maximize(new double[transform.getDimension()], null, false);
        long count = model.sums().observationCount();
        FitSums sums = new FitSums(
                end.sums().sse().hi(),
                end.sums().logDeterminant().hi(),
                end.sums().residualCount(),
                count);
        double[] none = {};
        return profile.addRegression(
                new FittedModel(
                        order,
                        end.coefficients(),
                        StandardErrors.compute(end.expansion(), count),
                        model.rowCount(),
                        sums,
                        false,
                        0,
                        0,
                        none,
                        none),
                StandardErrors.factorCovariance(end.expansion(), count));
    }

    private static void assertSameFit(FittedModel actual, FittedModel expected) {
        assertRelativelyClose(
                "coefficients",
                RegressionCase.listCoefficients(actual),
                RegressionCase.listCoefficients(expected),
                TOLERANCE);
        assertThat(actual.getLogLikelihood()).isCloseTo(expected.getLogLikelihood(), within(1e-4));
        assertRelativelyClose(
                "standard errors",
                Doubles.concat(actual.standardErrors(), actual.regression().standardErrors()),
                Doubles.concat(expected.standardErrors(), expected.regression().standardErrors()),
                0.01);
    }
}
