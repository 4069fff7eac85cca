package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/**
 * The lagged iteration inside one chunk. Lanes are small chunks: all run at once from assumed states, a scan corrects
 * those, and sweeps repeat until they converge.
 */
final class LaneIteration {
    private static final List<double[]> ZERO_STATES = Collections.nCopies(LANE_COUNT, new double[0]);

    private final RecurrenceTask task;
    private final FilterGraph graph;
    private final Sweep sweep;
    private final CorrectionProgress progress;
    private final int laneLength;
    private final int firstRow;
    private List<double[]> startStates = new ArrayList<>(ZERO_STATES);
    private double[] endState = new double[0];
    private boolean computesSums;
    private boolean isConverged;
    private double mismatch;

    /**
     * Prepares the first sweep.
     *
     * @param firstRow the first row that has a residual, which must be in lane 0
     * @param startState the true state at {@code firstRow}, which is zero unless that is 0
     */
    LaneIteration(
            RecurrenceTask task, FilterGraph graph, Sweep sweep, int laneLength, int firstRow, double[] startState) {
        this.task = task;
        this.graph = graph;
        this.sweep = sweep;
        this.laneLength = laneLength;
        this.firstRow = firstRow;
        progress = new CorrectionProgress(task, laneLength);
        boolean isSeeded = task.seeding() != Seeding.NONE && task.decayLength() < laneLength;
        if (isSeeded) {
            seedLanes();
        }
        startStates.set(0, startState);
        startSweep(isSeeded || progress.areScansComplete());
    }

    boolean isFinished() {
        return isConverged || progress.isExhausted();
    }

    boolean isConverged() {
        return isConverged;
    }

    /** Returns the relative mismatch between the lanes in the latest sweep. */
    double getMismatch() {
        return mismatch;
    }

    double[] getEndState() {
        return endState;
    }

    void advanceSweep(int endStep) {
        ProgramKernels kernels = computesSums ? graph.sumKernels() : graph.stateKernels();
        // Lane 0 runs over the conditioning rows with the other lanes, and then discards what it has computed.
        if (sweep.getStep() < firstRow && firstRow <= endStep) {
            sweep.runUntil(firstRow, kernels);
            sweep.resetLane(0);
        }
        sweep.runUntil(endStep, kernels);
    }

    /** Scans the lanes after a complete sweep, and prepares the next sweep if they have not converged. */
    void finishSweep() {
        BoundaryScan scan = BoundaryScan.scanStates(task, _ -> laneLength, startStates, getLaneStates());
        progress.recordPass(scan.mismatch());
        mismatch = scan.mismatch().relative();
        startStates = scan.startStates();
        endState = scan.endState();
        boolean areStatesTrue = progress.isConverged() || progress.areScansComplete();
        isConverged = switch (task.output()) {
            // A later pass checks the states that follow from this end state.
            case END_STATE -> areStatesTrue;
            case SUMS -> progress.isConverged() && computesSums;
            case RESIDUALS -> progress.isConverged();
        };
        startSweep(areStatesTrue);
    }

    void drainSums(DD[] sums) {
        sweep.drainSums(sums);
    }

    /** Sweeps once more, from the converged states, and stores the lanes' residuals in row order. */
    void writeResiduals(double[] residuals) {
        sweep.startAt(0, startStates);
        if (firstRow > 0) {
            sweep.writeResidualsUntil(firstRow, laneLength, residuals);
            sweep.resetLane(0);
            Arrays.fill(residuals, 0, firstRow, 0);
        }
        sweep.writeResidualsUntil(laneLength, laneLength, residuals);
    }

    /** A lane's end state depends only on its last {@code decayLength} rows, so a short sweep replaces a complete one. */
    private void seedLanes() {
        sweep.startAt(laneLength - task.decayLength(), ZERO_STATES);
        advanceSweep(laneLength);
        startStates = getLaneStates();
        endState = startStates.getLast();
        Collections.rotate(startStates, 1);
        isConverged = task.output() == Output.END_STATE;
    }

    private void startSweep(boolean areStatesTrue) {
        if (!isFinished()) {
            computesSums = areStatesTrue && task.output() == Output.SUMS;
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
}
