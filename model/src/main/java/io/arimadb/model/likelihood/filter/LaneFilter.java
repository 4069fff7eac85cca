package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.RowBlock.TILE_LENGTH;

import io.arimadb.common.Blocking;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.FilterKernel.Operation;
import io.arimadb.model.likelihood.filter.FilterRows.Lanes;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;
import io.arimadb.model.likelihood.filter.RowBlock.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sweeps over lanes that advance together. The backward sweep needs the forward one's tape, so it repeats that block by block from
 * saved states, and the memory grows with the square root of the lanes' length. Not thread-safe.
 */
final class LaneFilter {
    private static final int MIN_BLOCK_LENGTH = 256;

    /** How often a covariance or a transition is tested for having decayed. */
    private static final int DECAY_CHECK_INTERVAL = 4 * TILE_LENGTH;

    /** A covariance or a transition below this is zero, in doubles. Its square applies in compensated arithmetic. */
    private static final double NEGLIGIBLE_MAGNITUDE = 1e-18;

    /** Steps that run in one tier, and the segments that start with the first of them. */
    private record Tile(int firstStep, int stepCount, Tier tier, List<Segment> segments) {}

    private final FilterModel model;
    private final FilterRows rows;
    private final Lanes lanes;
    private final int size;
    private final int blockLength;
    private final double negligibleMagnitude;
    private final FilterBuffers buffers;
    private final FilterKernel kernel;
    private final RowBlock block;
    private final List<Tile> tiles = new ArrayList<>();

    /** Compensated arithmetic requires one lane. */
    LaneFilter(FilterModel model, FilterRows rows, Lanes lanes) {
        this.model = model;
        this.rows = rows;
        this.lanes = lanes;
        size = model.shape.getSize();
        blockLength = chooseBlockLength(model.shape, lanes.length());
        boolean isDouble = model.precision == Precision.DOUBLE;
        negligibleMagnitude = NEGLIGIBLE_MAGNITUDE * (isDouble ? 1 : NEGLIGIBLE_MAGNITUDE);
        buffers = new FilterBuffers(model.shape, model.precision, model.encodeWeights(), lanes.count(), blockLength);
        kernel = createKernel(buffers);
        block = new RowBlock(model, rows, lanes, buffers, blockLength);
    }

    private static FilterKernel createKernel(FilterBuffers buffers) {
        if (buffers.precision == Precision.COMPENSATED) {
            return new CompensatedFilterKernel();
        }
        return buffers.laneCount == 1
                ? new ScalarFilterKernel(buffers.shape, buffers.weights)
                : new VectorFilterKernel(buffers.shape, buffers.weights);
    }

    /** Returns a bound on the numbers that one lane of {@code laneLength} rows takes. */
    static long estimateNumberCount(FilterShape shape, long laneLength) {
        long blockLength = chooseBlockLength(shape, laneLength);
        long size = shape.getSize();
        return (blockLength + 2 * size + 1) * (shape.getTapeStride() + 5)
                + (laneLength / blockLength + 8) * (Boundary.getPackedLength(shape.getSize()) + 4)
                + 2 * size * size;
    }

    int getLaneCount() {
        return lanes.count();
    }

    /** Returns the sums of all lanes, given the state at the start and the adjoint at the end of each. */
    SweepResult sweep(List<Boundary> startStates, List<Boundary> endAdjoints) {
        writeBoundaries(buffers.state, startStates);
        List<double[]> blockStates = new ArrayList<>();
        for (long step = 0; step < lanes.length(); step += blockLength) {
            blockStates.add(buffers.state.clone());
            filterBlock(0, step, lanes.length());
        }
        List<Boundary> endStates = readBoundaries(buffers.state);
        writeBoundaries(buffers.adjoint, endAdjoints);
        SumAccumulator sums = new SumAccumulator(model, buffers);
        for (int index = blockStates.size() - 1; index >= 0; index--) {
            if (index < blockStates.size() - 1) {
                System.arraycopy(blockStates.get(index), 0, buffers.state, 0, buffers.state.length);
                filterBlock(0, (long) index * blockLength, lanes.length());
            }
            smoothBlock(sums);
        }
        return new SweepResult(sums.getSums(), endStates, readBoundaries(buffers.adjoint));
    }

    /** As {@link #sweep} for one lane that no rows follow. */
    LikelihoodSums computeSums(Boundary startState) {
        return sweep(List.of(startState), List.of(Boundary.createZero(size))).sums();
    }

    /** Returns the transfer of each lane. Once the start states have decayed, only the end of the lanes is read. */
    List<Transfer> computeTransfers(List<Boundary> startStates) {
        writeBoundaries(buffers.state, startStates);
        long headLength = transferUntilDecayed(0);
        List<Boundary> adjoints = readBoundaries(buffers.adjoint);
        List<double[]> head = List.of(buffers.state.clone(), buffers.transition.clone());
        long initialStep = 0;
        long step = headLength;
        // The state at the end does not depend on a wrong one before the tail, if the tail's own transition decays.
        for (long tailLength = 2 * headLength; headLength + 2 * tailLength < lanes.length(); tailLength *= 2) {
            step = transferUntilDecayed(lanes.length() - tailLength);
            if (hasTransitionDecayed()) {
                initialStep = lanes.length() - tailLength;
                break;
            }
            step = headLength;
            System.arraycopy(head.get(0), 0, buffers.state, 0, buffers.state.length);
            System.arraycopy(head.get(1), 0, buffers.transition, 0, buffers.transition.length);
        }
        for (; step < lanes.length(); step += blockLength) {
            filterBlock(initialStep, step, lanes.length());
        }
        List<Boundary> endStates = readBoundaries(buffers.state);
        return IntStream.range(0, lanes.count())
                .mapToObj(lane -> new Transfer(
                        startStates.get(lane), endStates.get(lane), buffers.readTransition(lane), adjoints.get(lane)))
                .toList();
    }

    /**
     * Continues the forward sweep of one lane like {@link #filterBlock}, and writes each step's innovation and variance at its
     * index, or NaN.
     */
    int filterInnovations(int firstStep, int endStep, double[] innovations, double[] variances) {
        int stepCount = filterBlock(0, firstStep, endStep);
        for (Tile tile : tiles) {
            for (int step = tile.firstStep; step < tile.firstStep + tile.stepCount; step++) {
                int tapeIndex = step * model.shape.getTapeStride();
                double error = buffers.readNumber(buffers.tape, tapeIndex, 0).hi();
                double covariance = model.shape.getMatrixSize(tile.tier) == 0
                        ? 0
                        : buffers.readNumber(buffers.tape, tapeIndex + 1, 0).hi();
                boolean isReading = buffers.missing[buffers.getOffset(step, 0)] == 0;
                innovations[firstStep + step] = isReading ? -error : Double.NaN;
                variances[firstStep + step] = isReading ? 1 + covariance : Double.NaN;
            }
        }
        return stepCount;
    }

    /** Returns the state of one lane whose forward sweep has reached {@code step}, or that of a segment which starts there. */
    Boundary readState(long step) {
        if (step < lanes.length()) {
            block.load(step, 1, 0);
            for (Segment segment : block.getSegments(0)) {
                return createStart(segment).computeState();
            }
        }
        return buffers.readBoundary(buffers.state, 0);
    }

    /**
     * Runs the forward sweep from {@code firstStep}, for one block or up to {@code endStep}, and returns the number of steps.
     *
     * @param initialStep see {@link RowBlock#load}
     */
    private int filterBlock(long initialStep, long firstStep, long endStep) {
        Blocking.checkInterrupted();
        block.load(firstStep, (int) Math.min(blockLength, endStep - firstStep), initialStep);
        tiles.clear();
        for (int step = 0; step < block.getStepCount(); step += tiles.getLast().stepCount) {
            Tile tile = planTile(step);
            for (Segment segment : tile.segments) {
                buffers.writeBoundary(
                        buffers.state, segment.lane(), createStart(segment).computeState());
            }
            runTile(Operation.FILTER, tile);
            tiles.add(tile);
        }
        return block.getStepCount();
    }

    private Tile planTile(int step) {
        boolean isFull = block.requiresFullTier(step);
        boolean isZero = (!isFull || step % DECAY_CHECK_INTERVAL == 0) && clearDecayedCovariances();
        Tier tier = isFull ? Tier.FULL : isZero ? Tier.NO_COVARIANCE : Tier.MA_BLOCK;
        // The product of the variances must not overflow within a tile, and a long state may start with a large one for
        // each row.
        int maxLength = size > TILE_LENGTH ? TILE_LENGTH : DECAY_CHECK_INTERVAL;
        int maxEndStep = Math.min(
                block.findNextSegmentStep(step),
                tier == Tier.NO_COVARIANCE ? blockLength : step - step % maxLength + maxLength);
        int endStep = step - step % TILE_LENGTH + TILE_LENGTH;
        while (endStep < maxEndStep && block.requiresFullTier(endStep) == isFull) {
            endStep += TILE_LENGTH;
        }
        return new Tile(step, Math.min(endStep, maxEndStep) - step, tier, block.getSegments(step));
    }

    private void smoothBlock(SumAccumulator sums) {
        for (Tile tile : tiles.reversed()) {
            runTile(Operation.SMOOTH, tile);
            sums.normalizeDeterminants();
            for (Segment segment : tile.segments) {
                sums.addSegmentStart(createStart(segment), buffers.readBoundary(buffers.adjoint, segment.lane()));
                buffers.clearLane(buffers.adjoint, 0, segment.lane());
            }
        }
        sums.addBlock(block.getReadingCount());
    }

    /** Accumulates a transfer from {@code firstStep} until its transition is zero or the lanes end, and returns that step. */
    private long transferUntilDecayed(long firstStep) {
        Arrays.fill(buffers.adjoint, 0);
        buffers.resetTransition();
        long step = firstStep;
        while (step < lanes.length() && !hasTransitionDecayed()) {
            step += filterBlock(firstStep, step, lanes.length());
            for (Tile tile : tiles) {
                tile.segments.forEach(segment -> buffers.clearLane(buffers.transition, 0, segment.lane()));
                if (tile.firstStep % DECAY_CHECK_INTERVAL == 0 && hasTransitionDecayed()) {
                    break;
                }
                runTile(Operation.TRANSFER, tile);
            }
        }
        return step;
    }

    /** Sets each lane's transition to zero if it is negligible, and returns whether all are. */
    private boolean hasTransitionDecayed() {
        boolean areAllZero = true;
        for (int lane = 0; lane < lanes.count(); lane++) {
            double magnitude = 0;
            for (int index = 0; index < size * size && magnitude < negligibleMagnitude; index++) {
                magnitude += Math.abs(buffers.transition[buffers.getOffset(index, lane)]);
            }
            areAllZero &= clearIfNegligible(buffers.transition, 0, lane, magnitude);
        }
        return areAllZero;
    }

    /** Sets each lane's covariance to zero if it is negligible, and returns whether all are. */
    private boolean clearDecayedCovariances() {
        boolean areAllZero = true;
        for (int lane = 0; lane < lanes.count(); lane++) {
            double trace = 0;
            for (int i = 0; i < size && trace < negligibleMagnitude; i++) {
                trace += Math.abs(buffers.state[buffers.getOffset(Boundary.getPackedIndex(size, i, i), lane)]);
            }
            areAllZero &= trace == 0 || clearIfNegligible(buffers.state, size, lane, trace);
        }
        return areAllZero;
    }

    private boolean clearIfNegligible(double[] array, int firstIndex, int lane, double magnitude) {
        if (magnitude < negligibleMagnitude) {
            buffers.clearLane(array, firstIndex, lane);
        }
        return magnitude < negligibleMagnitude;
    }

    private void runTile(Operation operation, Tile tile) {
        kernel.runTile(operation, tile.tier, buffers, tile.firstStep, tile.stepCount);
    }

    private SegmentStart createStart(Segment segment) {
        return new SegmentStart(model, rows, segment.firstRow());
    }

    private void writeBoundaries(double[] array, List<Boundary> boundaries) {
        for (int lane = 0; lane < lanes.count(); lane++) {
            buffers.writeBoundary(array, lane, boundaries.get(lane));
        }
    }

    private List<Boundary> readBoundaries(double[] array) {
        return IntStream.range(0, lanes.count())
                .mapToObj(lane -> buffers.readBoundary(array, lane))
                .toList();
    }

    /** Balances the tape of a block against the saved states of all blocks. */
    private static int chooseBlockLength(FilterShape shape, long laneLength) {
        double balanced =
                Math.sqrt((double) laneLength * Boundary.getPackedLength(shape.getSize()) / shape.getTapeStride());
        int length =
                Math.ceilDiv(Math.max(MIN_BLOCK_LENGTH, (int) balanced), DECAY_CHECK_INTERVAL) * DECAY_CHECK_INTERVAL;
        return Math.clamp(laneLength, 1, length);
    }
}
