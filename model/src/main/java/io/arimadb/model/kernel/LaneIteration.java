package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.kernel.RecurrenceTask.Output;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.commons.numbers.core.DD;

/**
 * The lagged iteration inside one chunk. Lanes are small chunks: all run at once from assumed states, a scan corrects
 * those, and sweeps repeat until they converge.
 */
final class LaneIteration {
    static final List<double[]> ZERO_STATES = Collections.nCopies(LANE_COUNT, new double[0]);

    /** A shorter sweep costs about as much as the cache. */
    private static final int MIN_CACHED_STEP_COUNT = 1024;

    private static final int MIN_INTERPOLATED_STEP_COUNT = 2 * BlockMoments.BLOCK_LENGTH;

    private final RecurrenceTask task;
    private final FilterGraph graph;
    private final Sweep sweep;
    private final LaneStateCache cache;
    private final CorrectionProgress progress;
    private final double[] startState;
    private final int laneLength;
    private final int firstRow;
    private final boolean isSeeded;
    private List<double[]> startStates = ZERO_STATES;
    private double[] endState = new double[0];
    private boolean usesCache;

    /** Whether the next scan follows a fold. Its start states are not true, so a scan without coupling would be discarded. */
    private boolean isFolded;

    /** Whether the current sweep is the first, which starts all lanes from zero so that it is independent of the start state. */
    private boolean isZeroSweep;

    private boolean computesSums;
    private boolean isConverged;
    private double mismatch;

    /**
     * Prepares the first sweep.
     *
     * @param firstRow the first row that has a residual, which must be in lane 0
     * @param knownStates the true state of lane 0 at {@code firstRow}, which is zero unless that is 0, and optionally those of all other lanes
     */
    LaneIteration(
            LaneStateCache cache,
            FilterGraph graph,
            Sweep sweep,
            ChunkRows rows,
            int firstRow,
            List<double[]> knownStates) {
        task = cache.task();
        this.cache = cache;
        this.graph = graph;
        this.sweep = sweep;
        laneLength = rows.getLaneLength();
        this.firstRow = firstRow;
        startState = knownStates.getFirst();
        progress = new CorrectionProgress(task, laneLength);
        isSeeded = task.seeding() != Seeding.NONE && task.decayLength() < laneLength;
        if (knownStates.size() == LANE_COUNT) {
            startStates = knownStates;
        }
        if (knownStates.size() == LANE_COUNT || progress.areScansComplete()) {
            startSweep(true);
            return;
        }
        // A seeded lane's end state depends only on its last decayLength rows, so a short sweep replaces a complete
        // one.
        int firstStep = isSeeded ? laneLength - (int) task.decayLength() : 0;
        usesCache = laneLength - firstStep >= MIN_CACHED_STEP_COUNT && task.seeding() != Seeding.CHUNKS;
        List<double[]> cachedStates = usesCache ? cache.removeStates() : null;
        if (firstRow == 0 && FoldedLaneStates.supportsTask(task, laneLength)) {
            FoldedLaneStates folded = new FoldedLaneStates(task.recurrence(), graph, sweep.getKernelKind(), rows);
            isFolded = true;
            startStates = folded.computeStartStates();
            finishZeroSweep(cachedStates == null ? folded.computeEndStates() : cachedStates);
            return;
        }
        if (cachedStates != null) {
            finishZeroSweep(cachedStates);
            return;
        }
        Optional<ImpulseResponse> response =
                task.seeding() != Seeding.NONE && firstRow == 0 && laneLength >= MIN_INTERPOLATED_STEP_COUNT
                        ? task.recurrence().findImpulseResponse()
                        : Optional.empty();
        if (response.isPresent()) {
            finishZeroSweep(interpolateZeroSweep(response.get(), rows));
            return;
        }
        isZeroSweep = true;
        sweep.startAt(firstStep, ZERO_STATES);
        if (isSeeded) {
            advanceSweep(laneLength);
            finishSweep();
        }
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
        if (isZeroSweep) {
            finishZeroSweep(sweep.getStates());
        } else {
            scanLanes(sweep.getStates());
        }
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

    private List<double[]> interpolateZeroSweep(ImpulseResponse response, ChunkRows rows) {
        sweep.startAt(laneLength - BlockMoments.BLOCK_LENGTH, ZERO_STATES);
        advanceSweep(laneLength);
        List<double[]> laneStates = sweep.getStates();
        response.addEarlierBlocks(task.recurrence(), rows, laneStates);
        return laneStates;
    }

    private void finishZeroSweep(List<double[]> laneStates) {
        isZeroSweep = false;
        if (usesCache) {
            cache.offerStates(laneStates);
        }
        if (isSeeded) {
            startStates = prependState(laneStates.subList(0, LANE_COUNT - 1));
            endState = laneStates.getLast();
            isConverged = task.output() == Output.END_STATE;
            startSweep(true);
        } else {
            scanLanes(laneStates);
        }
    }

    /** The scan begins with an added range that needs no correction and ends in the true start state of lane 0. */
    private void scanLanes(List<double[]> laneStates) {
        List<double[]> assumedStates = prependState(startStates);
        List<double[]> endStates = prependState(laneStates);
        BoundaryScan scan = isFolded
                ? BoundaryScan.scanStates(task, _ -> laneLength, assumedStates, endStates, StateTransfer.COUPLED)
                : BoundaryScan.scanStates(task, _ -> laneLength, assumedStates, endStates);
        isFolded = false;
        progress.recordPass(scan.mismatch());
        mismatch = scan.mismatch().relative();
        startStates = scan.startStates().subList(1, LANE_COUNT + 1);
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

    private List<double[]> prependState(List<double[]> states) {
        return Stream.concat(Stream.of(startState), states.stream()).toList();
    }

    private void startSweep(boolean areStatesTrue) {
        if (!isFinished()) {
            computesSums = areStatesTrue && task.output() == Output.SUMS;
            sweep.startAt(0, startStates);
        }
    }
}
