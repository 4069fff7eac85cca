package io.arimadb.model.optimizer;

import static io.arimadb.model.DoubleDoubles.computeDot;
import static io.arimadb.model.DoubleDoubles.scaleVector;
import static io.arimadb.model.DoubleDoubles.subtractVectors;

import io.arimadb.model.DoubleDoubles;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;
import org.jspecify.annotations.Nullable;

/**
 * The Hessian of a likelihood at one point of a run, without a pass of its own. It follows the Hessian of the filled series from
 * point to point, and BFGS updates supply what the gaps add. See journal/gap-search-speed.md.
 *
 * @param filledHessian that of the filled series at this point, scaled to the same value, or null if the summary does not give it
 * @param predictionError the largest relative error with which the estimate has predicted the gradient's change over a step; infinite
 *     unless it has followed the filled series since the start
 */
record HessianEstimate(DD[][] hessian, DD @Nullable [][] filledHessian, double predictionError) {
    static HessianEstimate of(DD[][] hessian) {
        return new HessianEstimate(hessian, null, Double.POSITIVE_INFINITY);
    }

    /** Returns the Hessian of {@code expansion}, scaled to a function that has {@code value}. */
    static DD[][] scaleHessian(Quadratic expansion, DD value) {
        return Arrays.stream(expansion.preciseHessian())
                .map(row -> scaleVector(row, value.divide(expansion.preciseValue())))
                .toArray(DD[][]::new);
    }

    /** Returns the norm of the eigenvalues of {@code reference^-1 (other - reference)}. They are real if {@code reference} is positive definite. */
    static double compareHessians(DD[][] reference, DD[][] other) {
        DD[][] inverse = DoubleDoubles.invertMatrix(reference);
        DD[][] ratio = new DD[reference.length][];
        Arrays.setAll(ratio, i -> multiply(inverse, subtractVectors(other[i], reference[i])));
        DD trace = DD.ZERO;
        for (int i = 0; i < ratio.length; i++) {
            for (int j = 0; j < ratio.length; j++) {
                trace = trace.add(ratio[i][j].multiply(ratio[j][i]));
            }
        }
        return Math.sqrt(Math.abs(trace.hi()));
    }

    /** Returns the estimate at the end of {@code step}, over which the gradient has changed by {@code change}. */
    HessianEstimate advance(DD[] step, DD[] change, DD @Nullable [][] nextFilledHessian) {
        if (filledHessian == null || nextFilledHessian == null) {
            return of(updateHessian(hessian, step, change));
        }
        // The gradient's change measures the Hessian in the middle of the step.
        DD[][] middle = addHalfChange(hessian, filledHessian, nextFilledHessian);
        return new HessianEstimate(
                addHalfChange(updateHessian(middle, step, change), filledHessian, nextFilledHessian),
                nextFilledHessian,
                Math.max(predictionError, measureError(middle, step, change)));
    }

    /** Uses the norm of the Hessian, in which steep and flat directions count alike. */
    private static double measureError(DD[][] hessian, DD[] step, DD[] change) {
        Cholesky factorization = new Cholesky(hessian, 0);
        if (!factorization.isPositiveDefinite()) {
            return Double.POSITIVE_INFINITY;
        }
        DD[] predictedChange = multiply(hessian, step);
        DD[] error = subtractVectors(change, predictedChange);
        return Math.sqrt(computeDot(error, factorization.solveSystem(error)).hi()
                / computeDot(step, predictedChange).hi());
    }

    /** Returns the BFGS update, or {@code hessian} if a curvature along the step is not positive. */
    private static DD[][] updateHessian(DD[][] hessian, DD[] step, DD[] change) {
        DD[] predictedChange = multiply(hessian, step);
        DD curvature = computeDot(step, change);
        DD predictedCurvature = computeDot(step, predictedChange);
        if (!(curvature.hi() > 0 && predictedCurvature.hi() > 0)) {
            return hessian;
        }
        DD[][] updated = new DD[step.length][step.length];
        for (int i = 0; i < step.length; i++) {
            for (int j = 0; j <= i; j++) {
                updated[i][j] = hessian[i][j]
                        .add(change[i].divide(curvature).multiply(change[j]))
                        .subtract(predictedChange[i].divide(predictedCurvature).multiply(predictedChange[j]));
                updated[j][i] = updated[i][j];
            }
        }
        return updated;
    }

    private static DD[][] addHalfChange(DD[][] matrix, DD[][] before, DD[][] after) {
        DD[][] sum = DoubleDoubles.createZeroMatrix(matrix.length);
        for (int i = 0; i < sum.length; i++) {
            for (int j = 0; j < sum.length; j++) {
                sum[i][j] = matrix[i][j].add(after[i][j].subtract(before[i][j]).multiply(0.5));
            }
        }
        return sum;
    }

    private static DD[] multiply(DD[][] matrix, DD[] vector) {
        return Arrays.stream(matrix).map(row -> computeDot(row, vector)).toArray(DD[]::new);
    }
}
