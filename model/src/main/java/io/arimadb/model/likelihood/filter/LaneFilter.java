package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.BlockFilter.DECAY_CHECK_INTERVAL;

import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.FilterRows.Lanes;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Sweeps over lanes that advance together. The backward sweep over a block needs its tape, and the adjoint at its end. If the state
 * decays fast, the next rows determine that adjoint, so the block is finished at once. Otherwise its start state is saved, and its
 * forward sweep is repeated later. The memory grows with the square root of the lanes' length. Not thread-safe.
 */
final class LaneFilter {
    private static final int MIN_BLOCK_LENGTH = 1024;

    /** A longer lookahead costs more than repeating a block's forward sweep. */
    private static final int MAX_LOOKAHEAD_LENGTH = 6 * DECAY_CHECK_INTERVAL;

    private final FilterModel model;
    private final FilterRows rows;
    private final Lanes lanes;
    private final int blockLength;
    private final BlockFilter filter;
    private final FilterBuffers buffers;

    /** A block whose backward sweep has not run yet. */
    private record PendingBlock(long firstStep, double[] startState) {}

    LaneFilter(FilterModel model, FilterRows rows, Lanes lanes) {
        this.model = model;
        this.rows = rows;
        this.lanes = lanes;
        blockLength = chooseBlockLength(model.shape, lanes.length());
        filter = new BlockFilter(model, rows, lanes, blockLength);
        buffers = filter.buffers;
    }

    /** Returns a bound on the numbers that one lane of {@code laneLength} rows takes. */
    static long estimateNumberCount(FilterShape shape, long laneLength) {
        long blockLength = chooseBlockLength(shape, laneLength);
        long size = shape.getSize();
        return (blockLength + DECAY_CHECK_INTERVAL + 4 * size + 2) * (shape.getTapeStride() + 5)
                + (laneLength / blockLength + 12) * (Boundary.getPackedLength(shape.getSize()) + 8)
                + 3 * size * size;
    }

    int getLaneCount() {
        return lanes.count();
    }

    /** Returns the sums of all lanes, given the state at the start and the adjoint at the end of each. */
    SweepResult sweep(List<Boundary> startStates, List<Boundary> endAdjoints) {
        writeBoundaries(buffers.state, startStates);
        BlockFilter lookahead = new BlockFilter(model, rows, lanes, DECAY_CHECK_INTERVAL);
        SumAccumulator sums = new SumAccumulator(model, buffers);
        List<PendingBlock> pending = new ArrayList<>();
        List<Boundary> startAdjoints = endAdjoints;
        for (long step = 0; step < lanes.length(); ) {
            pending.add(new PendingBlock(step, buffers.state.clone()));
            step += filter.filterBlock(0, step, lanes.length());
            if (step == lanes.length()) {
                writeBoundaries(buffers.adjoint, endAdjoints);
            } else if (Integer.bitCount(pending.size()) > 1 || !findAdjoint(lookahead, step)) {
                // After a failed lookahead, the next ones follow at doubling intervals.
                continue;
            }
            smoothBlocks(pending, sums);
            if (pending.getFirst().firstStep == 0) {
                startAdjoints = readBoundaries(buffers.adjoint);
            }
            pending.clear();
        }
        return new SweepResult(sums.getSums(), readBoundaries(buffers.state), startAdjoints);
    }

    /** As {@link #sweep} for one lane that no rows follow. */
    LikelihoodSums computeSums(Boundary startState) {
        return sweep(List.of(startState), List.of(Boundary.createZero(model.shape.getSize())))
                .sums();
    }

    /** Returns the transfer of each lane. Once the start states have decayed, only the end of the lanes is read. */
    List<Transfer> computeTransfers(List<Boundary> startStates) {
        writeBoundaries(buffers.state, startStates);
        long headLength = filter.transferUntilDecayed(0, lanes.length());
        List<Boundary> adjoints = readBoundaries(buffers.adjoint);
        double[] headState = buffers.state.clone();
        double[] headTransition = buffers.transition.clone();
        long initialStep = 0;
        long step = headLength;
        // The state at the end does not depend on a wrong one before the tail, if the tail's own transition decays.
        for (long tailLength = 2 * headLength; headLength + 2 * tailLength < lanes.length(); tailLength *= 2) {
            step = filter.transferUntilDecayed(lanes.length() - tailLength, lanes.length());
            if (filter.hasTransitionDecayed()) {
                initialStep = lanes.length() - tailLength;
                break;
            }
            step = headLength;
            copyArray(headState, buffers.state);
            copyArray(headTransition, buffers.transition);
        }
        for (; step < lanes.length(); step += blockLength) {
            filter.filterBlock(initialStep, step, lanes.length());
        }
        List<Boundary> endStates = readBoundaries(buffers.state);
        return IntStream.range(0, lanes.count())
                .mapToObj(lane -> new Transfer(
                        startStates.get(lane), endStates.get(lane), buffers.readTransition(lane), adjoints.get(lane)))
                .toList();
    }

    /** Writes the adjoint at {@code step} to the buffers, and returns whether the lookahead determines it. */
    private boolean findAdjoint(BlockFilter lookahead, long step) {
        copyArray(buffers.state, lookahead.buffers.state);
        lookahead.transferUntilDecayed(step, Math.min(lanes.length(), step + MAX_LOOKAHEAD_LENGTH));
        copyArray(lookahead.buffers.adjoint, buffers.adjoint);
        return lookahead.hasTransitionDecayed();
    }

    /** The last of {@code blocks} is the one that was filtered last. The state after it is preserved. */
    private void smoothBlocks(List<PendingBlock> blocks, SumAccumulator sums) {
        double[] endState = buffers.state.clone();
        filter.smoothBlock(sums);
        for (PendingBlock block : blocks.subList(0, blocks.size() - 1).reversed()) {
            copyArray(block.startState, buffers.state);
            filter.filterBlock(0, block.firstStep, lanes.length());
            filter.smoothBlock(sums);
        }
        copyArray(endState, buffers.state);
    }

    private static void copyArray(double[] source, double[] target) {
        System.arraycopy(source, 0, target, 0, target.length);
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
