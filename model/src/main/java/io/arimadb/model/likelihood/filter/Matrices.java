package io.arimadb.model.likelihood.filter;

import io.arimadb.model.DoubleDoubles;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.apache.commons.numbers.core.DD;

/** Algebra on square matrices of double-double numbers. No method changes its arguments. */
final class Matrices {
    private Matrices() {}

    static DD[][] createIdentity(int dimension) {
        DD[][] identity = DoubleDoubles.createZeroMatrix(dimension);
        for (int i = 0; i < dimension; i++) {
            identity[i][i] = DD.ONE;
        }
        return identity;
    }

    /** Returns the matrix whose elements, row by row, are {@code elements}. */
    static DD[][] unpack(int dimension, IntFunction<DD> elements) {
        DD[][] matrix = new DD[dimension][];
        for (int i = 0; i < dimension; i++) {
            matrix[i] = new DD[dimension];
            for (int j = 0; j < dimension; j++) {
                matrix[i][j] = elements.apply(i * dimension + j);
            }
        }
        return matrix;
    }

    /** Returns {@code values} from {@code firstIndex} on, padded with zeros to the same length. */
    static DD[] copyFrom(DD[] values, int firstIndex) {
        DD[] shifted = DoubleDoubles.createZeros(values.length);
        System.arraycopy(values, firstIndex, shifted, 0, values.length - firstIndex);
        return shifted;
    }

    /** Returns {@code left + factor * right}. */
    static DD[] addMultiple(DD[] left, DD[] right, DD factor) {
        DD[] sum = new DD[left.length];
        for (int i = 0; i < sum.length; i++) {
            sum[i] = left[i].add(right[i].multiply(factor));
        }
        return sum;
    }

    static DD[] add(DD[] left, DD[] right) {
        DD[] sum = new DD[left.length];
        for (int i = 0; i < sum.length; i++) {
            sum[i] = left[i].add(right[i]);
        }
        return sum;
    }

    static DD[][] add(DD[][] left, DD[][] right) {
        DD[][] sum = new DD[left.length][];
        for (int i = 0; i < sum.length; i++) {
            sum[i] = add(left[i], right[i]);
        }
        return sum;
    }

    static DD[][] subtract(DD[][] left, DD[][] right) {
        DD[][] difference = new DD[left.length][];
        for (int i = 0; i < difference.length; i++) {
            difference[i] = DoubleDoubles.subtractVectors(left[i], right[i]);
        }
        return difference;
    }

    /** Returns {@code matrix + factor * vector vector'}. */
    static DD[][] addOuterProduct(DD[][] matrix, DD[] vector, double factor) {
        DD[][] sum = new DD[matrix.length][];
        for (int i = 0; i < sum.length; i++) {
            sum[i] = addMultiple(matrix[i], vector, vector[i].multiply(factor));
        }
        return sum;
    }

    static DD[] multiply(DD[][] matrix, DD[] vector) {
        DD[] product = new DD[matrix.length];
        for (int i = 0; i < matrix.length; i++) {
            product[i] = DoubleDoubles.computeDot(matrix[i], vector);
        }
        return product;
    }

    static DD[][] multiply(DD[][] left, DD[][] right) {
        return multiplyRows(left, right, false);
    }

    /** Returns {@code left right'}. */
    static DD[][] multiplyByTranspose(DD[][] left, DD[][] right) {
        return multiplyRows(left, right, true);
    }

    /** Has the bits of {@link DoubleDoubles#computeDot} for finite elements. Most factors are triangular, diagonal or 0, so it skips the zeros of {@code left}. */
    private static DD[][] multiplyRows(DD[][] left, DD[][] right, boolean transposesRight) {
        int dimension = left.length;
        DD[][] product = new DD[dimension][];
        double[] sums = new double[dimension];
        double[] errors = new double[dimension];
        for (int i = 0; i < dimension; i++) {
            for (int k = 0; k < dimension; k++) {
                DD factor = left[i][k];
                for (int j = 0; j < dimension && factor.hi() != 0; j++) {
                    DD element = transposesRight ? right[j][k] : right[k][j];
                    double term = element.hi() * factor.hi();
                    errors[j] += DoubleDoubles.getProductError(element.hi(), element.lo(), factor.hi(), factor.lo())
                            + DoubleDoubles.getSumError(sums[j], term);
                    sums[j] += term;
                }
            }
            product[i] = new DD[dimension];
            for (int j = 0; j < dimension; j++) {
                product[i][j] = sums[j] == 0 && errors[j] == 0 ? DD.ZERO : DD.ofSum(sums[j], errors[j]);
                sums[j] = 0;
                errors[j] = 0;
            }
        }
        return product;
    }

    /** Returns {@code factor matrix factor'}. */
    static DD[][] computeCongruence(DD[][] factor, DD[][] matrix) {
        return computeMaxNorm(matrix) == 0 ? matrix : multiplyByTranspose(multiply(factor, matrix), factor);
    }

    static DD[][] negate(DD[][] matrix) {
        return subtract(DoubleDoubles.createZeroMatrix(matrix.length), matrix);
    }

    /** Returns {@code vector} padded with zeros, or without its last elements. */
    static DD[] resize(DD[] vector, int length) {
        DD[] resized = DoubleDoubles.createZeros(length);
        System.arraycopy(vector, 0, resized, 0, Math.min(length, vector.length));
        return resized;
    }

    static DD[][] resize(DD[][] matrix, int dimension) {
        DD[][] resized = new DD[dimension][];
        Arrays.setAll(resized, i -> resize(i < matrix.length ? matrix[i] : new DD[0], dimension));
        return resized;
    }

    /** Returns the largest magnitude of an element, or NaN. */
    static double computeMaxNorm(DD[][] matrix) {
        double norm = 0;
        for (DD[] row : matrix) {
            for (DD element : row) {
                norm = Math.max(norm, Math.abs(element.hi()));
            }
        }
        return norm;
    }

    /** Gaussian elimination with partial pivoting. */
    static DD computeDeterminant(DD[][] matrix) {
        DD[][] rows = matrix.clone();
        DD determinant = DD.ONE;
        for (int column = 0; column < rows.length; column++) {
            int pivot = column;
            for (int row = column + 1; row < rows.length; row++) {
                pivot = Math.abs(rows[row][column].hi()) > Math.abs(rows[pivot][column].hi()) ? row : pivot;
            }
            DD[] pivotRow = rows[pivot];
            rows[pivot] = rows[column];
            determinant = determinant.multiply(pivot == column ? pivotRow[column] : pivotRow[column].negate());
            for (int row = column + 1; row < rows.length; row++) {
                rows[row] = addMultiple(
                        rows[row],
                        pivotRow,
                        rows[row][column].divide(pivotRow[column]).negate());
            }
        }
        return determinant;
    }

    static DD[][] transpose(DD[][] matrix) {
        DD[][] transposed = new DD[matrix.length][];
        for (int i = 0; i < matrix.length; i++) {
            // An array of two dimensions would be allocated by a call into the virtual machine.
            transposed[i] = new DD[matrix.length];
            for (int j = 0; j < matrix.length; j++) {
                transposed[i][j] = matrix[j][i];
            }
        }
        return transposed;
    }
}
