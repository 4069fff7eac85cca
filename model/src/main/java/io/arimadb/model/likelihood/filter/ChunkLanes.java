package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.likelihood.filter.FilterRows.Lanes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;

/** Filters one chunk as its lanes and the rows that remain after them, whose boundaries it finds like those between chunks. */
final class ChunkLanes {
    /** Shorter lanes save less than their scan costs. */
    private static final int MIN_LANE_LENGTH = 128;

    private final FilterModel model;
    private final List<LaneFilter> filters = new ArrayList<>();
    private final int rangeCount;

    ChunkLanes(FilterModel model, FilterRows rows, long firstRow) {
        this.model = model;
        long rowCount = rows.getEndRow() - firstRow;
        long laneLength = usesLanes(model.shape, rowCount) ? rowCount / LANE_COUNT : 0;
        long remainingCount = rowCount - LANE_COUNT * laneLength;
        if (laneLength > 0) {
            filters.add(new LaneFilter(model, rows, new Lanes(firstRow, LANE_COUNT, laneLength)));
        }
        if (remainingCount > 0) {
            filters.add(new LaneFilter(model, rows, new Lanes(rows.getEndRow() - remainingCount, 1, remainingCount)));
        }
        rangeCount = filters.stream().mapToInt(LaneFilter::getLaneCount).sum();
    }

    static boolean usesLanes(FilterShape shape, long rowCount) {
        return GeneratedFilterKernel.supportsShape(shape) && rowCount >= LANE_COUNT * MIN_LANE_LENGTH;
    }

    ChunkSweep sweep(Boundary startState, Boundary endAdjoint) {
        BoundaryIteration iteration = createIteration(startState, endAdjoint);
        return sweepUntilFinished(iteration, () -> computeTransfers(iteration.getStartStates()));
    }

    /** As {@link #sweep(Boundary, Boundary)} after a pass that has {@linkplain #computeTransfer(LaneTransferCache) filled} {@code cache}. */
    ChunkSweep sweep(Boundary startState, Boundary endAdjoint, LaneTransferCache cache) {
        BoundaryIteration iteration = createIteration(startState, endAdjoint);
        return sweepUntilFinished(iteration, () -> cache.removeTransfers().orElseGet(this::computeZeroTransfers));
    }

    /** Returns the chunk's transfer from zero, and keeps those of its lanes. */
    Transfer computeTransfer(LaneTransferCache cache) {
        List<Transfer> transfers = computeZeroTransfers();
        if (rangeCount > 1) {
            cache.offerTransfers(transfers);
        }
        return transfers.stream().reduce(Transfer::append).orElseThrow();
    }

    /** Returns the chunk's transfer with its lanes started from their true states, which takes a sweep. */
    Transfer computeRefinedTransfer(Boundary startState) {
        BoundaryIteration iteration = createIteration(startState, Boundary.createZero(model.shape.getSize()));
        if (rangeCount > 1) {
            sweepUntilFinished(iteration, () -> computeTransfers(iteration.getStartStates()));
        }
        return computeTransfers(iteration.getStartStates()).stream()
                .reduce(Transfer::append)
                .orElseThrow();
    }

    private ChunkSweep sweepUntilFinished(BoundaryIteration iteration, Supplier<List<Transfer>> firstTransfers) {
        for (boolean isFirstRound = true; ; isFirstRound = false) {
            if (rangeCount > 1) {
                iteration.correct(
                        (isFirstRound ? firstTransfers.get() : computeTransfers(iteration.getStartStates()))::get);
            }
            List<SweepResult> parts = new ArrayList<>();
            int firstIndex = 0;
            for (LaneFilter filter : filters) {
                parts.add(filter.sweep(
                        iteration.getStartStates().subList(firstIndex, rangeCount),
                        iteration.getEndAdjoints().subList(firstIndex, rangeCount)));
                firstIndex += filter.getLaneCount();
            }
            SweepResult sweep = SweepResult.concat(parts);
            BoundaryMismatch mismatch = iteration.check(sweep, BoundaryMismatch.NONE);
            if (iteration.isFinished()) {
                return new ChunkSweep(
                        sweep.sums(),
                        mismatch,
                        sweep.endStates().getLast(),
                        sweep.startAdjoints().getFirst());
            }
        }
    }

    private BoundaryIteration createIteration(Boundary startState, Boundary endAdjoint) {
        return new BoundaryIteration(model.precision, model.precision, rangeCount, startState, endAdjoint);
    }

    private List<Transfer> computeZeroTransfers() {
        return computeTransfers(Collections.nCopies(rangeCount, Boundary.createZero(model.shape.getSize())));
    }

    private List<Transfer> computeTransfers(List<Boundary> startStates) {
        List<Transfer> transfers = new ArrayList<>();
        for (LaneFilter filter : filters) {
            transfers.addAll(filter.computeTransfers(startStates.subList(transfers.size(), rangeCount)));
        }
        return transfers;
    }
}
