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

/** Each chunk outputs its last {@code maxCount} residuals from {@code firstRowIndex} up to {@code endRowIndex}. */
public record ResidualRangeTask(RecurrenceTask planTask, long firstRowIndex, long endRowIndex, int maxCount)
        implements ChunkTask {
    @Override
    public int historyLength() {
        return planTask.historyLength();
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return TaskSize.ofDoubles(
                0, Math.min(endRowIndex - firstRowIndex, (long) maxCount * chunkCount), 2L * rowCount);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        int end = Math.clamp(endRowIndex - input.firstRowIndex(), 0, chunk.getRowCount());
        int start = Math.max(Math.clamp(firstRowIndex - input.firstRowIndex(), 0, chunk.getRowCount()), end - maxCount);
        TaskInput planInput = new TaskInput(planTask, input.firstRowIndex(), input.history(), input.chunkInput());
        double[] output = start < end
                ? Arrays.copyOfRange(ChunkEvaluation.computeResiduals(chunk, planInput), start, end)
                : new double[0];
        return new TaskResult(new double[0], List.of(output));
    }
}
