package io.arimadb.model;

import io.arimadb.model.RowIteration.HessianSource;
import io.arimadb.model.iteration.Evaluation;
import io.arimadb.model.iteration.Objective;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.optimizer.NewtonOptimizer;
import io.arimadb.model.optimizer.Quadratic;
import java.util.function.Function;

/**
 * The function that the optimizer minimizes on the rows. SSE and gradient always come from the rows; the Hessian, which
 * costs several times more there, comes from the summary where that is accurate.
 */
final class RowObjective implements NewtonOptimizer.Function {
    /** A fit that has not converged after this many evaluations no longer relies on the summary. */
    private static final int MAX_SUMMARY_HESSIAN_COUNT = 3;

    private final Objective rows;
    private final HessianSource hessians;
    private int evaluationCount;
    private int passCount;
    private double[] latestResiduals = {};
    private double[] acceptedResiduals = {};
    private double latestMismatch;
    private double acceptedMismatch;

    RowObjective(Function<PassListener, Objective> rowsFactory, HessianSource hessians, FitListener listener) {
        this.hessians = hessians;
        rows = rowsFactory.apply((sumOfSquares, boundaryMismatch) -> {
            passCount++;
            listener.onPass(evaluationCount, sumOfSquares, boundaryMismatch);
        });
    }

    @Override
    public Quadratic evaluate(double[] coefficients) {
        double[][] hessian = evaluationCount < MAX_SUMMARY_HESSIAN_COUNT ? hessians.findHessian(coefficients) : null;
        Evaluation evaluation =
                rows.evaluate(coefficients, hessian == null ? DerivativeOrder.HESSIAN : DerivativeOrder.GRADIENT);
        evaluationCount++;
        latestResiduals = evaluation.lastResiduals();
        latestMismatch = evaluation.boundaryMismatch();
        return new Quadratic(evaluation.sse(), evaluation.gradient(), hessian == null ? evaluation.hessian() : hessian);
    }

    @Override
    public void onAccept() {
        acceptedResiduals = latestResiduals;
        acceptedMismatch = latestMismatch;
    }

    /** Returns the last residuals of the series at the optimizer's current point. */
    double[] getLastResiduals() {
        return acceptedResiduals;
    }

    /** Returns {@link Evaluation#boundaryMismatch} at the optimizer's current point. */
    double getBoundaryMismatch() {
        return acceptedMismatch;
    }

    /** The sequential objective reports no passes: it takes one per evaluation. */
    int getPassCount() {
        return Math.max(passCount, evaluationCount);
    }
}
