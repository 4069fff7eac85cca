package io.arimadb.model.iteration;

import io.arimadb.model.kernel.DerivativeOrder;
import java.util.Arrays;

/**
 * The SSE and its exact derivatives by the coefficients. Derivatives that were not requested are empty arrays.
 *
 * @param lastResiduals the last {@code Order.getMaLag()} residuals of the series, oldest first
 * @param boundaryMismatch the relative state mismatch that correction left between chunks and lanes; 0 without correction
 */
public record Evaluation(
        double sse, double[] gradient, double[][] hessian, double[] lastResiduals, double boundaryMismatch) {
    /** Unpacks the sums of a {@code Recurrence}. */
    static Evaluation fromSums(
            double[] sums,
            int coefficientCount,
            DerivativeOrder derivativeOrder,
            double[] lastResiduals,
            double boundaryMismatch) {
        int sumIndex = 1 + (derivativeOrder == DerivativeOrder.VALUE ? 0 : coefficientCount);
        double[] gradient = Arrays.copyOfRange(sums, 1, sumIndex);
        int hessianSize = derivativeOrder == DerivativeOrder.HESSIAN ? coefficientCount : 0;
        double[][] hessian = new double[hessianSize][hessianSize];
        for (int row = 0; row < hessianSize; row++) {
            for (int column = 0; column <= row; column++, sumIndex++) {
                hessian[row][column] = sums[sumIndex];
                hessian[column][row] = sums[sumIndex];
            }
        }
        return new Evaluation(sums[0], gradient, hessian, lastResiduals, boundaryMismatch);
    }
}
