package io.arimadb.model.estimator;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.removeRuns;
import static io.arimadb.model.TestSeries.simulateArma;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.TestSeries;
import io.arimadb.model.iteration.InterceptedSeries;
import io.arimadb.model.likelihood.filter.FilterTask;
import io.arimadb.model.likelihood.filter.NeighborhoodTask;
import io.arimadb.model.optimizer.LikelihoodIteration;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.optimizer.StandardErrors;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.start.Start;
import io.arimadb.model.start.SummaryLevels;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The evaluations and the standard errors of a series of more than one reference chunk. */
class LongLikelihoodTest {
    private static final Order ORDER = Order.of(1, 1, 1);
    private static final double[] VALUES =
            integrateValues(simulateArma(ChunkBoundaries.DEFAULT_CHUNK_ROWS + 1000, 1, List.of(0.6), List.of(0.5)));

    private final List<FilterTask> tasks = new ArrayList<>();
    private int neighborhoodCount;

    @ParameterizedTest
    @CsvSource({"1, 1", "100, 48", "1000, 1"})
    void fewGapsNeedOneHessianAndNoNestedOrder(int gapCount, int gapLength) {
        assertMatchesDifferences(createSeries(removeRuns(VALUES, gapCount, gapLength, 1)));

        assertThat(tasks).allSatisfy(task -> assertThat(task.spec().order()).isEqualTo(ORDER));
        assertThat(tasks).filteredOn(task -> task.candidates().size() == 1).hasSizeLessThan(4);
        assertThat(tasks).filteredOn(task -> task.candidates().size() > 1).hasSize(1);
        assertThat(neighborhoodCount).isOne();
    }

    /** The mean's direction is one that no step tests. */
    @Test
    void hessianWithAMeanNeedsNoPassOfItsOwn() {
        Order order = Order.of(1, 0, 1);
        double[] values = simulateArma(VALUES.length, 1, List.of(0.6), List.of(0.5));
        double[] readings = removeRuns(TestSeries.rescaleValues(values, 1, 1000), values.length / 20, 1, 1);

        assertMatchesDifferences(LocalSeries.of(GapRule.of(order).fillGaps(readings), 2), order);

        assertThat(tasks).filteredOn(task -> task.candidates().size() > 1).hasSize(neighborhoodCount);
    }

    /** The filled series' Hessian does not depend on the AR coefficients, so its change does not show that of the gaps' share. */
    @Test
    void distantStartOfAnArOrderGetsANewHessian() {
        Order order = Order.of(3, 1, 0);
        double[] values = integrateValues(simulateArma(200_000, 1, List.of(1.57, -0.7, 0.095), List.of()));
        LocalSeries series = LocalSeries.of(GapRule.of(order).fillGaps(removeRuns(values, 6000, 1, 1)), 2);
        SummaryLevels levels = new SummaryLevels(series, FitOptions.DEFAULT.getSpec(order));
        Start start = new CssEstimator(FitOptions.DEFAULT)
                .explorePlan(series, order)
                .starts()
                .candidates()
                .getFirst();
        LikelihoodIteration iteration = Likelihoods.createIteration(
                passes -> Likelihoods.createChunked(series, order, FitOptions.DEFAULT, passes),
                series,
                order,
                levels.getTransform(),
                FitOptions.DEFAULT,
                FitListener.NONE);

        LikelihoodIteration.Result end =
                iteration.maximizeWithSurrogate(start.point(), levels.getHessianSource(start), values.length);

        assertRelativelyClose(
                "standard errors",
                StandardErrors.compute(end.expansion(), values.length),
                StandardErrors.compute(
                        iteration.maximize(end.point(), end.expansion(), false).expansion(), values.length),
                0.002);
    }

    /** No step moves the mean far, so the steps do not show that the filled series overstates its information. */
    @Test
    void standardErrorOfTheMeanCountsOnlyReadings() {
        Order order = Order.parse("(1,0,0)(1,0,0)[4]");
        double[] values = TestSeries.applyFactor(simulateArma(VALUES.length, 1, List.of(0.5), List.of()), 4, 0.7, 0);
        double[] readings = removeRuns(TestSeries.rescaleValues(values, 1, 1000), VALUES.length / 20, 1, 1);

        assertMatchesDifferences(LocalSeries.of(GapRule.of(order).fillGaps(readings), 2), order);
    }

    @ParameterizedTest
    @ValueSource(ints = {10_000, 400_000})
    void manyGapsLeaveTheStandardErrorsAccurate(int gapCount) {
        assertMatchesDifferences(createSeries(removeRuns(VALUES, gapCount, 1, 1)));
    }

    /** The straight line across a jump is an outlier that dominates the filled series' Hessian. */
    @Test
    void jumpInOneGapLeavesTheStandardErrorsAccurate() {
        double[] readings = VALUES.clone();
        for (int row = 500_000; row < readings.length; row++) {
            readings[row] = row < 500_200 ? Double.NaN : readings[row] + 1e4;
        }

        assertMatchesDifferences(createSeries(readings));
    }

    private static LocalSeries createSeries(double[] readings) {
        return LocalSeries.of(GapRule.of(ORDER).fillGaps(readings), 2);
    }

    private void assertMatchesDifferences(ChunkedSeries series) {
        assertMatchesDifferences(series, ORDER);
    }

    /** Compares a fit with a run from zero, which ends with finite differences. */
    private void assertMatchesDifferences(ChunkedSeries series, Order order) {
        ChunkedSeries observed = new InterceptedSeries(series, (task, inputs) -> {
            if (task instanceof FilterTask filterTask) {
                tasks.add(filterTask);
            } else if (task instanceof NeighborhoodTask neighborhoodTask) {
                tasks.add(neighborhoodTask.filter());
                neighborhoodCount++;
            }
            return series.runTask(task, inputs);
        });
        FittedModel model = Estimator.fit(observed, order, FitOptions.DEFAULT, FitListener.NONE);

        ParameterTransform transform = new SummaryLevels(series, FitOptions.DEFAULT.getSpec(order)).getTransform();
        LikelihoodIteration.Result expected = Likelihoods.createIteration(
                        passes -> Likelihoods.createChunked(series, order, FitOptions.DEFAULT, passes)::evaluateAll,
                        series,
                        order,
                        transform,
                        FitOptions.DEFAULT,
                        FitListener.NONE)
                .maximize(new double[transform.getDimension()], null, false);
        assertRelativelyClose("coefficients", model.coefficients(), expected.coefficients(), TOLERANCE);
        assertRelativelyClose(
                "standard errors",
                model.standardErrors(),
                StandardErrors.compute(expected.expansion(), expected.sums().residualCount()),
                0.01);
    }
}
