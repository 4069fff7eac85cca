package io.arimadb.model.likelihood.solver;

import io.arimadb.model.Order;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.RowMask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts a range of rows into the {@link Stage}s of its segments, for one evaluation.
 *
 * <p>A segment's start belongs to the range that has its first reading after the lag rows, since the line through a missing lag
 * can end there. So do the missing rows before that reading.
 */
final class StagePlan {
    static final int MAX_BLOCK_ROWS = 1 << 19;

    /** Shorter blocks do not fill the tiles of a matrix product. */
    private static final int MIN_BLOCK_MISSING_COUNT = 24;

    /** Bounds the memory for very long seasons. */
    private static final int MAX_BLOCK_MISSING_COUNT = 2048;

    private final LikelihoodSpec spec;
    private final RowSource rows;
    private final Responses responses;
    private final BlockSignals signals;
    private final StationaryPrior prior;
    private final int[] stateRows;
    private final List<Stage> stages = new ArrayList<>();

    /**
     * @param missingLags by how many rows each missing lag precedes the row after the lags, ascending
     * @param lineOffsets for each missing lag, its straight line minus its fill
     */
    record Start(boolean isStationary, int[] missingLags, double[] lineOffsets, UnobservedPhases unobservedPhases) {
        /** Returns how many of the first missing lags have a prior variance. */
        int countUncertainLags(Order order) {
            return (int) Arrays.stream(missingLags)
                    .filter(lag -> lag <= order.getDifferencingLag())
                    .count();
        }

        int getPresampleLength(Order order) {
            return isStationary ? Math.max(order.getArLag(), order.getMaLag()) : 0;
        }
    }

    record Block(long segmentStart, long firstRow, int rowCount, int missingCount, boolean hasEndState) {}

    /**
     * The rows from {@code firstRow} to {@code endRow}.
     *
     * @param windowStart the first row that may be read. Unless it is 0, a segment is assumed to start there from a zero state. That
     *     has no effect if it precedes {@code firstRow} by {@link #getHistoryLength}
     * @param hasEndState whether the last block gets an end state if its segment can continue
     * @param maxSegmentLength bounds the rows of a segment from {@code windowStart}
     */
    record Extent(long windowStart, long firstRow, long endRow, boolean hasEndState, long maxSegmentLength) {
        Extent(long windowStart, long firstRow, long endRow, boolean hasEndState) {
            this(windowStart, firstRow, endRow, hasEndState, endRow - windowStart);
        }

        int getMaxBlockRowCount() {
            return (int) Math.min(MAX_BLOCK_ROWS, maxSegmentLength);
        }
    }

    StagePlan(LikelihoodSpec spec, UndeterminedLags lags, RowSource rows, Responses responses, Extent extent) {
        this.spec = spec;
        this.rows = rows;
        this.responses = responses;
        signals = new BlockSignals(responses.model(), rows);
        prior = new StationaryPrior(responses.model());
        stateRows = responses.model().listStateRows();
        long windowStart = extent.windowStart();
        long firstRow = extent.firstRow();
        long endRow = extent.endRow();
        boolean isInLongGap = windowStart < endRow && rows.getCode(windowStart) == RowMask.LONG_GAP;
        long start = isInLongGap ? rows.findCode(RowMask.READING, windowStart, endRow) : windowStart;
        while (start < endRow) {
            long end = rows.findCode(RowMask.LONG_GAP, start, endRow);
            boolean isAssumed = start == windowStart && windowStart > 0;
            long lagEnd =
                    start + (isAssumed ? spec.order().getConditioningRowCount() : spec.getLagRowCount(start == 0));
            long firstReading = rows.findCode(RowMask.READING, lagEnd, end);
            if (firstReading < end && firstRow < end) {
                boolean isContinued = firstReading < firstRow;
                boolean isOpen = extent.hasEndState() && end == endRow;
                UnobservedPhases phases =
                        UnobservedPhases.find(spec.order(), lags, rows, start, end, !isAssumed && !isOpen);
                int[] startRows = isContinued
                        ? stateRows
                        : isAssumed ? new int[0] : addStart(start, lagEnd, firstReading, phases);
                addRows(start, isContinued ? firstRow : lagEnd, end, startRows, isOpen, phases);
            }
            start = rows.findCode(RowMask.READING, end, endRow);
        }
    }

    /** Returns the number of rows before a range that show whether it continues a segment, and that contain its lag rows. */
    static int getHistoryLength(Order order) {
        return order.getConditioningRowCount() + GapRule.of(order).maxShortLength() + 1;
    }

    /** Returns the number of missing readings in a block that gives the fewest operations for each. */
    static int getPreferredMissingCount(Order order) {
        return Math.clamp(
                SolverModel.getStateSize(order) * 3L / 4, MIN_BLOCK_MISSING_COUNT, MAX_BLOCK_MISSING_COUNT / 2);
    }

    /** Returns the most missing readings in a block. So many are cheaper than several blocks if its matrix is banded. */
    static int getMaxMissingCount(Order order) {
        return Math.clamp(SolverModel.getStateSize(order) * 4L, MIN_BLOCK_MISSING_COUNT, MAX_BLOCK_MISSING_COUNT);
    }

    List<Stage> getStages() {
        return stages;
    }

    /** Returns the rows of the elements of the segment's first state. */
    private int[] addStart(long start, long lagEnd, long firstReading, UnobservedPhases unobservedPhases) {
        int lagCount = (int) (lagEnd - start);
        int[] missingRows = rows.listMissingOffsets(start, (int) (firstReading - start));
        double[] fill = rows.readValues(start, (int) (firstReading + 1 - start)).toArray();
        double[] lines = fill.clone();
        for (int first = 0, end = 1; first < missingRows.length; end++) {
            if (end == missingRows.length || missingRows[end] > missingRows[end - 1] + 1) {
                int row = missingRows[first];
                GapRule.drawLine(lines, row, end - first, fill[row - 1], fill[row + end - first]);
                first = end;
            }
        }
        int[] missingLags = Arrays.stream(missingRows)
                .filter(row -> row < lagCount)
                .map(row -> lagCount - row)
                .sorted()
                .toArray();
        double[] lineOffsets = Arrays.stream(missingLags)
                .mapToDouble(lag -> lines[lagCount - lag] - fill[lagCount - lag])
                .toArray();
        StartStage stage = new StartStage(
                responses.model(),
                prior,
                new Start(spec.isStationaryStart(start == 0), missingLags, lineOffsets, unobservedPhases));
        stages.add(stage);
        return stage.getEndRows();
    }

    /** Adds the blocks, and the projections of {@code phases} between them. An end state is projected too, so that a seed can reproduce it. */
    private void addRows(
            long segmentStart,
            long firstRow,
            long endRow,
            int[] startRows,
            boolean hasEndState,
            UnobservedPhases phases) {
        if (phases.phases().isEmpty()) {
            addBlocks(segmentStart, firstRow, endRow, startRows, hasEndState);
            return;
        }
        long distance = UnobservedPhases.getProjectionDistance(spec.order());
        for (long row = firstRow; row < endRow; row += distance) {
            long end = Math.min(endRow, row + distance);
            boolean isProjected = hasEndState || end < endRow;
            addBlocks(segmentStart, row, end, row == firstRow ? startRows : stateRows, isProjected);
            if (isProjected) {
                stages.add(new ProjectionStage(responses.model(), phases, end));
            }
        }
    }

    private void addBlocks(long segmentStart, long firstRow, long endRow, int[] startRows, boolean hasEndState) {
        int preferredCount = getPreferredMissingCount(spec.order());
        int maxCount = getMaxMissingCount(spec.order());
        for (long row = firstRow; row < endRow; ) {
            long limit = Math.min(endRow, row + MAX_BLOCK_ROWS);
            long[] missingRows = rows.findMissingRows(row, limit, maxCount + 1);
            int missingCount = Math.min(maxCount, missingRows.length);
            long end = missingCount < missingRows.length ? missingRows[missingCount] : limit;
            boolean isBanded = end - row >= 2L * responses.getLength();
            // A last block with up to twice a state's size is cheaper than two.
            if (!isBanded && missingCount > Math.max(preferredCount, end == endRow ? 2 * stateRows.length : 0)) {
                missingCount = preferredCount;
                end = missingRows[missingCount];
            }
            Block block = new Block(segmentStart, row, (int) (end - row), missingCount, hasEndState || end < endRow);
            stages.add(new BlockStage(block, row == firstRow ? startRows : stateRows, rows, signals, responses));
            row = end;
        }
    }
}
