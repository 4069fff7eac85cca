package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs a {@link RecurrenceTask} on one chunk: its lanes on the vector kernel, then the remaining rows as one lane. */
public final class ChunkEvaluation {
    private static final int MIN_LANE_LENGTH = 16;

    private final RecurrenceTask task;
    private final FilterGraph graph;
    private final ChunkRows rows;
    private final int rowCount;
    /** The index in the chunk of the first row that has a residual. */
    private final int firstRow;

    private final double[] startState;
    private final Sweep rowSweep;
    private final @Nullable LaneIteration lanes;

    private ChunkEvaluation(ChunkValues values, TaskInput input, Kernel kernel) {
        task = RecurrenceTask.fromChunkTask(input.task());
        graph = task.selectGraph(input.firstRowIndex());
        rows = new ChunkRows(values, input.history());
        rowCount = values.getRowCount();
        firstRow = Math.clamp(task.getConditioningRowCount() - input.firstRowIndex(), 0, rowCount);
        rowSweep = new Sweep(task.recurrence(), graph, ScalarKernel.INSTANCE, rows::readRows, 1);
        startState = input.chunkInput();
        // Lanes shorter than their state cost more in boundaries than they save.
        int lagCount = task.getConditioningRowCount()
                + task.recurrence().getShape().order().getMaLag();
        lanes = values.getLaneLength() >= MIN_LANE_LENGTH + lagCount
                ? new LaneIteration(task, graph, kernel, rows, firstRow, startState)
                : null;
    }

    /** Returns the result of a task whose output is the sums or the end state. */
    public static TaskResult evaluateTask(ChunkValues values, TaskInput input) {
        return evaluateTask(values, input, VectorKernel.INSTANCE);
    }

    static TaskResult evaluateTask(ChunkValues values, TaskInput input, Kernel kernel) {
        ChunkEvaluation evaluation = new ChunkEvaluation(values, input, kernel);
        evaluation.settleLanes();
        return evaluation.buildResult();
    }

    /**
     * Returns one residual per row, zero on the conditioning rows, for the task and chunk input of a {@code ResidualPlan}.
     * The history may be longer than that task requires.
     */
    public static double[] computeResiduals(ChunkValues values, TaskInput input) {
        ChunkEvaluation evaluation = new ChunkEvaluation(values, input, VectorKernel.INSTANCE);
        evaluation.settleLanes();
        return evaluation.buildResiduals();
    }

    private void settleLanes() {
        while (lanes != null && !lanes.isFinished()) {
            lanes.runSweep();
        }
    }

    private TaskResult buildResult() {
        double[] sums = new double[task.getPassSumCount()];
        startRemainingRows();
        rowSweep.runUntil(rowCount, task.output() == Output.SUMS ? graph.sumProgram() : graph.stateProgram());
        if (task.output() == Output.SUMS) {
            if (lanes != null) {
                lanes.drainSums(sums);
            }
            rowSweep.drainSums(sums);
        }
        sums[sums.length - 1] = lanes == null || lanes.isSettled() ? 0 : 1;
        return new TaskResult(sums, List.of(rowSweep.getState(0)));
    }

    private double[] buildResiduals() {
        double[] residuals = new double[rowCount];
        if (lanes != null) {
            lanes.writeResiduals(residuals);
        }
        startRemainingRows();
        rowSweep.writeResidualsUntil(rowCount, rowCount, residuals);
        return residuals;
    }

    private void startRemainingRows() {
        if (lanes == null) {
            rowSweep.startAt(firstRow, List.of(startState));
        } else {
            rowSweep.startAt((long) rows.values().getLaneLength() * LANE_COUNT, List.of(lanes.getEndState()));
        }
    }
}
