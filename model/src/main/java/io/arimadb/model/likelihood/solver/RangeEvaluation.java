package io.arimadb.model.likelihood.solver;

import com.google.common.collect.Lists;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.likelihood.solver.StagePlan.Extent;
import io.arimadb.model.series.ChunkedSeries;
import java.util.List;

/** Evaluates a range of rows at one coefficient vector, once and on the calling thread. */
final class RangeEvaluation {
    private final ExpandedModel expandedModel;
    private final Responses responses;
    private final List<Stage> stages;
    private final StageSolver solver;
    private final int maxBlockRowCount;

    record Outcome(SolverResult result, Estimate endState) {}

    RangeEvaluation(
            LikelihoodSpec spec,
            UndeterminedLags lags,
            double[] coefficients,
            RowSource rows,
            Extent extent,
            StageSolver solver,
            EstimatorVersion version) {
        expandedModel = new ExpandedModel(spec.order(), DoubleDoubles.fromDoubles(coefficients));
        maxBlockRowCount = extent.getMaxBlockRowCount();
        responses = Responses.tabulate(SolverModel.of(spec.order(), coefficients), maxBlockRowCount, version);
        stages = new StagePlan(spec, lags, rows, responses, extent).getStages();
        this.solver = solver;
    }

    /** Evaluates all rows of {@code series}. */
    static SolverResult evaluateSeries(
            ChunkedSeries series,
            LikelihoodSpec spec,
            UndeterminedLags lags,
            double[] coefficients,
            StageSolver solver,
            EstimatorVersion version) {
        Extent extent = new Extent(0, 0, series.getRowCount(), false);
        return new RangeEvaluation(spec, lags, coefficients, new RowSource(series), extent, solver, version)
                .evaluate(true)
                .result();
    }

    /** Evaluates rows that continue no segment, without regard to later rows. See {@link SolverSums#hasDeterminant}. */
    Outcome evaluate(boolean hasDeterminant) {
        return evaluate(Estimate.EMPTY, QuadraticForm.createZero(getEndSize()), hasDeterminant);
    }

    /** See {@link StageSolver#solve}. {@code start} and {@code later} are ignored where no segment crosses the range's edge. */
    Outcome evaluate(Estimate start, QuadraticForm later, boolean hasDeterminant) {
        SolverSums sums = new SolverSums(responses.model().getStateSize(), hasDeterminant);
        Estimate endState = getStartSize() == 0 ? Estimate.EMPTY : start;
        // Segments are independent, so each is solved while its rows are in the cache.
        for (int first = 0, end = 1; first < stages.size(); end++) {
            boolean endsSegment = stages.get(end - 1).getShape().endSize() == 0;
            if (endsSegment || end == stages.size()) {
                endState = solver.solve(
                        stages.subList(first, end), endState, endsSegment ? QuadraticForm.createZero(0) : later, sums);
                first = end;
            }
        }
        if (hasDeterminant) {
            responses.propagateAdjoints(sums.logDeterminantGradient);
        }
        LikelihoodSums likelihoodSums = new LikelihoodSums(
                sums.sse,
                sums.logDeterminant,
                sums.residualCount,
                sums.sseGradient.toCoefficientGradient(expandedModel),
                sums.logDeterminantGradient.toCoefficientGradient(expandedModel),
                0);
        return new Outcome(new SolverResult(likelihoodSums, sums.errors), endState);
    }

    /**
     * Returns the rows' {@linkplain ChunkStage transfer}: the minimum of their sum of squares plus twice the product of their end
     * state with a multiplier, as a form in their start state and that multiplier.
     */
    QuadraticForm computeTransfer() {
        int stateSize = responses.model().getStateSize();
        int endSize = getEndSize();
        QuadraticForm product = QuadraticForm.createZero(endSize + stateSize);
        for (int i = 0; i < endSize; i++) {
            product.matrix().set(i, endSize + i, 1);
            product.matrix().set(endSize + i, i, 1);
        }
        QuadraticForm form = solver.eliminateAll(stages, product);
        QuadraticForm padded = QuadraticForm.createZero(2 * stateSize);
        int first = stateSize - getStartSize();
        padded.matrix().sliceSquare(first, 2 * stateSize).copyFrom(form.matrix());
        System.arraycopy(form.vector(), 0, padded.vector(), first, form.getSize());
        return padded;
    }

    /** Returns a bound on the heap, besides the rows, that {@link #evaluate} takes. */
    long estimateBytes() {
        return SolverCost.estimateBytes(
                Lists.transform(stages, Stage::getShape),
                maxBlockRowCount,
                responses.model().getStateSize());
    }

    private int getStartSize() {
        return stages.isEmpty() ? 0 : stages.getFirst().getShape().startSize();
    }

    private int getEndSize() {
        return stages.isEmpty() ? 0 : stages.getLast().getShape().endSize();
    }
}
