package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.kernel.LaneSweep;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.kernel.Recurrence;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.FilterRows.Lanes;
import io.arimadb.model.likelihood.filter.GapWindow.Section;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.commons.numbers.core.DD;

/**
 * The sums of a seeded chunk with few missing rows, as a least-squares problem in their corrections. Only those rows update a covariance,
 * and the others run the recurrence of CSS. It treats a long gap as a short one, so the row filter replaces its sums on a <i>patch</i> of rows
 * around each long gap and the series' start. See journal/gap-search-speed.md. Only {@link EstimatorVersion#FIRST} uses it, with {@link GapWindow}, {@link GapScores}, {@link DualModel} and {@link DualFilter}: {@link SparseBatch}
 * has replaced them, and they remain for the bits of a rolling upgrade. Not thread-safe.
 */
final class SparseGapSums {
    /** With more events, the row filter is about as fast, and needs less memory. */
    private static final int MIN_ROWS_PER_EVENT = 16;

    /** The same holds if the patches and their overlaps cover more of a chunk, since they run on one lane. */
    private static final int MIN_ROWS_PER_PATCH_ROW = 8;

    private static final int MAX_STATE_SIZE = 8;

    /** The sum of squares of the corrected rows must equal the one that the normal equations give this closely. */
    private static final double MAX_SSE_DISCREPANCY = 1e-12;

    /** The gradient loses as many digits as the corrections remove from the sum of squares, and finite differences amplify that. */
    private static final double MAX_FILLED_SSE_RATIO = 30;

    private static final double MAX_ROUNDING_ERROR_PER_ROW = 1e-13;

    /** Rows of the chunk. */
    private record Patch(int firstRow, int endRow) {}

    private final FilterModel model;
    private final FilterRows rows;
    private final long firstRowIndex;
    private final int overlapLength;
    private final MissingRows missing;
    private final int maxEventCount;
    private final GapScores scores;
    private final DualModel dualModel;
    private final Recurrence recurrence;

    private LikelihoodSums sums;
    private double filledSse;
    private double sseDiscrepancy;
    private double roundingError;

    private SparseGapSums(
            FilterModel model,
            FilterRows rows,
            long firstRowIndex,
            int overlapLength,
            MissingRows missing,
            int maxEventCount) {
        this.model = model;
        this.rows = rows;
        this.firstRowIndex = firstRowIndex;
        this.overlapLength = overlapLength;
        this.missing = missing;
        this.maxEventCount = maxEventCount;
        scores = new GapScores(model.expanded);
        dualModel = new DualModel(model.expanded);
        // The windows are centered already.
        DD[] coefficients = model.expanded.getCoefficients().clone();
        Arrays.fill(coefficients, model.spec.order().getCoefficientCount(), coefficients.length, DD.ZERO);
        recurrence = new Recurrence(model.spec.order(), coefficients, DerivativeOrder.GRADIENT, Precision.DOUBLE);
        sums = LikelihoodSums.createZero(coefficients.length);
    }

    /** Returns a bound on the doubles that {@link #computeSums} holds, without those of the row filter. */
    static long estimateDoubleCount(FilterShape shape, int rowCount, int overlapLength) {
        if (!supportsChunk(shape, rowCount, overlapLength)) {
            return 0;
        }
        // An event also has its code, row and score. A patch's rows are copied twice.
        return (long) rowCount / MIN_ROWS_PER_EVENT * (DualFilter.getTapeStride(shape.getSize()) + 4)
                + 3L * rowCount / MIN_ROWS_PER_PATCH_ROW
                + 2L * (DualModel.MAX_JUMP_LENGTH + 1) * DualModel.JUMP_STRIDE
                + 2 * GapScores.estimateDoubleCount(MAX_STATE_SIZE, rowCount / LANE_COUNT + overlapLength);
    }

    /**
     * Returns the sums of the overlap and the chunk minus those of the overlap, or empty where the row filter is faster or more accurate.
     *
     * @param overlapLength the MA roots must decay within this many rows, less {@link ChunkedFilter#OVERLAP_MARGIN}
     */
    static Optional<LikelihoodSums> computeSums(
            FilterModel model, FilterRows rows, ChunkValues chunk, TaskInput input, int overlapLength) {
        int rowCount = chunk.getRowCount();
        if (!supportsChunk(model.shape, rowCount, overlapLength)) {
            return Optional.empty();
        }
        int maxEventCount = rowCount / MIN_ROWS_PER_EVENT;
        return MissingRows.find(chunk, input.historyRows(), maxEventCount)
                .flatMap(missing -> new SparseGapSums(
                                model, rows, input.firstRowIndex(), overlapLength, missing, maxEventCount)
                        .evaluateChunk(chunk, input.history()));
    }

    private static boolean supportsShape(FilterShape shape) {
        return shape.arLag() <= GapScores.MAX_P
                && shape.maLag() <= GapScores.MAX_Q
                && shape.getSize() <= MAX_STATE_SIZE;
    }

    private static boolean supportsChunk(FilterShape shape, int rowCount, int overlapLength) {
        return supportsShape(shape) && rowCount / LANE_COUNT >= 2 * overlapLength;
    }

    private Optional<LikelihoodSums> evaluateChunk(ChunkValues chunk, double[] history) {
        List<Patch> patches = listPatches(chunk.getRowCount());
        long patchRowCount = patches.stream()
                .mapToLong(patch -> patch.endRow - patch.firstRow + overlapLength)
                .sum();
        if (patchRowCount > chunk.getRowCount() / MIN_ROWS_PER_PATCH_ROW
                || !patches.stream().allMatch(patch -> isIsolated(patch, chunk.getRowCount()))
                || !addRange(chunk, history, 0, 1)
                || !patches.stream().allMatch(this::replacePatch)
                || !(filledSse <= MAX_FILLED_SSE_RATIO * sums.sse().hi())
                || !(sseDiscrepancy <= MAX_SSE_DISCREPANCY * sums.sse().hi())
                || !(roundingError <= MAX_ROUNDING_ERROR_PER_ROW * sums.residualCount())) {
            return Optional.empty();
        }
        DD[] zeros = DoubleDoubles.createZeros(model.getCoefficientCount());
        return Optional.of(sums.add(new LikelihoodSums(
                DD.ZERO, DD.ZERO, 0, zeros, dualModel.computeGradient(), 0, Precision.DOUBLE, roundingError)));
    }

    /** A patch ends an overlap's length after its last long gap, where the state no longer depends on it. */
    private List<Patch> listPatches(int rowCount) {
        List<Patch> patches = new ArrayList<>();
        if (firstRowIndex < overlapLength) {
            patches.add(new Patch(0, overlapLength));
        }
        for (int row : missing.longGapRows()) {
            boolean extendsPatch = !patches.isEmpty() && row <= patches.getLast().endRow + overlapLength;
            Patch patch = extendsPatch ? patches.removeLast() : new Patch(Math.max(0, row), 0);
            patches.add(new Patch(
                    patch.firstRow,
                    Math.clamp(row + 1L + overlapLength, Math.max(LANE_COUNT, patch.endRow), rowCount)));
        }
        return patches;
    }

    /** Missing rows can suspend the decay. The chunk's own overlap, and that of the next chunk, are checked by their transitions. */
    private boolean isIsolated(Patch patch, int rowCount) {
        return (patch.firstRow == 0
                        || missing.countRows(patch.firstRow - overlapLength, patch.firstRow)
                                <= ChunkedFilter.OVERLAP_MARGIN)
                && (patch.endRow == rowCount
                        || missing.countRows(patch.endRow - overlapLength, patch.endRow)
                                <= ChunkedFilter.OVERLAP_MARGIN);
    }

    private boolean replacePatch(Patch patch) {
        long startIndex = firstRowIndex + patch.firstRow;
        int rowCount = patch.endRow - patch.firstRow;
        int earlierCount = (int) Math.min(startIndex, overlapLength);
        sums = sums.add(runRowFilter(startIndex - earlierCount, earlierCount + rowCount))
                .subtract(runRowFilter(startIndex - earlierCount, earlierCount));
        int historyLength = (int) Math.min(startIndex, overlapLength + model.shape.getHistoryLength());
        SeriesRows values = SeriesRows.of(rows.readRows(startIndex, rowCount).values());
        return addRange(
                ChunkValues.copyToHeap(values),
                rows.readRows(startIndex - historyLength, historyLength).values(),
                patch.firstRow,
                -1);
    }

    private LikelihoodSums runRowFilter(long startIndex, int rowCount) {
        return new LaneFilter(model, rows, new Lanes(startIndex, 1, rowCount))
                .computeSums(Boundary.createZero(model.shape.getSize()));
    }

    /**
     * Adds {@code sign} times the sums of {@code range}, given its overlap. Returns false if it has too many events.
     *
     * @param origin the row of the chunk at which {@code range} starts
     */
    private boolean addRange(ChunkValues range, double[] history, int origin, int sign) {
        // The series' first rows have no differences.
        int firstRow = (int) Math.max(-overlapLength, model.spec.order().getDifferencingLag() - firstRowIndex - origin);
        for (boolean includesRange : new boolean[] {true, false}) {
            int[] missingRows =
                    missing.sliceRows(origin + firstRow, origin + (includesRange ? range.getRowCount() : 0), origin);
            GapWindow window =
                    new GapWindow(model.expanded, range, history, missingRows, firstRow, includesRange, overlapLength);
            if (firstRow < window.endRow && !addWindow(window, includesRange ? sign : -sign)) {
                return false;
            }
        }
        return true;
    }

    private boolean addWindow(GapWindow window, int sign) {
        int[] events = DualFilter.planEvents(dualModel, window.missingRows, window.endRow);
        if (events.length > maxEventCount) {
            return false;
        }
        GapScores.Result filled = scores.computeScores(window);
        double[] corrections = filled.scores();
        DualFilter filter = new DualFilter(dualModel, events, corrections);
        filter.solve(sign);
        // At the corrections, the derivative of SSE by each is zero, so its gradient is that of the corrected rows.
        LaneSweep sweep = new LaneSweep(
                recurrence,
                (firstStep, stepCount, target) -> window.readCorrectedSteps(firstStep, stepCount, corrections, target),
                window.sections.getFirst().firstStep(),
                window.sections.getLast().endStep());
        for (Section section : window.sections) {
            sweep.addSteps(section.endStep(), section.firstLane(), section.endLane());
        }
        DD[] recurrenceSums = sweep.getSums();
        LikelihoodSums windowSums = new LikelihoodSums(
                recurrenceSums[0],
                DD.of(filter.getLogDeterminant()),
                window.endRow - window.firstRow - corrections.length,
                Arrays.copyOfRange(recurrenceSums, 1, recurrenceSums.length),
                DoubleDoubles.createZeros(model.getCoefficientCount()),
                0);
        sums = sign > 0 ? sums.add(windowSums) : sums.subtract(windowSums);
        filledSse += filled.filledSse();
        sseDiscrepancy += Math.abs(filled.filledSse() - filter.getExplainedSse() - recurrenceSums[0].hi());
        roundingError += filter.estimateRoundingError();
        return true;
    }
}
