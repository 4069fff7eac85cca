package io.arimadb.model.iteration;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.DerivativeOrder;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/**
 * The SSE and its exact derivatives by the coefficients. Derivatives that were not requested are empty arrays.
 *
 * @param lastResiduals the last {@code Order.getMaLag()} residuals of the series, oldest first
 * @param boundaryMismatch the relative state mismatch that seeding or correction left between chunks and lanes: 0 without either,
 *     and infinite if the states did not converge, which makes the other components meaningless
 */
public record Evaluation(
        DD preciseSse, DD[] preciseGradient, DD[][] preciseHessian, double[] lastResiduals, double boundaryMismatch) {
    /** Unpacks the sums of a {@code Recurrence}. */
    static Evaluation fromSums(
            DD[] sums,
            int coefficientCount,
            DerivativeOrder derivativeOrder,
            double[] lastResiduals,
            double boundaryMismatch) {
        int sumIndex = 1 + (derivativeOrder == DerivativeOrder.VALUE ? 0 : coefficientCount);
        DD[] gradient = Arrays.copyOfRange(sums, 1, sumIndex);
        int hessianSize = derivativeOrder == DerivativeOrder.HESSIAN ? coefficientCount : 0;
        DD[][] hessian = new DD[hessianSize][hessianSize];
        for (int row = 0; row < hessianSize; row++) {
            for (int column = 0; column <= row; column++, sumIndex++) {
                hessian[row][column] = sums[sumIndex];
                hessian[column][row] = sums[sumIndex];
            }
        }
        return new Evaluation(sums[0], gradient, hessian, lastResiduals, boundaryMismatch);
    }

    public double sse() {
        return preciseSse.hi();
    }

    public double[] gradient() {
        return DoubleDoubles.getHighParts(preciseGradient);
    }

    public double[][] hessian() {
        return DoubleDoubles.getHighParts(preciseHessian);
    }
}
