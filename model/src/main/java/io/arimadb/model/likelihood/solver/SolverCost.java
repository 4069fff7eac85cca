package io.arimadb.model.likelihood.solver;

import io.arimadb.model.Order;
import io.arimadb.model.likelihood.filter.SegmentLengths;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Estimates what one evaluation of {@link GapSolver} takes. See journal/gap-solver.md for the times. */
public final class SolverCost {
    /** The response tables, their adjoints, correlations and tile sums, and a block's values, differences, residuals and scores. */
    private static final int DOUBLES_PER_BLOCK_ROW = 13;

    /** The row buffers are padded by this many states. */
    private static final long PADDING_STATE_COUNT = 6;

    /** A stage's records, which its matrices do not cover if they are small. */
    private static final long DOUBLES_PER_STAGE = 128;

    /** The fewest rows that {@link io.arimadb.model.series.GapRule#getRowCount} gives a long gap. */
    private static final int MIN_LONG_GAP_ROWS = 16;

    private static final double SECONDS_PER_ROW = 30e-9;
    private static final double SECONDS_PER_MISSING_STATE_ELEMENT = 170e-9;
    private static final double SECONDS_PER_MISSING_MATRIX_ELEMENT = 0.5e-9;

    private SolverCost() {}

    /**
     * Returns the CPU time on one core with AVX-512, for {@code rowCount} rows of which {@code missingCount} are in short gaps. It
     * is within a factor of about 2, or too high if there are few missing readings within the decay length of the MA terms.
     */
    public static double estimateSeconds(Order order, long rowCount, long missingCount) {
        double size = SolverModel.getStateSize(order);
        return SECONDS_PER_ROW * rowCount
                + missingCount * size * (SECONDS_PER_MISSING_STATE_ELEMENT + SECONDS_PER_MISSING_MATRIX_ELEMENT * size);
    }

    /** Returns a bound on the heap, besides the rows, for any {@code rowCount} rows of which at most {@code filledCount} are filled. */
    static long estimateBytes(Order order, long rowCount, long filledCount) {
        int stateSize = SolverModel.getStateSize(order);
        long missingCount = Math.min(rowCount, filledCount);
        // A block holds the preferred number of missing readings, or ends at the row limit or at a long gap.
        long blockCount =
                1 + rowCount / StagePlan.MAX_BLOCK_ROWS + missingCount / StagePlan.getPreferredMissingCount(order);
        int segmentCount = (int) (1
                + Math.min(
                        missingCount / MIN_LONG_GAP_ROWS, rowCount / (order.getDifferencingLag() + MIN_LONG_GAP_ROWS)));
        int blockMissingCount = (int) Math.min(missingCount, StagePlan.getMaxMissingCount(order));
        int startUnknownCount =
                (int) Math.min(missingCount, order.getDifferencingLag()) + Math.max(order.getArLag(), order.getMaLag());
        List<StageShape> shapes = new ArrayList<>(Collections.nCopies(
                (int) blockCount + segmentCount, new StageShape(blockMissingCount, stateSize, stateSize, stateSize)));
        shapes.addAll(Collections.nCopies(segmentCount, new StageShape(startUnknownCount, 0, stateSize, stateSize)));
        return estimateBytes(shapes, (int) Math.min(rowCount, StagePlan.MAX_BLOCK_ROWS), stateSize);
    }

    /** Returns a bound on the heap, besides the rows, for the whole segments of a chunk. They are solved one at a time. */
    static long estimateBytes(Order order, SegmentLengths lengths) {
        int stateSize = SolverModel.getStateSize(order);
        long stageCount =
                2L * lengths.maxCount() + lengths.maxMissingCount() / StagePlan.getPreferredMissingCount(order);
        return estimateBytes(order, lengths.getHistoryLength(), lengths.maxMissingCount())
                + Double.BYTES * stageCount * (DOUBLES_PER_STAGE + 3L * stateSize);
    }

    /** Returns a bound on what the {@link ProjectionStage}s in {@code rowCount} rows add to the heap. Each also ends a block. */
    static long estimateProjectionBytes(Order order, long rowCount) {
        long stateSize = SolverModel.getStateSize(order);
        long stageCount = 2 * (2 + rowCount / UnobservedPhases.getProjectionDistance(order));
        return Double.BYTES * stageCount * (stateSize * stateSize + DOUBLES_PER_STAGE);
    }

    /** Returns a bound on the heap, besides the rows, for stages of {@code shapes}. */
    static long estimateBytes(List<StageShape> shapes, int maxBlockRowCount, int stateSize) {
        long priorSize = shapes.stream()
                .filter(shape -> shape.startSize() == 0)
                .mapToInt(shape -> Math.min(shape.unknownCount(), stateSize))
                .reduce(0, Math::max);
        return Double.BYTES
                * (StageSolver.estimateDoubles(shapes)
                        + priorSize * priorSize
                        + DOUBLES_PER_STAGE * shapes.size()
                        + DOUBLES_PER_BLOCK_ROW * (maxBlockRowCount + PADDING_STATE_COUNT * stateSize));
    }
}
