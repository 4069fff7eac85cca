package io.arimadb.model.likelihood.filter;

import io.arimadb.model.likelihood.filter.WindowLayout.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Plans the <i>patches</i> of a chunk: the parts whose terms a {@link ChunkHessian} gets wrong, because a segment starts or ends in them or in their
 * overlap. Its terms are local, so its Hessian of a copy of such a part has the same errors, and finite differences on the copy can replace them.
 */
final class SegmentPatches {
    /** The cost of a row in a {@link ChunkHessian}, in evaluations. */
    private static final double HESSIAN_COST = 1.4;

    /** The seeds and the histories of a {@link ChunkHessian} cost as much as this many rows for each row of the overlap. */
    private static final int HESSIAN_ROWS_PER_OVERLAP_ROW = 12;

    /** The fixed cost of an evaluation of a patch, as a share of that of its whole chunk. */
    private static final double FIXED_COST_SHARE = 0.2;

    /** Limits the memory of a patch's copy. It is the minimum length for the longest overlap. */
    static final int MAX_ROW_COUNT = 1 << 18;

    record Patch(int firstRow, int endRow) {}

    private SegmentPatches() {}

    /** Returns the patches in ascending order, or empty if finite differences on the whole chunk cost less or are the only way. */
    static Optional<List<Patch>> planPatches(FilterTask filter, MissingRows missing, long firstRowIndex, int rowCount) {
        int overlapLength = filter.getOverlapLength();
        int minLength = ChunkHessian.getMinRowCount(overlapLength);
        if (rowCount < minLength) {
            return Optional.empty();
        }
        List<Patch> patches = new ArrayList<>();
        int lastEndRow = (int) -Math.min(firstRowIndex, overlapLength);
        for (Range range : WindowLayout.listRanges(filter.spec(), missing, firstRowIndex, lastEndRow, rowCount)) {
            if (range.segmentRow().isPresent()) {
                int firstRow = Math.clamp(lastEndRow, 0, rowCount - minLength);
                int endRow = Math.clamp(range.firstRow() + overlapLength + 1L, firstRow + minLength, rowCount);
                addPatch(patches, firstRow, endRow);
            }
            lastEndRow = range.endRow();
        }
        if (lastEndRow < rowCount) {
            addPatch(patches, Math.clamp(lastEndRow, 0, rowCount - minLength), rowCount);
        }
        int neighborCount = filter.candidates().size() - 1;
        double cost = HESSIAN_COST * rowCount;
        for (Patch patch : patches) {
            int length = patch.endRow - patch.firstRow;
            if (length > MAX_ROW_COUNT) {
                return Optional.empty();
            }
            cost += (neighborCount + 1.0) * (FIXED_COST_SHARE * rowCount + length + 2 * overlapLength)
                    + HESSIAN_COST * (length + HESSIAN_ROWS_PER_OVERLAP_ROW * overlapLength);
        }
        // The differences of one order share no read with the others, which costs about one evaluation.
        return cost < (neighborCount + 1.0) * rowCount ? Optional.of(patches) : Optional.empty();
    }

    private static void addPatch(List<Patch> patches, int firstRow, int endRow) {
        if (!patches.isEmpty() && firstRow <= patches.getLast().endRow) {
            Patch last = patches.removeLast();
            addPatch(patches, Math.min(last.firstRow, firstRow), Math.max(last.endRow, endRow));
        } else {
            patches.add(new Patch(firstRow, endRow));
        }
    }
}
