package io.arimadb.model.summary;

import com.google.common.primitives.Doubles;
import io.arimadb.model.kernel.ChunkEvaluation;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Arrays;
import java.util.List;

/** The chunk tasks of {@link Residuals}. Each prepends its own arguments to the parameters of a residual plan's task. */
public final class ResidualTasks {
    private static final int ARGUMENT_COUNT = 3;

    private ResidualTasks() {}

    /** Each chunk outputs its last {@code maxCount} residuals from {@code firstRowIndex} up to {@code endRowIndex}. */
    static ChunkTask createRange(ChunkTask planTask, long firstRowIndex, long endRowIndex, int maxCount) {
        return wrapTask(
                planTask, ChunkOperations.RESIDUAL_RANGE, (double) firstRowIndex, (double) endRowIndex, maxCount);
    }

    /** The sums are {@link ChunkSummary#shiftTo} of the residuals from {@code firstRowIndex} on. */
    static ChunkTask createSummary(ChunkTask planTask, int firstRowIndex, int lagCount, double center) {
        return wrapTask(planTask, ChunkOperations.RESIDUAL_SUMMARY, firstRowIndex, lagCount, center);
    }

    public static TaskSize estimateSize(ChunkTask task, int chunkCount, int rowCount) {
        double[] arguments = task.parameters();
        if (task.operation() == ChunkOperations.RESIDUAL_RANGE) {
            long outputCount = (long) Math.min(arguments[1] - arguments[0], arguments[2] * chunkCount);
            return TaskSize.ofDoubles(0, outputCount, 2L * rowCount);
        }
        long lagCount = (long) arguments[1];
        return TaskSize.ofDoubles(lagCount + 1, 0, 3L * rowCount + 20 * lagCount);
    }

    public static TaskResult executeRange(ChunkValues chunk, TaskInput input) {
        double[] arguments = input.task().parameters();
        int end = toChunkIndex(arguments[1], chunk, input);
        int start = Math.max(toChunkIndex(arguments[0], chunk, input), end - (int) arguments[2]);
        double[] output = start < end
                ? Arrays.copyOfRange(computeResiduals(chunk, input, input.chunkInput()), start, end)
                : new double[0];
        return new TaskResult(new double[0], List.of(output));
    }

    public static TaskResult executeSummary(ChunkValues chunk, TaskInput input) {
        double[] arguments = input.task().parameters();
        int lagCount = (int) arguments[1];
        int historyCount = Math.clamp(input.firstRowIndex() - (long) arguments[0], 0, lagCount - 1);
        double[] chunkInput = input.chunkInput();
        double[] residuals =
                computeResiduals(chunk, input, Arrays.copyOfRange(chunkInput, historyCount, chunkInput.length));
        ChunkSummary summary = ChunkSummary.compute(
                Arrays.copyOfRange(residuals, toChunkIndex(arguments[0], chunk, input), residuals.length),
                Arrays.copyOf(chunkInput, historyCount),
                Differencing.NONE,
                lagCount);
        return new TaskResult(summary.shiftTo(arguments[2]), List.of(new double[0]));
    }

    private static ChunkTask wrapTask(ChunkTask planTask, int operation, double... arguments) {
        return new ChunkTask(operation, planTask.historyLength(), Doubles.concat(arguments, planTask.parameters()));
    }

    private static double[] computeResiduals(ChunkValues chunk, TaskInput input, double[] startState) {
        double[] parameters = input.task().parameters();
        ChunkTask planTask = new ChunkTask(
                ChunkOperations.RESIDUALS,
                input.task().historyLength(),
                Arrays.copyOfRange(parameters, ARGUMENT_COUNT, parameters.length));
        return ChunkEvaluation.computeResiduals(
                chunk, new TaskInput(planTask, input.firstRowIndex(), input.history(), startState));
    }

    private static int toChunkIndex(double rowIndex, ChunkValues chunk, TaskInput input) {
        return Math.clamp((long) rowIndex - input.firstRowIndex(), 0, chunk.getRowCount());
    }
}
