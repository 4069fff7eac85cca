package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.likelihood.filter.FilterRows.Lanes;
import java.util.ArrayList;
import java.util.List;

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
        return sweepUntilFinished(new BoundaryIteration(model.precision, rangeCount, startState, endAdjoint));
    }

    /** @param isRefined whether the lanes start from their true states, which takes a sweep, instead of from zero */
    Transfer computeTransfer(Boundary startState, boolean isRefined) {
        BoundaryIteration iteration = new BoundaryIteration(
                model.precision, rangeCount, startState, Boundary.createZero(model.shape.getSize()));
        if (isRefined && rangeCount > 1) {
            sweepUntilFinished(iteration);
        }
        return computeTransfers(iteration).stream().reduce(Transfer::append).orElseThrow();
    }

    private ChunkSweep sweepUntilFinished(BoundaryIteration iteration) {
        while (true) {
            if (rangeCount > 1) {
                iteration.correct(computeTransfers(iteration)::get);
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

    private List<Transfer> computeTransfers(BoundaryIteration iteration) {
        List<Transfer> transfers = new ArrayList<>();
        for (LaneFilter filter : filters) {
            transfers.addAll(filter.computeTransfers(iteration.getStartStates().subList(transfers.size(), rangeCount)));
        }
        return transfers;
    }
}
