package io.arimadb.model.optimizer;

import static io.arimadb.model.DoubleDoubles.computeDot;

import io.arimadb.model.DoubleDoubles;
import org.apache.commons.numbers.core.DD;

/**
 * The factorization {@code L D L'} of a symmetric matrix plus a multiple of the identity, in double-double. Unlike an
 * eigendecomposition, it is unaffected by coordinates whose curvatures differ by many orders of magnitude.
 */
final class Cholesky {
    /** {@code L} below the diagonal, its transpose above, and the reciprocals of {@code D} on it. */
    private final DD[][] factors;

    private int positivePivotCount;
    private double lastPivot;

    /** Factorizes {@code matrix + shift I}, up to the first pivot that is not positive. */
    Cholesky(DD[][] matrix, double shift) {
        factors = new DD[matrix.length][matrix.length];
        DD[] scaledRow = new DD[matrix.length];
        for (int i = 0; i < matrix.length; i++) {
            for (int j = 0; j < i; j++) {
                scaledRow[j] = matrix[i][j].subtract(computeDot(scaledRow, factors[j], 0, j));
                factors[i][j] = scaledRow[j].multiply(factors[j][j]);
                factors[j][i] = factors[i][j];
            }
            DD pivot = matrix[i][i].add(shift).subtract(computeDot(scaledRow, factors[i], 0, i));
            lastPivot = pivot.hi();
            if (!(lastPivot > 0)) {
                return;
            }
            factors[i][i] = pivot.reciprocal();
            positivePivotCount++;
        }
    }

    boolean isPositiveDefinite() {
        return positivePivotCount == factors.length;
    }

    /** Solves the positive definite system. */
    DD[] solveSystem(DD[] rightSide) {
        DD[] solution = new DD[rightSide.length];
        for (int i = 0; i < solution.length; i++) {
            solution[i] = rightSide[i].subtract(computeDot(factors[i], solution, 0, i));
        }
        for (int i = solution.length - 1; i >= 0; i--) {
            solution[i] = solution[i]
                    .multiply(factors[i][i])
                    .subtract(computeDot(factors[i], solution, i + 1, solution.length));
        }
        return solution;
    }

    /** Returns a column of {@code L^-T D^-1/2}. The outer products of these columns add up to the inverse of a positive definite matrix. */
    DD[] computeInverseFactor(int column) {
        return DoubleDoubles.scaleVector(computeConjugateDirection(column), factors[column][column].sqrt());
    }

    /** Returns an upper bound, at most 0, on the lowest eigenvalue of a matrix that is not positive definite. */
    double boundLowestEigenvalue() {
        DD[] direction = computeConjugateDirection(positivePivotCount);
        return lastPivot / computeDot(direction, direction).hi();
    }

    /** Returns a column of {@code L^-T}, up to its diagonal element. */
    private DD[] computeConjugateDirection(int column) {
        DD[] direction = DoubleDoubles.createZeros(column + 1);
        direction[column] = DD.ONE;
        for (int i = column - 1; i >= 0; i--) {
            direction[i] =
                    computeDot(factors[i], direction, i + 1, direction.length).negate();
        }
        return direction;
    }
}
