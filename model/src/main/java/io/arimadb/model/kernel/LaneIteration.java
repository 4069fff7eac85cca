package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.kernel.RecurrenceTask.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * The lagged iteration inside one chunk. Lanes are small chunks: all run at once from assumed states, a scan corrects
 * those, and sweeps repeat until they are settled.
 */
final class LaneIteration {
    private final RecurrenceTask task;
    private final FilterGraph graph;
    private final Sweep sweep;
    private final CorrectionProgress progress;
    private final int laneLength;
    private final int firstRow;
    private List<double[]> startStates;
    private double[] endState;
    private Program program;
    private boolean isSettled;

    /**
     * Prepares the first sweep.
     *
     * @param firstRow the first row that has a residual, which must be in lane 0
     * @param startState the true state at {@code firstRow}, which is zero unless that is 0
     */
    LaneIteration(
            RecurrenceTask task, FilterGraph graph, Kernel kernel, ChunkRows rows, int firstRow, double[] startState) {
        this.task = task;
        this.graph = graph;
        this.firstRow = firstRow;
        laneLength = rows.values().getLaneLength();
        progress = new CorrectionProgress(task.recurrence());
        sweep = new Sweep(task.recurrence(), graph, kernel, rows::readLanes, LANE_COUNT);
        startStates = new ArrayList<>(Collections.nCopies(LANE_COUNT, new double[0]));
        startStates.set(0, startState);
        endState = startState;
        program = selectProgram(progress.areScansComplete());
        sweep.startAt(0, startStates);
    }

    boolean isFinished() {
        return isSettled || progress.isExhausted();
    }

    boolean isSettled() {
        return isSettled;
    }

    double[] getEndState() {
        return endState;
    }

    /** Runs the current sweep to its end, and prepares the next one if the states are not settled. */
    void runSweep() {
        skipConditioningRows();
        sweep.runUntil(laneLength, program);
        finishSweep();
    }

    void drainSums(double[] sums) {
        sweep.drainSums(sums);
    }

    /** Sweeps once more, from the settled states, and stores the lanes' residuals in row order. */
    void writeResiduals(double[] residuals) {
        sweep.startAt(0, startStates);
        if (firstRow > 0) {
            sweep.writeResidualsUntil(firstRow, laneLength, residuals);
            sweep.resetLane(0);
            Arrays.fill(residuals, 0, firstRow, 0);
        }
        sweep.writeResidualsUntil(laneLength, laneLength, residuals);
    }

    /** Lane 0 runs over the conditioning rows with the other lanes, and then discards what it has computed. */
    private void skipConditioningRows() {
        if (sweep.getStep() < firstRow) {
            sweep.runUntil(firstRow, program);
            sweep.resetLane(0);
        }
    }

    private void finishSweep() {
        BoundaryScan scan = BoundaryScan.scanStates(task, _ -> laneLength, startStates, getLaneStates());
        progress.recordPass(scan.mismatch());
        startStates = scan.startStates();
        endState = scan.endState();
        boolean areStatesTrue = progress.isSettled() || progress.areScansComplete();
        isSettled = switch (task.output()) {
            // A later pass checks the states that follow from this end state.
            case END_STATE -> areStatesTrue;
            case SUMS -> progress.isSettled() && !program.products().isEmpty();
            case RESIDUALS -> progress.isSettled();
        };
        if (!isFinished()) {
            program = selectProgram(areStatesTrue);
            sweep.startAt(0, startStates);
        }
    }

    private List<double[]> getLaneStates() {
        List<double[]> states = new ArrayList<>();
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            states.add(sweep.getState(lane));
        }
        return states;
    }

    private Program selectProgram(boolean areStatesTrue) {
        return areStatesTrue && task.output() == Output.SUMS ? graph.sumProgram() : graph.stateProgram();
    }
}
