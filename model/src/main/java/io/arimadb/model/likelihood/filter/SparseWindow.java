package io.arimadb.model.likelihood.filter;

import io.arimadb.common.Blocking;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.BlockSweep.Tile;
import io.arimadb.model.likelihood.filter.WindowLayout.Block;
import io.arimadb.model.likelihood.filter.WindowLayout.Piece;
import io.arimadb.model.likelihood.filter.WindowLayout.Range;
import io.arimadb.model.series.ChunkVector;
import java.util.List;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * Gives the row filter's results on consecutive rows from a least-squares problem in the corrections of the missing ones. A first sweep
 * {@linkplain #computeScores scores} those rows, {@link #solveRanges} corrects them, and a second sweep {@linkplain #addSums sums} the corrected rows.
 * Not thread-safe.
 */
final class SparseWindow {
    private final FilterModel model;
    private final FilterRows rows;
    private final ResidualBasis basis;
    private final WindowLayout layout;
    private final Request request;
    private final int sign;
    private final @Nullable RowDerivatives derivatives;
    private final @Nullable ChunkHessian hessian;
    private final int size;
    private final BlockSweep sweep;
    /** For each missing row its score, and then its correction. */
    private final double[] values;

    /** See {@link PieceBoundaries}. */
    private final double[] boundaries;

    private final WeightGradient sseGradient;
    private final WeightGradient logDeterminantGradient;
    private DD edgeSse = DD.ZERO;
    private DD logDeterminant = DD.ZERO;
    private long residualCount;
    private int missingCount;
    private double explainedSse;
    private double roundingError;
    private Boundary startAdjoint;
    private Boundary endState;
    private DD[][] transition;
    private int blockIndex;

    /**
     * What to compute on the rows from {@code firstRow} up to {@code endRow}, which count from the chunk's first.
     *
     * @param needsTransition requires that no rows follow
     */
    record Request(int firstRow, int endRow, Boundary startState, LaterRows later, boolean needsTransition) {}

    /** Creates the window at {@code index} of {@code evaluation}. The derivatives of all but the first are subtracted. */
    SparseWindow(SparseEvaluation.Request evaluation, int index, ResidualBasis basis, WindowLayout layout) {
        this.basis = basis;
        this.layout = layout;
        model = evaluation.model();
        rows = evaluation.rows();
        request = evaluation.windows().get(index);
        sign = index == 0 ? 1 : -1;
        ChunkVector target = evaluation.derivatives();
        derivatives = target == null ? null : new RowDerivatives(model, target, sign);
        hessian = evaluation.hessian();
        size = model.shape.getSize();
        sweep = new BlockSweep(model.expanded, basis, layout, evaluation.version());
        values = new double[getValueCount(layout)];
        boundaries = new double[PieceBoundaries.DOUBLE_COUNT * layout.getPieceCount()];
        sseGradient = new WeightGradient(size);
        logDeterminantGradient = new WeightGradient(size);
        startAdjoint = Boundary.createZero(size);
        endState = startAdjoint;
        transition = startAdjoint.matrix();
    }

    /** Returns the doubles that an instance holds between its sweeps. */
    static long estimateDoubleCount(WindowLayout layout) {
        return getValueCount(layout) + (long) PieceBoundaries.DOUBLE_COUNT * layout.getPieceCount();
    }

    /** Returns the lanes of the tiles at negative steps. */
    HistoryLanes getHistoryLanes() {
        return layout.history;
    }

    /** Takes the next tile of the first sweep. */
    void computeScores(Tile tile) {
        takeBlocks(tile).forEach(block -> sweep.computeScores(tile, block, values, boundaries));
    }

    /** Adds the main part of the log determinant's derivatives to {@code tables}. */
    void solveRanges(ResponseTables tables, EstimatorVersion version, SolverBuffers buffers) {
        blockIndex = 0;
        for (int index = 0; index < layout.ranges.size(); index++) {
            Blocking.checkInterrupted();
            List<Piece> pieces = layout.piecesByRange.get(index);
            int endIndex = pieces.getLast().endMissingIndex();
            Range range = layout.ranges.get(index);
            int ownMissingCount = endIndex - pieces.getFirst().firstMissingIndex();
            missingCount += ownMissingCount;
            residualCount += range.endRow() - range.firstRow() - ownMissingCount;
            solveRange(
                    range,
                    new PieceScan(tables, pieces, layout.missingRows, boundaries),
                    new InformationFilter(tables, layout.getPlan(index, basis), version, buffers, values, endIndex));
        }
        if (hessian != null) {
            hessian.addWindow(new SolvedWindow(sign, layout, basis, values));
        }
    }

    /** Takes the next tile of the second sweep. */
    void addSums(Tile tile) {
        for (Block block : takeBlocks(tile)) {
            sweep.addSums(tile, block, values, boundaries);
            if (derivatives != null) {
                derivatives.addBlock(block, tile.signals());
            }
        }
    }

    /** The end state is 0 in a long gap or in lag rows. The adjoint includes the later rows, and the transition is 0 unless it was requested. */
    Transfer getTransfer() {
        return new Transfer(request.startState, endState, transition, startAdjoint);
    }

    /** Returns the sums after the second sweep, without the derivatives in the tables. It consumes them. */
    LikelihoodSums computeSums() {
        sweep.addGradient(sseGradient);
        return new LikelihoodSums(
                sweep.getSse().add(edgeSse),
                logDeterminant,
                residualCount,
                sseGradient.toCoefficientGradient(model),
                logDeterminantGradient.toCoefficientGradient(model),
                0,
                Precision.DOUBLE,
                roundingError);
    }

    /** Returns how far the second sweep was from the solution, in the unit of the residuals. */
    double getMismatch() {
        return sweep.getMismatch();
    }

    int getMissingCount() {
        return missingCount;
    }

    /** Returns what the corrections subtract from the sum of squares of the filled rows. */
    double getExplainedSse() {
        return explainedSse;
    }

    private void solveRange(Range range, PieceScan scan, InformationFilter filter) {
        SegmentStart segment = range.segmentRow().isPresent()
                ? new SegmentStart(model, rows, range.segmentRow().getAsLong())
                : null;
        boolean isLast = range.endRow() == request.endRow;
        RangeSolution solution = new RangeSolution(
                basis,
                scan,
                filter,
                values,
                (segment == null ? request.startState : segment.computeState()).resize(basis.size),
                isLast ? request.later.resize(basis.size) : LaterRows.createNone(basis.size),
                sign);
        scan.writeBoundaries(solution.getSmoothedBoundaries(), values);
        Boundary adjoint = solution.getStartAdjoint().resize(size);
        if (segment == null) {
            startAdjoint = adjoint;
        } else {
            segment.addGradients(adjoint, sseGradient, logDeterminantGradient);
            if (derivatives != null
                    && !model.spec.isStationaryStart(range.segmentRow().getAsLong() == 0)) {
                derivatives.addLagRows(range.firstRow(), adjoint.vector());
            }
            residualCount -= segment.countUncertainLags();
            logDeterminant = logDeterminant.subtract(
                    DD.ofProduct(segment.countUncertainLags(), StrictMath.log(LikelihoodSpec.LAG_VARIANCE)));
        }
        if (isLast) {
            endState = solution.getEndState().resize(size);
        }
        if (isLast && segment == null && request.needsTransition) {
            transition = Matrices.resize(solution.computeTransition(), size);
        }
        sweep.addEdgeGradient(
                DoubleDoubles.subtractVectors(Matrices.resize(solution.getEndScore(), size), adjoint.vector()),
                sseGradient);
        solution.addEdgeGradient(logDeterminantGradient);
        edgeSse = edgeSse.add(solution.computeEdgeSse());
        logDeterminant = logDeterminant.add(solution.getLogDeterminant());
        explainedSse += filter.getExplainedSse();
        roundingError += solution.estimateRoundingError();
    }

    private List<Block> takeBlocks(Tile tile) {
        int firstIndex = blockIndex;
        while (blockIndex < layout.blocks.size()
                && layout.blocks.get(blockIndex).endStep() <= tile.endStep()) {
            blockIndex++;
        }
        return layout.blocks.subList(firstIndex, blockIndex);
    }

    private static int getValueCount(WindowLayout layout) {
        return layout.ranges.isEmpty()
                ? 0
                : layout.piecesByRange.getLast().getLast().endMissingIndex();
    }
}
