package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.primitives.Ints;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.likelihood.LikelihoodSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.OptionalLong;
import java.util.TreeSet;

/**
 * Cuts consecutive rows of a chunk and of its history into the units of a {@link SparseWindow}. A <i>range</i> has the rows of one segment after its
 * lag rows. A <i>block</i> is consecutive steps of all lanes, and a <i>piece</i> is one lane of a block. {@link HistoryLanes} have the negative steps, and
 * the last lane continues with the chunk's remaining rows. Rows count from the chunk's first. Not thread-safe.
 */
final class WindowLayout {
    private static final int MIN_BLOCK_LENGTH = 32;
    private static final int MAX_BLOCK_LENGTH = 4096;

    /** @param segmentRow the index in the series of the first lag row, or empty if the range continues the rows before the window */
    record Range(int firstRow, int endRow, OptionalLong segmentRow) {}

    /**
     * @param index the position among all pieces, in row order
     * @param firstMissingIndex in {@link #missingRows}
     */
    record Piece(int index, int lane, int firstRow, int endRow, int firstMissingIndex, int endMissingIndex) {}

    record Block(int firstStep, int endStep, List<Piece> pieces, GapSpans spans) {}

    /** What determines a layout of a given chunk. */
    record Key(List<Range> ranges, EstimatorVersion version) {}

    private record PlanKey(int rangeIndex, int size, int maxJumpLength) {}

    final int[] missingRows;
    final List<Range> ranges;
    final List<List<Piece>> piecesByRange = new ArrayList<>();

    /** Ascending. None crosses a multiple of {@link #blockLength}. */
    final List<Block> blocks = new ArrayList<>();

    final int blockLength;
    final HistoryLanes history;

    private final int laneLength;
    private final Map<PlanKey, EventPlan> plans = new HashMap<>();
    private int pieceCount;

    WindowLayout(Key key, MissingRows missing, int chunkRowCount) {
        ranges = key.ranges;
        history = HistoryLanes.cover(
                ranges.isEmpty() ? 0 : ranges.getFirst().firstRow,
                key.version.isAtLeast(EstimatorVersion.THIRD) ? LANE_COUNT : 1);
        missingRows = missing.rows();
        laneLength = chunkRowCount / LANE_COUNT;
        blockLength = chooseBlockLength(chunkRowCount);
        NavigableSet<Integer> cuts = new TreeSet<>(List.of(-history.length(), 0, laneLength));
        for (Range range : ranges) {
            cuts.add(getStep(range.firstRow));
            cuts.add(getStep(range.endRow));
        }
        for (int step = Math.ceilDiv(cuts.first(), blockLength) * blockLength;
                step < cuts.last();
                step += blockLength) {
            cuts.add(step);
        }
        int[] steps = Ints.toArray(cuts);
        List<List<Piece>> piecesByBlock = new ArrayList<>();
        for (int i = 1; i < steps.length; i++) {
            piecesByBlock.add(new ArrayList<>());
        }
        ranges.forEach(range -> piecesByRange.add(cutRange(range, steps, missing, piecesByBlock)));
        for (int i = 0; i < piecesByBlock.size(); i++) {
            List<Piece> pieces = piecesByBlock.get(i);
            if (!pieces.isEmpty()) {
                blocks.add(new Block(
                        steps[i], steps[i + 1], pieces, GapSpans.of(steps[i + 1] - steps[i], pieces, missingRows)));
            }
        }
    }

    /** Balances the work for each piece against the length of the {@link ResponseTables}. */
    static int chooseBlockLength(int chunkRowCount) {
        return Math.clamp(
                Integer.highestOneBit((int) (5 * Math.sqrt(chunkRowCount))), MIN_BLOCK_LENGTH, MAX_BLOCK_LENGTH);
    }

    /** Returns the ranges among the rows from {@code firstRow} up to {@code endRow} of the chunk at {@code firstRowIndex}. */
    static List<Range> listRanges(
            LikelihoodSpec spec, MissingRows missing, long firstRowIndex, int firstRow, int endRow) {
        List<Range> ranges = new ArrayList<>();
        long segmentRow = 0;
        for (int segmentEnd : Ints.concat(missing.longGapRows(), new int[] {endRow})) {
            long start = segmentRow + spec.getLagRowCount(segmentRow == 0) - firstRowIndex;
            if (Math.max(start, firstRow) < Math.min(segmentEnd, endRow)) {
                ranges.add(new Range(
                        (int) Math.max(start, firstRow),
                        Math.min(segmentEnd, endRow),
                        start < firstRow ? OptionalLong.empty() : OptionalLong.of(segmentRow)));
            }
            segmentRow = firstRowIndex + segmentEnd + 1;
        }
        return ranges;
    }

    int getPieceCount() {
        return pieceCount;
    }

    EventPlan getPlan(int rangeIndex, ResidualBasis basis) {
        Range range = ranges.get(rangeIndex);
        List<Piece> pieces = piecesByRange.get(rangeIndex);
        return plans.computeIfAbsent(
                new PlanKey(rangeIndex, basis.size, ResponseTables.getMaxJumpLength(basis, blockLength)),
                key -> EventPlan.create(
                        Arrays.copyOfRange(
                                missingRows, pieces.getFirst().firstMissingIndex, pieces.getLast().endMissingIndex),
                        range.firstRow,
                        range.endRow,
                        key.size,
                        key.maxJumpLength));
    }

    private List<Piece> cutRange(Range range, int[] steps, MissingRows missing, List<List<Piece>> piecesByBlock) {
        List<Piece> pieces = new ArrayList<>();
        int missingIndex = missing.findIndex(range.firstRow);
        for (int row = range.firstRow; row < range.endRow; row = pieces.getLast().endRow) {
            int blockIndex = Arrays.binarySearch(steps, getStep(row));
            int endRow = row + steps[blockIndex + 1] - steps[blockIndex];
            pieces.add(new Piece(pieceCount++, getLane(row), row, endRow, missingIndex, missing.findIndex(endRow)));
            piecesByBlock.get(blockIndex).add(pieces.getLast());
            missingIndex = pieces.getLast().endMissingIndex;
        }
        return pieces;
    }

    private int getLane(int row) {
        return row < 0 ? history.getLane(row) : row < LANE_COUNT * laneLength ? row / laneLength : LANE_COUNT - 1;
    }

    private int getStep(int row) {
        return row < 0 ? history.getStep(row) : row - getLane(row) * laneLength;
    }
}
