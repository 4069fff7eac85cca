package io.arimadb.model.summary;

import io.arimadb.model.kernel.ChunkEvaluation;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Arrays;
import java.util.List;

/**
 * The sums are the {@link LaggedProducts} of the residuals from {@code firstRowIndex} on. A chunk's input is the residuals
 * that precede it, followed by its start state.
 */
public record ResidualSummaryTask(RecurrenceTask planTask, int firstRowIndex, int lagCount, double center)
        implements ChunkTask {
    @Override
    public int historyLength() {
        return planTask.historyLength();
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return TaskSize.ofDoubles(lagCount + 1L, 0, 3L * rowCount + 20L * lagCount);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        int historyCount = Math.clamp(input.firstRowIndex() - firstRowIndex, 0, lagCount - 1);
        double[] chunkInput = input.chunkInput();
        double[] startState = Arrays.copyOfRange(chunkInput, historyCount, chunkInput.length);
        double[] residuals = ChunkEvaluation.computeResiduals(
                chunk, new TaskInput(planTask, input.firstRowIndex(), input.history(), startState));
        int start = Math.clamp(firstRowIndex - input.firstRowIndex(), 0, chunk.getRowCount());
        double[] sums = LaggedProducts.compute(
                Arrays.copyOfRange(residuals, start, residuals.length),
                Arrays.copyOf(chunkInput, historyCount),
                center,
                lagCount);
        return new TaskResult(sums, List.of(new double[0]));
    }
}
