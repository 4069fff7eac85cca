package io.arimadb.model.series;

import io.arimadb.model.diagnostics.GapProducts;
import io.arimadb.model.forecast.GapResiduals;
import io.arimadb.model.kernel.ChunkEvaluation;
import io.arimadb.model.kernel.KernelKind;
import io.arimadb.model.kernel.RecurrenceTask;
import io.arimadb.model.summary.EnergyTask;
import io.arimadb.model.summary.FilterEnergies;
import io.arimadb.model.summary.ResidualTasks;
import io.arimadb.model.summary.SummaryTask;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Executes tasks on one chunk. A result depends only on the chunk's values and on its own {@link TaskInput}. */
public final class ChunkOperations {
    /** Runs the residual recurrence for its sums or its end state. */
    public static final int EVALUATE = 1;

    /** Outputs the chunk's residuals, one per row. */
    public static final int RESIDUALS = 2;

    /** Sums the lagged products of the differenced values. */
    public static final int SUMMARIZE = 3;

    /** Outputs the chunk's residuals within a range of rows. */
    public static final int RESIDUAL_RANGE = 4;

    /** Sums the lagged products of the residuals. */
    public static final int RESIDUAL_SUMMARY = 5;

    /** Outputs the residuals of a chunk whose missing readings are NaN. */
    public static final int GAP_RESIDUALS = 30;

    /** Sums the lagged products of a chunk whose missing readings are NaN. */
    public static final int GAP_PRODUCTS = 31;

    /** Concatenates the responses of filters with real roots near 1. */
    public static final int FILTER_ENERGIES = 20;

    /** Evaluations share a read of the chunk while their working memory stays within this size. */
    private static final long MAX_SHARED_WORKING_BYTES = 32 << 20;

    private ChunkOperations() {}

    /** Returns one result per element of {@code inputs}, computed on the calling thread. */
    public static List<TaskResult> execute(ChunkValues values, List<TaskInput> inputs) {
        Iterator<TaskResult> evaluations = splitEvaluations(inputs).stream()
                .flatMap(batch -> ChunkEvaluation.evaluateTasks(values, batch, KernelKind.TIERED).stream())
                .toList()
                .iterator();
        List<TaskResult> results = new ArrayList<>();
        for (TaskInput input : inputs) {
            results.add(input.task().operation() == EVALUATE ? evaluations.next() : executeTask(values, input));
        }
        return results;
    }

    /** Returns whether {@code task} is repeated on every version of a series, and ignores a chunk's position in it. */
    public static boolean isSummary(ChunkTask task) {
        return task.operation() == SUMMARIZE || task.operation() == FILTER_ENERGIES;
    }

    /** Returns the size of {@code task} on {@code chunkCount} chunks of at most {@code rowCount} rows. */
    public static TaskSize estimateSize(ChunkTask task, int chunkCount, int rowCount) {
        long historyLength = task.historyLength();
        return switch (task.operation()) {
            case EVALUATE ->
                RecurrenceTask.fromChunkTask(task)
                        .estimateSize(Math.ceilDiv(chunkCount, task.groups().length()));
            // These outputs are written to blocks, one chunk at a time.
            case RESIDUALS, GAP_RESIDUALS -> TaskSize.ofDoubles(0, 0, 6 * (rowCount + historyLength));
            // The history has a value for each lag but one.
            case SUMMARIZE -> TaskSize.ofDoubles(historyLength + 2, 0, 20 * historyLength);
            case GAP_PRODUCTS -> TaskSize.ofDoubles(3 * historyLength, 0, 6L * rowCount + 20 * historyLength);
            case FILTER_ENERGIES -> TaskSize.ofDoubles(FilterEnergies.RANGE_LENGTH, 0, rowCount);
            case RESIDUAL_RANGE, RESIDUAL_SUMMARY -> ResidualTasks.estimateSize(task, chunkCount, rowCount);
            default -> throw new IllegalArgumentException("unknown chunk operation " + task.operation());
        };
    }

    /** Returns a bound on what {@link #execute} allocates at one time for tasks of {@code sizes}, besides results. */
    public static long estimateWorkingBytes(List<TaskSize> sizes) {
        LongSummaryStatistics bytes =
                sizes.stream().mapToLong(TaskSize::workingBytes).summaryStatistics();
        return Math.max(bytes.getMax(), Math.min(bytes.getSum(), MAX_SHARED_WORKING_BYTES));
    }

    private static List<List<TaskInput>> splitEvaluations(List<TaskInput> inputs) {
        List<List<TaskInput>> batches = new ArrayList<>();
        long batchBytes = 0;
        for (TaskInput input : inputs) {
            if (input.task().operation() == EVALUATE) {
                long workingBytes = estimateSize(input.task(), 1, 0).workingBytes();
                if (batches.isEmpty() || batchBytes + workingBytes > MAX_SHARED_WORKING_BYTES) {
                    batches.add(new ArrayList<>());
                    batchBytes = 0;
                }
                batches.getLast().add(input);
                batchBytes += workingBytes;
            }
        }
        return batches;
    }

    private static TaskResult executeTask(ChunkValues values, TaskInput input) {
        int operation = input.task().operation();
        return switch (operation) {
            case RESIDUALS -> new TaskResult(new double[0], List.of(ChunkEvaluation.computeResiduals(values, input)));
            case SUMMARIZE -> SummaryTask.execute(values, input);
            case FILTER_ENERGIES -> EnergyTask.execute(values, input);
            case RESIDUAL_RANGE -> ResidualTasks.executeRange(values, input);
            case RESIDUAL_SUMMARY -> ResidualTasks.executeSummary(values, input);
            case GAP_RESIDUALS -> GapResiduals.execute(values, input);
            case GAP_PRODUCTS -> GapProducts.execute(values, input);
            default -> throw new IllegalArgumentException("unknown chunk operation " + operation);
        };
    }
}
