package io.arimadb.model.estimator;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.model.FitListener;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.generator.SeriesGenerator;
import io.arimadb.model.generator.SeriesSpec;
import io.arimadb.model.iteration.InterceptedSeries;
import io.arimadb.model.kernel.ChunkMomentsTask;
import io.arimadb.model.series.ChunkBoundaries;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class CommonOrdersTest {
    private static final int ROW_COUNT = 2_200_000;

    @Test
    void preparedSeriesRunsOnlyEvaluations() {
        double[] values = new double[ROW_COUNT];
        new SeriesGenerator(
                        new SeriesSpec(ROW_COUNT, List.of(), 0, List.of(), 0, 1, 5, false, SeriesSpec.Shape.FEEDERS))
                .generateValues(values, ROW_COUNT);
        LocalSeries chunks = LocalSeries.ofChunks(
                SeriesRows.of(values),
                ChunkBoundaries.countConsecutiveRows(ROW_COUNT, ChunkBoundaries.DEFAULT_CHUNK_ROWS));
        List<ChunkTask> tasks = new CopyOnWriteArrayList<>();
        ChunkedSeries series = new InterceptedSeries(chunks, (task, inputs) -> {
            tasks.add(task);
            return chunks.runTask(task, inputs);
        });

        List<CommonOrders.FirstEvaluation> evaluations = CommonOrders.prepareStatistics(series, FitOptions.DEFAULT);

        assertThat(tasks).allMatch(ChunkTask::isSummary).contains(new ChunkMomentsTask(2));
        tasks.clear();
        Estimator estimator = new Estimator(FitOptions.DEFAULT);
        OrderList.parse("(1..2,0..2,1..2)").forEach(order -> estimator.fitOrder(series, order, FitListener.NONE));
        assertThat(tasks).isNotEmpty().allMatch(ChunkTask::isEvaluation);

        List<ChunkTask> fitTasks = List.copyOf(tasks);
        tasks.clear();
        evaluations.stream()
                .filter(evaluation -> evaluation.order().equals(Order.of(1, 1, 1)))
                .forEach(evaluation -> evaluation.runPasses(series));
        assertThat(tasks).hasSize(1).isSubsetOf(fitTasks);
    }
}
