package io.arimadb.model.estimator;

import static io.arimadb.model.FitAssertions.TOLERANCE;
import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.removeRuns;
import static io.arimadb.model.TestSeries.rescaleValues;
import static io.arimadb.model.TestSeries.simulateArma;
import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.iteration.InterceptedSeries;
import io.arimadb.model.likelihood.filter.FilterTask;
import io.arimadb.model.likelihood.filter.NeighborhoodTask;
import io.arimadb.model.likelihood.sample.SampleTask;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.TaskResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.hipparchus.util.MathArrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the fits that a sample steers with those of estimator version 2, which has none. */
class SampledFitTest {
    private static final Order ORDER = Order.of(1, 1, 1);
    private static final double[] DIFFERENCES =
            simulateArma(ChunkBoundaries.DEFAULT_CHUNK_ROWS + 1000, 1, List.of(0.6), List.of(0.5));
    private static final ChunkedSeries SERIES = createSeries(removeRuns(integrateValues(DIFFERENCES), 100, 48, 1));
    private static final FittedModel EXPECTED = fitWithoutSample(SERIES, ORDER);

    private final List<ChunkTask> tasks = new ArrayList<>();
    private int reportedPassCount;

    @Test
    void oneSampleLeavesTwoPasses() {
        FittedModel model = fitWithSample(SERIES, ORDER, UnaryOperator.identity());

        assertSameModel(model, EXPECTED);
        assertThat(tasks)
                .extracting(task -> task.getClass().getName())
                .containsExactly(
                        SampleTask.class.getName(), NeighborhoodTask.class.getName(), FilterTask.class.getName());
        assertThat(model.passCount()).isEqualTo(2).isEqualTo(reportedPassCount);
        assertThat(model.iterationCount()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0, 30, 1000, 1e9, Double.NaN})
    void misleadingSampleChangesNoResult(double factor) {
        assertSameModel(fitWithSample(SERIES, ORDER, sums -> MathArrays.scale(factor, sums)), EXPECTED);
    }

    /** The nested order (1,1,1) is the true one, so its maximum is almost as high. */
    @Test
    void nestedOrderInTheSameBasinIsNotFitted() {
        Order order = Order.of(1, 1, 2);

        FittedModel model = fitWithSample(SERIES, order, UnaryOperator.identity());

        assertSameModel(model, fitWithoutSample(SERIES, order));
        assertThat(tasks).filteredOn(SampleTask.class::isInstance).hasSize(1);
        assertThat(model.passCount()).isLessThanOrEqualTo(3);
    }

    /** The filled series alone is too uncertain to exclude (1,1,0), whose SSE is a few percent higher. */
    @ParameterizedTest
    @CsvSource({"0, 1", "1e20, 2"})
    void nestedOrderIsFittedOnlyIfTheSampleHasALargeVariance(double variance, int expectedFitCount) {
        double[] differences = simulateArma(DIFFERENCES.length, 2, List.of(-0.7), List.of(0.45));
        ChunkedSeries series = createSeries(removeRuns(integrateValues(differences), 20_000, 1, 1));
        int nestedVarianceIndex = 10;

        fitWithSample(series, ORDER, sums -> {
            if (sums.length > nestedVarianceIndex) {
                sums[nestedVarianceIndex] += variance;
            }
            return sums;
        });

        assertThat(tasks).filteredOn(SampleTask.class::isInstance).hasSize(expectedFitCount);
    }

    @Test
    void sampleSubtractsTheMean() {
        Order order = Order.of(1, 0, 1);
        ChunkedSeries series = createSeries(removeRuns(rescaleValues(DIFFERENCES, 1, 1000), 100, 48, 1));

        FittedModel model = fitWithSample(series, order, UnaryOperator.identity());

        assertSameModel(model, fitWithoutSample(series, order));
        assertThat(model.passCount()).isLessThanOrEqualTo(3);
    }

    @Test
    void longGapsAndStrayReadingsInOneChunkChangeNoResult() {
        double[] readings = integrateValues(DIFFERENCES);
        for (int row = 1000; row < 100_000; row += 2000) {
            Arrays.fill(readings, row, row + (row % 3 == 0 ? 500 : 5), Double.NaN);
            readings[row - 1] += row % 7 * 100;
        }
        ChunkedSeries series = createSeries(readings);

        assertSameModel(fitWithSample(series, ORDER, UnaryOperator.identity()), fitWithoutSample(series, ORDER));
    }

    private static ChunkedSeries createSeries(double[] readings) {
        LocalSeries series = LocalSeries.of(GapRule.of(ORDER).fillGaps(readings), 6);
        return new InterceptedSeries(series, series::runTask);
    }

    private static FittedModel fitWithoutSample(ChunkedSeries series, Order order) {
        ChunkedSeries checked = new InterceptedSeries(series, (task, inputs) -> {
            assertThat(task).isNotInstanceOf(SampleTask.class);
            return series.runTask(task, inputs);
        });
        return Estimator.fit(checked, order, FitOptions.DEFAULT.withVersion(EstimatorVersion.SECOND), FitListener.NONE);
    }

    /** Records the evaluations, and passes the sums of each sample through {@code sampleFault}. */
    private FittedModel fitWithSample(ChunkedSeries series, Order order, UnaryOperator<double[]> sampleFault) {
        ChunkedSeries observed = new InterceptedSeries(series, (task, inputs) -> {
            if (task.isEvaluation()) {
                tasks.add(task);
            }
            TaskResult result = series.runTask(task, inputs);
            return task instanceof SampleTask
                    ? new TaskResult(sampleFault.apply(result.sums()), result.chunkOutputs())
                    : result;
        });
        return Estimator.fit(observed, order, FitOptions.DEFAULT, new FitListener() {
            @Override
            public void onPass(int iteration, double sumOfSquares, double boundaryMismatch) {
                reportedPassCount++;
            }
        });
    }

    private static void assertSameModel(FittedModel actual, FittedModel expected) {
        assertRelativelyClose("coefficients", actual.coefficients(), expected.coefficients(), TOLERANCE);
        assertRelativelyClose("standard errors", actual.standardErrors(), expected.standardErrors(), 0.01);
    }
}
