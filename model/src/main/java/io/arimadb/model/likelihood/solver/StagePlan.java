package io.arimadb.model.likelihood.solver;

import io.arimadb.model.Order;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.RowMask;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Cuts a range of rows into the starts and blocks of its segments. The cuts depend on the order and the mask alone.
 *
 * <p>A segment's start belongs to the range that has its first reading after the lag rows, since the line through a missing lag
 * can end there. So do the missing rows before that reading.
 */
final class StagePlan {
    static final int MAX_BLOCK_ROWS = 1 << 17;

    /** Shorter blocks do not fill the tiles of a matrix product. */
    private static final int MIN_BLOCK_MISSING_COUNT = 24;

    /** Bounds the memory for very long seasons. */
    private static final int MAX_BLOCK_MISSING_COUNT = 1024;

    private final LikelihoodSpec spec;
    private final RowSource rows;
    private final List<Part> parts = new ArrayList<>();

    sealed interface Part {}

    /**
     * @param missingLags by how many rows each missing lag precedes the row after the lags, ascending
     * @param lineOffsets for each missing lag, its straight line minus its fill
     */
    record Start(boolean isStationary, int[] missingLags, double[] lineOffsets) implements Part {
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

    record Block(
            long segmentStart,
            long firstRow,
            int rowCount,
            int missingCount,
            boolean hasStartState,
            boolean hasEndState)
            implements Part {}

    /**
     * Plans the rows from {@code firstRow} to {@code endRow}.
     *
     * @param windowStart the first row that may be read. Unless it is 0, a segment is assumed to start there from a zero state. That
     *     has no effect if it precedes {@code firstRow} by {@link #getHistoryLength}
     * @param hasEndState whether the last block gets an end state if its segment can continue
     */
    StagePlan(LikelihoodSpec spec, RowSource rows, long windowStart, long firstRow, long endRow, boolean hasEndState) {
        this.spec = spec;
        this.rows = rows;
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
                boolean hasStartState = isContinued || (!isAssumed && addStart(start, lagEnd, firstReading));
                addBlocks(start, isContinued ? firstRow : lagEnd, end, hasStartState, hasEndState && end == endRow);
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
        return Math.clamp(SolverModel.getStateSize(order) * 3L / 4, MIN_BLOCK_MISSING_COUNT, MAX_BLOCK_MISSING_COUNT);
    }

    /** Up to this number of missing readings, one block is cheaper than two. */
    static int getMaxMissingCount(Order order) {
        return Math.clamp(SolverModel.getStateSize(order) * 2L, MIN_BLOCK_MISSING_COUNT, MAX_BLOCK_MISSING_COUNT);
    }

    List<Stage> createStages(Responses responses) {
        return parts.stream()
                .<Stage>map(part -> switch (part) {
                    case Start start -> new StartStage(responses.model(), start);
                    case Block block -> new BlockStage(block, rows, responses);
                })
                .toList();
    }

    int getMaxBlockRowCount() {
        return parts.stream()
                .mapToInt(part -> part instanceof Block block ? block.rowCount() : 0)
                .max()
                .orElse(0);
    }

    /** Returns whether the segment's first state can differ from 0. */
    private boolean addStart(long start, long lagEnd, long firstReading) {
        int lagCount = (int) (lagEnd - start);
        int[] missingRows = rows.listMissingOffsets(start, (int) (firstReading - start));
        double[] fill = rows.copyValues(start, (int) (firstReading + 1 - start));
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
        Start part = new Start(spec.isStationaryStart(start == 0), missingLags, lineOffsets);
        return (missingLags.length > 0 || part.getPresampleLength(spec.order()) > 0) && parts.add(part);
    }

    private void addBlocks(long segmentStart, long firstRow, long endRow, boolean hasStartState, boolean hasEndState) {
        int preferredCount = getPreferredMissingCount(spec.order());
        int maxCount = getMaxMissingCount(spec.order());
        for (long row = firstRow; row < endRow; ) {
            int rowCount = 0;
            int missingCount = 0;
            int preferredRowCount = 0;
            long limit = Math.min(endRow, row + MAX_BLOCK_ROWS);
            while (missingCount <= maxCount) {
                rowCount =
                        (int) (rows.findCode(RowMask.MISSING, row + rowCount + Math.min(1, missingCount), limit) - row);
                preferredRowCount = missingCount == preferredCount ? rowCount : preferredRowCount;
                if (row + rowCount == limit) {
                    break;
                }
                missingCount++;
            }
            if (missingCount > maxCount || (missingCount > preferredCount && limit < endRow)) {
                rowCount = preferredRowCount;
                missingCount = preferredCount;
            }
            parts.add(new Block(
                    segmentStart,
                    row,
                    rowCount,
                    missingCount,
                    hasStartState || row > firstRow,
                    hasEndState || row + rowCount < endRow));
            row += rowCount;
        }
    }
}
