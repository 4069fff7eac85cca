package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.common.Blocking;
import io.arimadb.model.kernel.FilterGraph.StateBlock;
import io.arimadb.model.kernel.Program.Filter;
import io.arimadb.model.kernel.RecurrenceTask.Seeding;
import java.util.List;

/**
 * Replaces the first sweep of a {@link LaneIteration} by a {@link PeriodFold} of each lane (journal/seasonal-roots.md).
 *
 * <p>A fold requires time-invariant filters. So each lane runs as if the series began with the rows that its AR filters read at
 * step 0, and its start state is what those rows leave, instead of zero.
 *
 * <p>The periods that fold a long chain are so large that their rounding errors would dominate the state of a shorter one.
 * So each chain length has a seed of its own, and each state block comes from the shortest seed that is exact for it.
 */
final class FoldedLaneStates {
    /** The seeds then take at most half the steps of a sweep. */
    private static final int MIN_SEEDS_PER_LANE = 6;

    private final Recurrence recurrence;
    private final FilterGraph graph;
    private final KernelKind kernelKind;
    private final DifferencedRows lanes;
    private final int laneLength;
    private final int arLag;

    FoldedLaneStates(Recurrence recurrence, FilterGraph graph, KernelKind kernelKind, ChunkRows rows) {
        this.recurrence = recurrence;
        this.graph = graph;
        this.kernelKind = kernelKind;
        lanes = rows.getLanes(recurrence.getRowFormat());
        laneLength = rows.getLaneLength();
        arLag = recurrence.getShape().order().getArLag();
    }

    /** Without the Hessian, a sweep is cheaper, and most such roots are left to {@link FoldedEvaluation}. */
    static boolean supportsTask(RecurrenceTask task, int laneLength) {
        Recurrence recurrence = task.recurrence();
        RecurrenceShape shape = recurrence.getShape();
        return task.seeding() == Seeding.LANES
                && recurrence.getPrecision() == Precision.DOUBLE
                && shape.derivativeOrder() == DerivativeOrder.HESSIAN
                && !shape.spec().hasMean()
                && task.decayLength() > (long) LANE_COUNT * laneLength
                && FoldedEvaluation.supportsOrder(shape.order())
                && MIN_SEEDS_PER_LANE * FoldedEvaluation.getSeedLength(recurrence) <= laneLength;
    }

    /** Returns the state of each lane at step 0. */
    List<double[]> computeStartStates() {
        double[] seed = new double[arLag * LANE_COUNT];
        copyRowsBefore(0, arLag, seed);
        return runSeed(seed);
    }

    /** Returns the states that the lanes reach from {@link #computeStartStates}. */
    List<double[]> computeEndStates() {
        PeriodFold.Parameters parameters = FoldedEvaluation.createParameters(recurrence);
        int unfoldedLength = (int) FoldedEvaluation.getUnfoldedLength(recurrence);
        PeriodFold fold = new PeriodFold(parameters, LANE_COUNT, -arLag, laneLength - unfoldedLength);
        Blocking.checkInterrupted();
        fold.addSteps(lanes, laneLength);

        int[] chainLengths = computeChainLengths();
        List<double[]> endStates = List.of();
        for (int chainLength = parameters.chainLength(); chainLength > 0; chainLength--) {
            double[] seed = new double[(chainLength * parameters.period() + unfoldedLength) * LANE_COUNT];
            fold.writePeriods(chainLength, seed, 0, 1);
            copyRowsBefore(laneLength, unfoldedLength, seed);
            List<double[]> states = runSeed(seed);
            if (endStates.isEmpty()) {
                endStates = states;
            }
            for (StateBlock block : graph.stateBlocks()) {
                if (chainLengths[block.signal()] <= chainLength) {
                    copyBlock(block, states, endStates);
                }
            }
        }
        return endStates;
    }

    /** Returns, by signal, the number of filters of the folded factor between it and the rows. */
    private int[] computeChainLengths() {
        List<StateBlock> blocks = graph.stateBlocks();
        int foldedFactorIndex =
                blocks.stream().mapToInt(StateBlock::factorIndex).max().orElseThrow();
        int[] chainLengths = new int[graph.getSignalCount()];
        for (StateBlock block : blocks) {
            chainLengths[block.signal()] = block.factorIndex() == foldedFactorIndex ? 1 : 0;
        }
        for (Filter filter : graph.sumKernels().program().filters()) {
            chainLengths[filter.signal()] += chainLengths[filter.input().signal()];
        }
        return chainLengths;
    }

    /** Copies the {@code stepCount} steps before {@code endStep} to the end of {@code seed}. */
    private void copyRowsBefore(int endStep, int stepCount, double[] seed) {
        for (int step = endStep - stepCount; step < endStep; step += FilterGraph.MAX_TILE_LENGTH) {
            int tileLength = Math.min(FilterGraph.MAX_TILE_LENGTH, endStep - step);
            int rowIndex = lanes.loadTile(step, tileLength, 0);
            System.arraycopy(
                    lanes.getElements(),
                    rowIndex,
                    seed,
                    seed.length - (endStep - step) * LANE_COUNT,
                    tileLength * LANE_COUNT);
        }
    }

    /** Computes the products too, since a loop without them would be one more to compile. */
    private List<double[]> runSeed(double[] seed) {
        Sweep sweep = new Sweep(recurrence, graph, kernelKind, DifferencedRows.wrapLanes(seed, 0));
        sweep.startAt(0, LaneIteration.ZERO_STATES);
        sweep.runUntil(seed.length / LANE_COUNT, graph.sumKernels());
        return sweep.getStates();
    }

    private static void copyBlock(StateBlock block, List<double[]> sources, List<double[]> targets) {
        for (int lane = 0; lane < LANE_COUNT; lane++) {
            System.arraycopy(sources.get(lane), block.offset(), targets.get(lane), block.offset(), block.length());
        }
    }
}
