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
import io.arimadb.model.iteration.InterceptedSeries;
import io.arimadb.model.likelihood.filter.FilterTask;
import io.arimadb.model.optimizer.LikelihoodIteration;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.optimizer.StandardErrors;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.start.SummaryLevels;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The evaluations that a fit omits on a series of more than one reference chunk. */
class LongLikelihoodTest {
    private static final Order ORDER = Order.of(1, 1, 1);
    private static final double[] VALUES =
            integrateValues(simulateArma(ChunkBoundaries.DEFAULT_CHUNK_ROWS + 1000, 1, List.of(0.6), List.of(0.5)));

    private final List<FilterTask> tasks = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1, 1", "100, 48", "1000, 1"})
    void fewGapsNeedNeitherDifferencesNorTheNestedOrder(int gapCount, int gapLength) {
        assertMatchesDifferences(createSeries(removeRuns(VALUES, gapCount, gapLength, 1)));

        assertThat(tasks).hasSizeBetween(1, 4).allSatisfy(task -> {
            assertThat(task.spec().order()).isEqualTo(ORDER);
            assertThat(task.candidates()).hasSize(1);
        });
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

    /** Compares a fit with a run from zero, which ends with finite differences. */
    private void assertMatchesDifferences(ChunkedSeries series) {
        ChunkedSeries observed = new InterceptedSeries(series, (task, inputs) -> {
            if (task instanceof FilterTask filterTask) {
                tasks.add(filterTask);
            }
            return series.runTask(task, inputs);
        });
        FittedModel model = Estimator.fit(observed, ORDER, FitOptions.DEFAULT, FitListener.NONE);

        ParameterTransform transform = new SummaryLevels(series, FitOptions.DEFAULT.getSpec(ORDER)).getTransform();
        LikelihoodIteration.Result expected = Likelihoods.createIteration(
                        passes -> Likelihoods.createChunked(series, ORDER, FitOptions.DEFAULT, passes),
                        series,
                        ORDER,
                        transform,
                        FitOptions.DEFAULT,
                        FitListener.NONE)
                .maximize(new double[2], null, false);
        assertRelativelyClose("coefficients", model.coefficients(), expected.coefficients(), TOLERANCE);
        assertRelativelyClose(
                "standard errors",
                model.standardErrors(),
                StandardErrors.compute(expected.expansion(), expected.sums().residualCount()),
                0.01);
    }
}
