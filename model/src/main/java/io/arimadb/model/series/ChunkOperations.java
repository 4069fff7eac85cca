package io.arimadb.model.series;

import io.arimadb.model.diagnostics.GapProducts;
import io.arimadb.model.forecast.GapResiduals;
import io.arimadb.model.kernel.ChunkEvaluation;
import io.arimadb.model.kernel.KernelKind;
import io.arimadb.model.summary.EnergyTask;
import io.arimadb.model.summary.ResidualTasks;
import io.arimadb.model.summary.SummaryTask;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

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

    /** Outputs the response of filters with real roots near 1. */
    public static final int FILTER_ENERGIES = 20;

    private ChunkOperations() {}

    /** Returns one result per element of {@code inputs}, computed on the calling thread. */
    public static List<TaskResult> execute(ChunkValues values, List<TaskInput> inputs) {
        List<TaskInput> evaluationInputs = inputs.stream()
                .filter(input -> input.task().operation() == EVALUATE)
                .toList();
        Iterator<TaskResult> evaluations = ChunkEvaluation.evaluateTasks(values, evaluationInputs, KernelKind.TIERED)
                .iterator();
        List<TaskResult> results = new ArrayList<>();
        for (TaskInput input : inputs) {
            results.add(input.task().operation() == EVALUATE ? evaluations.next() : executeTask(values, input));
        }
        return results;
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
