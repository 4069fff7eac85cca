package io.arimadb.model.likelihood.solver;

import java.util.function.IntUnaryOperator;

/**
 * A part of a series, as a least-squares problem. Its variables are its own unknowns, followed by its start state. Its residuals
 * and its end state, which is the start state of the next stage, are affine in them. A state has size 0 between independent stages.
 */
interface Stage {
    StageShape getShape();

    /** Gives, for each variable, the column from which its row of the matrix is 0. That must not fall from row to row. */
    default IntUnaryOperator findBandEnds() {
        return _ -> Integer.MAX_VALUE;
    }

    /** Adds the stage's sum of squares to the leading variables of {@code form}, in the upper triangle. */
    Problem formulate(QuadraticForm form);

    interface Problem {
        /** Returns the derivative of the end state by the leading variables, which lie within the band. The others have no effect. */
        Matrix buildTransition();

        /** Returns the end state if all variables are 0. */
        double[] getEndOffset();

        /** Adds the stage's share of the SSE, of the residual count and of both gradients. May overwrite {@code solution}. */
        void addSums(Solution solution, SolverSums sums);
    }

    /**
     * A stage's part of the solution for all stages.
     *
     * @param variables their covariance is also the derivative of the log determinant by the stage's matrix
     * @param later the later stages' minimal sum of squares, as a form in the end state
     * @param endScore half the gradient of that form at the estimated end state
     * @param transitionAdjoint half the derivative of the log determinant by the transition
     */
    record Solution(Estimate variables, QuadraticForm later, double[] endScore, Matrix transitionAdjoint) {}
}
