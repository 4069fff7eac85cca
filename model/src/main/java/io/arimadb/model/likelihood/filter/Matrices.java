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
        DD[][] matrix = new DD[dimension][dimension];
        for (int index = 0; index < dimension * dimension; index++) {
            matrix[index / dimension][index % dimension] = elements.apply(index);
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
        Arrays.setAll(sum, i -> left[i].add(right[i].multiply(factor)));
        return sum;
    }

    static DD[] add(DD[] left, DD[] right) {
        DD[] sum = new DD[left.length];
        Arrays.setAll(sum, i -> left[i].add(right[i]));
        return sum;
    }

    static DD[] subtract(DD[] left, DD[] right) {
        DD[] difference = new DD[left.length];
        Arrays.setAll(difference, i -> left[i].subtract(right[i]));
        return difference;
    }

    static DD[][] add(DD[][] left, DD[][] right) {
        DD[][] sum = new DD[left.length][];
        Arrays.setAll(sum, i -> add(left[i], right[i]));
        return sum;
    }

    static DD[][] subtract(DD[][] left, DD[][] right) {
        DD[][] difference = new DD[left.length][];
        Arrays.setAll(difference, i -> subtract(left[i], right[i]));
        return difference;
    }

    /** Returns {@code matrix + factor * vector vector'}. */
    static DD[][] addOuterProduct(DD[][] matrix, DD[] vector, double factor) {
        DD[][] sum = new DD[matrix.length][];
        Arrays.setAll(sum, i -> addMultiple(matrix[i], vector, vector[i].multiply(factor)));
        return sum;
    }

    static DD[] multiply(DD[][] matrix, DD[] vector) {
        DD[] product = new DD[matrix.length];
        Arrays.setAll(product, i -> DoubleDoubles.computeDot(matrix[i], vector));
        return product;
    }

    static DD[][] multiply(DD[][] left, DD[][] right) {
        return multiplyByTranspose(left, transpose(right));
    }

    /** Returns {@code left right'}. */
    static DD[][] multiplyByTranspose(DD[][] left, DD[][] right) {
        DD[][] product = new DD[left.length][];
        Arrays.setAll(product, i -> multiply(right, left[i]));
        return product;
    }

    static DD[][] transpose(DD[][] matrix) {
        DD[][] transposed = new DD[matrix.length][matrix.length];
        for (int i = 0; i < matrix.length; i++) {
            for (int j = 0; j < matrix.length; j++) {
                transposed[j][i] = matrix[i][j];
            }
        }
        return transposed;
    }

    /** Uses Gauss-Jordan elimination with row pivoting. The inverse of a singular matrix is not finite. */
    static DD[][] invert(DD[][] matrix) {
        DD[][] reduced = matrix.clone();
        DD[][] inverse = createIdentity(matrix.length);
        DD[] zeros = DoubleDoubles.createZeros(matrix.length);
        for (int column = 0; column < matrix.length; column++) {
            int pivotRow = column;
            for (int row = column + 1; row < matrix.length; row++) {
                if (Math.abs(reduced[row][column].hi()) > Math.abs(reduced[pivotRow][column].hi())) {
                    pivotRow = row;
                }
            }
            DD scale = reduced[pivotRow][column].reciprocal();
            DD[] reducedPivot = addMultiple(zeros, reduced[pivotRow], scale);
            DD[] inversePivot = addMultiple(zeros, inverse[pivotRow], scale);
            reduced[pivotRow] = reduced[column];
            inverse[pivotRow] = inverse[column];
            reduced[column] = reducedPivot;
            inverse[column] = inversePivot;
            for (int row = 0; row < matrix.length; row++) {
                if (row != column && !reduced[row][column].isZero()) {
                    DD factor = reduced[row][column].negate();
                    reduced[row] = addMultiple(reduced[row], reducedPivot, factor);
                    inverse[row] = addMultiple(inverse[row], inversePivot, factor);
                }
            }
        }
        return inverse;
    }
}
