package io.arimadb.model;

import io.arimadb.model.iteration.Objective;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.optimizer.NewtonOptimizer;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.optimizer.Quadratic;
import io.arimadb.model.optimizer.RoundingCheck;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Minimizes the sum of squares on the rows from a given start. The result is a function of its arguments alone. */
public final class RowIteration {
    private static final int MAX_STEP_COUNT = 1000;

    /** Supplies Hessians that cost less than those of the rows. */
    public interface HessianSource {
        HessianSource NONE = _ -> null;

        /** Returns the Hessian of the sum of squares, or null where this source is not accurate. */
        double @Nullable [][] findHessian(double[] coefficients);
    }

    /**
     * The last accepted point.
     *
     * @param sumOfSquares the expansion in coefficients at {@code coefficients}
     * @param lastResiduals the last {@link Order#getMaLag} residuals, oldest first
     * @param converged whether the point is a minimum, and rounding error did not determine it
     */
    public record Result(
            double[] point,
            double[] coefficients,
            Quadratic sumOfSquares,
            double[] lastResiduals,
            int stepCount,
            int passCount,
            boolean converged) {}

    private RowIteration() {}

    /**
     * Iterates from {@code startPoint}, in the coordinates of {@code transform}. Does not throw if it fails to converge.
     *
     * @param objectiveFactory creates the objective, which reports its passes to the given listener
     */
    public static Result minimize(
            Function<PassListener, Objective> objectiveFactory,
            long rowCount,
            ParameterTransform transform,
            double[] startPoint,
            HessianSource hessians,
            FitListener listener) {
        RowObjective objective = new RowObjective(objectiveFactory, hessians, listener);
        NewtonOptimizer.Result minimum = NewtonOptimizer.minimize(objective, transform, startPoint, MAX_STEP_COUNT);
        boolean converged = minimum.converged()
                && RoundingCheck.isReproducible(
                        objective, transform, minimum, rowCount, objective.getBoundaryMismatch());
        return new Result(
                minimum.point(),
                minimum.coefficients(),
                minimum.sumOfSquares(),
                objective.getLastResiduals(),
                minimum.stepCount(),
                objective.getPassCount(),
                converged);
    }
}
