package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.RowBlock.TILE_LENGTH;

import io.arimadb.common.Blocking;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.filter.FilterKernel.Operation;
import io.arimadb.model.likelihood.filter.FilterRows.Lanes;
import io.arimadb.model.likelihood.filter.FilterShape.Tier;
import io.arimadb.model.likelihood.filter.RowBlock.Segment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Runs one block of steps at a time, in tiles of the cheapest tier that is exact, and restarts each segment. Not thread-safe. */
final class BlockFilter {
    /** How often a covariance or a transition is tested for having decayed. */
    static final int DECAY_CHECK_INTERVAL = 4 * TILE_LENGTH;

    /** A covariance or a transition below this is zero, in doubles. Its square applies in compensated arithmetic. */
    private static final double NEGLIGIBLE_MAGNITUDE = 1e-18;

    /** Steps that run in one tier, and the segments that start with the first of them. */
    private record Tile(int firstStep, int stepCount, Tier tier, List<Segment> segments) {}

    final FilterBuffers buffers;

    private final FilterModel model;
    private final FilterRows rows;
    private final Lanes lanes;
    private final int size;
    private final int blockLength;
    private final double negligibleMagnitude;
    private final FilterKernel kernel;
    private final RowBlock block;
    private final List<Tile> tiles = new ArrayList<>();

    BlockFilter(FilterModel model, FilterRows rows, Lanes lanes, int blockLength) {
        this.model = model;
        this.rows = rows;
        this.lanes = lanes;
        size = model.shape.getSize();
        this.blockLength = blockLength;
        boolean isDouble = model.precision == Precision.DOUBLE;
        negligibleMagnitude = NEGLIGIBLE_MAGNITUDE * (isDouble ? 1 : NEGLIGIBLE_MAGNITUDE);
        buffers = new FilterBuffers(model.shape, model.precision, model.encodeWeights(), lanes.count(), blockLength);
        kernel = createKernel(buffers);
        block = new RowBlock(model, rows, lanes, buffers, blockLength);
    }

    private static FilterKernel createKernel(FilterBuffers buffers) {
        if (buffers.precision == Precision.COMPENSATED) {
            return buffers.laneCount == 1 ? new CompensatedFilterKernel() : new CompensatedVectorFilterKernel();
        }
        return GeneratedFilterKernel.supportsShape(buffers.shape)
                ? new GeneratedFilterKernel(buffers)
                : new ScalarFilterKernel(buffers.shape, buffers.weights);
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
    int filterBlock(long initialStep, long firstStep, long endStep) {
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

    /** Runs the backward sweep over the latest block. */
    void smoothBlock(SumAccumulator sums) {
        for (Tile tile : tiles.reversed()) {
            runTile(Operation.SMOOTH, tile);
            sums.normalizeDeterminants();
            if (tile.tier == Tier.FULL) {
                sums.addRoundingError(tile.firstStep, tile.stepCount);
            }
            for (Segment segment : tile.segments) {
                sums.addSegmentStart(createStart(segment), buffers.readBoundary(buffers.adjoint, segment.lane()));
                buffers.clearLane(buffers.adjoint, 0, segment.lane());
            }
        }
        sums.addBlock(block.getReadingCount());
    }

    /** Accumulates a transfer from {@code firstStep} until its transition is zero or {@code endStep} is reached, and returns that step. */
    long transferUntilDecayed(long firstStep, long endStep) {
        Arrays.fill(buffers.adjoint, 0);
        buffers.resetTransition();
        long step = firstStep;
        while (step < endStep && !hasTransitionDecayed()) {
            long maxStepCount = Math.max(DECAY_CHECK_INTERVAL, step - firstStep);
            step += filterBlock(firstStep, step, Math.min(endStep, step + maxStepCount));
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
    boolean hasTransitionDecayed() {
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
}
