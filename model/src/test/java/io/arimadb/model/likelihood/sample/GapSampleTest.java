package io.arimadb.model.likelihood.sample;

import static io.arimadb.model.FitAssertions.assertRelativelyClose;
import static io.arimadb.model.TestSeries.integrateValues;
import static io.arimadb.model.TestSeries.removeRuns;
import static io.arimadb.model.TestSeries.simulateArma;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.SequentialFilter;
import io.arimadb.model.likelihood.sample.SampleTask.Candidate;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class GapSampleTest {
    private static final double[] DIFFERENCES = simulateArma(120_000, 1, List.of(0.6), List.of(0.5));
    private static final double[] COEFFICIENTS = {0.5, 0.4};
    private static final Order ORDER = Order.of(1, 1, 1);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void sampleOfAllGapsGivesTheExactCorrection(int differenceCount) {
        Order order = Order.of(1, differenceCount, 1);
        double[] readings = DIFFERENCES.clone();
        for (int i = 0; i < differenceCount; i++) {
            readings = integrateValues(readings);
        }
        for (int row = 700; row < readings.length - 3000; row += 5003) {
            Arrays.fill(readings, row, row + 1 + row % 30, Double.NaN);
            readings[row + 50] = Double.NaN;
        }
        SeriesRows rows = GapRule.of(order).fillGaps(readings);

        GapCorrection correction = estimateCorrection(rows, order, 1, rows.getRowCount());

        LikelihoodSums expected = computeCorrection(rows, order);
        assertThat(correction.sse()).isCloseTo(expected.sse().hi(), withinPercentage(1e-3));
        assertThat(correction.logDeterminant())
                .isCloseTo(expected.logDeterminant().hi(), withinPercentage(1e-6));
        assertRelativelyClose(
                "gradient of SSE", correction.sseGradient(), DoubleDoubles.getHighParts(expected.sseGradient()), 1e-5);
        assertRelativelyClose(
                "gradient of the log determinant",
                correction.logDeterminantGradient(),
                DoubleDoubles.getHighParts(expected.logDeterminantGradient()),
                1e-8);
    }

    @Test
    void weightsAllowForScalesThatDifferHundredfold() {
        double[] differences = DIFFERENCES.clone();
        Arrays.setAll(differences, row -> differences[row] * (row / 10_000 % 3 == 0 ? 100 : 1));
        SeriesRows rows = GapRule.of(ORDER).fillGaps(removeRuns(integrateValues(differences), 2400, 1, 1));

        GapCorrection correction = estimateCorrection(rows, ORDER, 2, 15_000);

        LikelihoodSums expected = computeCorrection(rows, ORDER);
        assertThat(correction.sse()).isCloseTo(expected.sse().hi(), withinPercentage(20));
        assertThat(correction.logDeterminant())
                .isCloseTo(expected.logDeterminant().hi(), withinPercentage(3));
    }

    @Test
    void strayReadingBesideAGapIsDrawn() {
        double[] readings = removeRuns(integrateValues(DIFFERENCES), 1200, 1, 1);
        readings[70_000] = Double.NaN;
        readings[70_001] = 1e5;
        SeriesRows rows = GapRule.of(ORDER).fillGaps(readings);

        assertThat(estimateCorrection(rows, ORDER, 1, 4000).sse())
                .isCloseTo(computeCorrection(rows, ORDER).sse().hi(), withinPercentage(0.1));
    }

    @Test
    void resultsDoNotDependOnTheOtherTasksOfAPass() {
        ChunkValues chunk =
                ChunkValues.copyOf(GapRule.of(ORDER).fillGaps(removeRuns(integrateValues(DIFFERENCES), 100, 20, 1)));
        List<TaskInput> inputs = List.of(ORDER, Order.of(2, 0, 0), Order.of(0, 1, 2)).stream()
                .map(order -> new TaskInput(createTask(order, 4000), 0, SeriesRows.EMPTY, new double[0]))
                .toList();

        List<TaskResult> results = ChunkOperations.execute(chunk, inputs);

        for (int i = 0; i < inputs.size(); i++) {
            assertThat(results.get(i).sums())
                    .isEqualTo(
                            inputs.get(i).task().execute(chunk, inputs.get(i)).sums());
        }
    }

    private static SampleTask createTask(Order order, int rowBudget) {
        return new SampleTask(
                new SampleDesign(order.getDifferencingLag(), 0, 96, rowBudget, DIFFERENCES.length),
                List.of(new Candidate(order, ImmutableDoubleArray.copyOf(COEFFICIENTS))));
    }

    private static GapCorrection estimateCorrection(SeriesRows rows, Order order, int chunkCount, int rowBudget) {
        SampleTask task = createTask(order, rowBudget);
        return task.unpackCorrections(LocalSeries.of(rows, chunkCount)
                        .runTask(task, List.of())
                        .sums())
                .getFirst();
    }

    private static LikelihoodSums computeCorrection(SeriesRows rows, Order order) {
        LikelihoodSpec spec = new LikelihoodSpec(order, false);
        return new SequentialFilter(LocalSeries.of(rows, 1), spec)
                .evaluate(COEFFICIENTS)
                .subtract(new SequentialFilter(LocalSeries.of(rows.values(), 1), spec).evaluate(COEFFICIENTS));
    }
}
