package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.common.Blocking;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/** Runs a {@link RecurrenceTask} on one chunk: its lanes on the vector kernel, then the remaining rows as one lane. */
public final class ChunkEvaluation {
    private static final int MIN_LANE_LENGTH = 16;

    private final RecurrenceTask task;
    private final FilterGraph graph;
    private final ChunkRows rows;
    private final long firstRowIndex;
    /** The index in the chunk of the first row that has a residual. */
    private final int firstRow;

    private final Sweep rowSweep;
    private final double[] startState;
    private final @Nullable LaneIteration lanes;

    private ChunkEvaluation(ChunkRows rows, TaskInput input, KernelKind kernelKind) {
        this.rows = rows;
        task = (RecurrenceTask) input.task();
        firstRowIndex = input.firstRowIndex();
        graph = task.selectGraph(firstRowIndex);
        Order order = task.recurrence().getShape().order();
        DifferencedRows.Format format = task.recurrence().getRowFormat();
        long seriesFirstRow = order.getConditioningRowCount() - firstRowIndex;
        firstRow = Math.clamp(seriesFirstRow, 0, rows.getRowCount());
        rowSweep = new Sweep(task.recurrence(), graph, kernelKind, rows.createSingleLane(format));
        // Lanes that are not several times longer than their state cost more in boundaries than they save.
        Sweep laneSweep = task.seeding() != Seeding.ONE_LANE
                        && rows.getLaneLength()
                                >= MIN_LANE_LENGTH + order.getConditioningRowCount() + LANE_COUNT * order.getMaLag()
                ? new Sweep(task.recurrence(), graph, kernelKind, rows.getLanes(format))
                : null;
        List<double[]> startStates;
        if (task.seeding() != Seeding.CHUNKS) {
            startStates = List.of(input.chunkInput());
        } else if (laneSweep != null && task.decayLength() < Math.min(rows.getLaneLength(), -seriesFirstRow)) {
            startStates = seedStartStates(laneSweep, graph, -task.decayLength());
        } else {
            startStates = seedStartStates(rowSweep, graph, Math.clamp(seriesFirstRow, -task.decayLength(), 0));
        }
        startState = startStates.getFirst();
        lanes = laneSweep == null
                ? null
                : new LaneIteration(
                        new LaneStateCache(rows.getValues(), task, input),
                        graph,
                        laneSweep,
                        rows,
                        firstRow,
                        startStates);
    }

    /** Returns the results of tasks whose output is the sums or the end state. They share one read of the chunk. */
    public static List<TaskResult> evaluateTasks(ChunkValues values, List<TaskInput> inputs, KernelKind kernelKind) {
        return convergeLanes(values, inputs, kernelKind).stream()
                .map(ChunkEvaluation::buildResult)
                .toList();
    }

    /**
     * Returns one residual per row, zero on the conditioning rows, for the task and chunk input of a {@code ResidualPlan}.
     * The history may be longer than that task requires.
     */
    public static double[] computeResiduals(ChunkValues values, TaskInput input) {
        return convergeLanes(values, List.of(input), KernelKind.TIERED)
                .getFirst()
                .buildResiduals();
    }

    /** Advances the tasks' sweeps together, so that each tile is in cache for all but the first. */
    private static List<ChunkEvaluation> convergeLanes(
            ChunkValues values, List<TaskInput> inputs, KernelKind kernelKind) {
        ChunkRows rows = ChunkRows.createShared(values, inputs);
        List<ChunkEvaluation> evaluations = new ArrayList<>();
        List<LaneIteration> unfinished = new ArrayList<>();
        for (TaskInput input : inputs) {
            ChunkEvaluation evaluation = new ChunkEvaluation(rows.withHistory(input.history()), input, kernelKind);
            evaluations.add(evaluation);
            if (evaluation.lanes != null && !evaluation.lanes.isFinished()) {
                unfinished.add(evaluation.lanes);
            }
        }
        while (!unfinished.isEmpty()) {
            for (int step = 0; step < rows.getLaneLength(); step += FilterGraph.MAX_TILE_LENGTH) {
                advanceSweeps(unfinished, Math.min(rows.getLaneLength(), step + FilterGraph.MAX_TILE_LENGTH));
            }
            unfinished.forEach(LaneIteration::finishSweep);
            unfinished.removeIf(LaneIteration::isFinished);
        }
        return evaluations;
    }

    private static void advanceSweeps(List<LaneIteration> iterations, int endStep) {
        Blocking.checkInterrupted();
        for (LaneIteration iteration : iterations) {
            iteration.advanceSweep(endStep);
        }
    }

    /** Returns the state that each lane of {@code sweep} reaches from zero at {@code firstSeedStep}. */
    private static List<double[]> seedStartStates(Sweep sweep, FilterGraph graph, long firstSeedStep) {
        sweep.startAt(firstSeedStep, LaneIteration.ZERO_STATES);
        sweep.runUntil(0, graph.stateKernels());
        return sweep.getStates();
    }

    private TaskResult buildResult() {
        startRemainingRows();
        rowSweep.runUntil(rows.getRowCount(), task.output() == Output.SUMS ? graph.sumKernels() : graph.stateKernels());
        DD[] recurrenceSums = task.output() == Output.SUMS ? drainSums() : new DD[0];
        double[] sums = Arrays.copyOf(DoubleDoubles.getHighParts(recurrenceSums), task.getPassSumCount());
        double laneMismatch = lanes == null ? 0 : lanes.getMismatch();
        sums[sums.length - 2] = laneMismatch * laneMismatch;
        sums[sums.length - 1] = lanes == null || lanes.isConverged() ? 0 : 1;
        double[] endState = rowSweep.getState(0);
        if (task.seeding() == Seeding.CHUNKS) {
            BoundaryChecksum.addState(task, firstRowIndex, startState, -1, sums);
            return BoundaryChecksum.finishChunk(task, firstRowIndex + rows.getRowCount(), endState, sums);
        }
        return new TaskResult(sums, List.of(task.encodeChunkOutput(endState, recurrenceSums)));
    }

    private DD[] drainSums() {
        DD[] sums = DoubleDoubles.createZeros(task.recurrence().getShape().getSumCount());
        if (lanes != null) {
            lanes.drainSums(sums);
        }
        rowSweep.drainSums(sums);
        return sums;
    }

    private double[] buildResiduals() {
        double[] residuals = new double[rows.getRowCount()];
        if (lanes != null) {
            lanes.writeResiduals(residuals);
        }
        startRemainingRows();
        rowSweep.writeResidualsUntil(residuals.length, residuals.length, residuals);
        return residuals;
    }

    private void startRemainingRows() {
        if (lanes == null) {
            rowSweep.startAt(firstRow, List.of(startState));
        } else {
            rowSweep.startAt((long) rows.getLaneLength() * LANE_COUNT, List.of(lanes.getEndState()));
        }
    }
}
