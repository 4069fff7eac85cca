package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.PaddedMatrices.WIDTH;
import static io.arimadb.model.likelihood.filter.ResidualBasis.CORE_SIZE;
import static java.lang.Math.fma;

/** Algebra on the core of a {@link ResidualBasis}: vectors of three doubles, and matrices of three such rows. No target may be a factor. */
final class CoreMatrices {
    static final int LENGTH = CORE_SIZE * CORE_SIZE;

    /** Read-only. */
    static final double[] ZERO = new double[LENGTH];

    private CoreMatrices() {}

    /** Copies to {@code core} the block of {@code padded} that starts at {@code index}. */
    static void readBlock(double[] padded, int index, double[] core) {
        for (int i = 0; i < CORE_SIZE; i++) {
            for (int j = 0; j < CORE_SIZE; j++) {
                core[i * CORE_SIZE + j] = padded[index + i * WIDTH + j];
            }
        }
    }

    /** Copies {@code core} to the block of {@code padded} that starts at {@code index}. */
    static void writeBlock(double[] core, double[] padded, int index) {
        for (int i = 0; i < CORE_SIZE; i++) {
            for (int j = 0; j < CORE_SIZE; j++) {
                padded[index + i * WIDTH + j] = core[i * CORE_SIZE + j];
            }
        }
    }

    static void transpose(double[] matrix, double[] target) {
        for (int i = 0; i < CORE_SIZE; i++) {
            for (int j = 0; j < CORE_SIZE; j++) {
                target[j * CORE_SIZE + i] = matrix[i * CORE_SIZE + j];
            }
        }
    }

    /** Writes {@code left right + addend} to {@code target}. */
    static void multiplyAdd(double[] left, double[] right, double[] addend, double[] target) {
        for (int index = 0; index < LENGTH; index += CORE_SIZE) {
            double x0 = left[index];
            double x1 = left[index + 1];
            double x2 = left[index + 2];
            target[index] = fma(x0, right[0], fma(x1, right[3], fma(x2, right[6], addend[index])));
            target[index + 1] = fma(x0, right[1], fma(x1, right[4], fma(x2, right[7], addend[index + 1])));
            target[index + 2] = fma(x0, right[2], fma(x1, right[5], fma(x2, right[8], addend[index + 2])));
        }
    }

    /** Writes {@code matrix vector + addend} to {@code target}. */
    static void transformVector(double[] matrix, double[] vector, double[] addend, double[] target) {
        target[0] = fma(matrix[0], vector[0], fma(matrix[1], vector[1], fma(matrix[2], vector[2], addend[0])));
        target[1] = fma(matrix[3], vector[0], fma(matrix[4], vector[1], fma(matrix[5], vector[2], addend[1])));
        target[2] = fma(matrix[6], vector[0], fma(matrix[7], vector[1], fma(matrix[8], vector[2], addend[2])));
    }

    static double computeDot(double[] left, double[] right) {
        return multiplyRow(left, 0, right[0], right[1], right[2]);
    }

    static void storeRow(double[] matrix, int index, double first, double second, double third) {
        matrix[index] = first;
        matrix[index + 1] = second;
        matrix[index + 2] = third;
    }

    static double multiplyRow(double[] matrix, int index, double x0, double x1, double x2) {
        return computeDot(matrix[index], matrix[index + 1], matrix[index + 2], x0, x1, x2);
    }

    static double multiplyColumn(double[] matrix, int index, double x0, double x1, double x2) {
        return computeDot(matrix[index], matrix[index + 3], matrix[index + 6], x0, x1, x2);
    }

    static double computeDot(double a0, double a1, double a2, double b0, double b1, double b2) {
        return fma(a0, b0, fma(a1, b1, a2 * b2));
    }

    static void addMultiple(double[] target, double factor, double[] source) {
        for (int index = 0; index < LENGTH; index++) {
            target[index] = fma(factor, source[index], target[index]);
        }
    }

    /** Replaces {@code rightSide} by the inverse of {@code matrix} times it, with partial pivoting. Overwrites {@code matrix}, and returns its determinant. */
    static double solveInPlace(double[] matrix, double[] rightSide) {
        double determinant = 1;
        for (int column = 0; column < CORE_SIZE; column++) {
            int index = column * CORE_SIZE;
            for (int other = index + CORE_SIZE; other < LENGTH; other += CORE_SIZE) {
                if (Math.abs(matrix[other + column]) > Math.abs(matrix[index + column])) {
                    swapRows(matrix, index, other);
                    swapRows(rightSide, index, other);
                    determinant = -determinant;
                }
            }
            determinant *= matrix[index + column];
            double reciprocal = 1 / matrix[index + column];
            for (int j = 0; j < CORE_SIZE; j++) {
                matrix[index + j] *= reciprocal;
                rightSide[index + j] *= reciprocal;
            }
            for (int other = 0; other < LENGTH; other += CORE_SIZE) {
                double factor = matrix[other + column];
                for (int j = 0; j < CORE_SIZE && other != index; j++) {
                    matrix[other + j] = fma(-factor, matrix[index + j], matrix[other + j]);
                    rightSide[other + j] = fma(-factor, rightSide[index + j], rightSide[other + j]);
                }
            }
        }
        return determinant;
    }

    private static void swapRows(double[] matrix, int firstIndex, int secondIndex) {
        for (int j = 0; j < CORE_SIZE; j++) {
            double first = matrix[firstIndex + j];
            matrix[firstIndex + j] = matrix[secondIndex + j];
            matrix[secondIndex + j] = first;
        }
    }
}
