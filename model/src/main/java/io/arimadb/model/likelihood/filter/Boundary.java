package io.arimadb.model.likelihood.filter;

import io.arimadb.model.DoubleDoubles;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.apache.commons.numbers.core.DD;

/**
 * What passes between two adjacent rows. Forward it is a <i>state</i>: the predictions {@code s} and their covariance {@code P}.
 * Backward it is an <i>adjoint</i>: the score {@code u} and the information {@code N} that all later rows have about {@code s}.
 * The SSE has the derivatives {@code -2 u} by {@code s} and {@code -u u'} by {@code P}, and the log determinant has {@code N}.
 *
 * <p>The packed form is the vector, followed by the rows of the matrix's upper triangle.
 */
record Boundary(DD[] vector, DD[][] matrix) {
    static Boundary createZero(int size) {
        return new Boundary(DoubleDoubles.createZeros(size), DoubleDoubles.createZeroMatrix(size));
    }

    static int getPackedLength(int size) {
        return size * (size + 3) / 2;
    }

    /** Returns the index in the packed form of the element at {@code row} and {@code column}, which is at least {@code row}. */
    static int getPackedIndex(int size, int row, int column) {
        return size + row * (2 * size - row - 1) / 2 + column;
    }

    static Boundary unpack(int size, IntFunction<DD> packed) {
        DD[] vector = new DD[size];
        Arrays.setAll(vector, packed);
        DD[][] matrix = new DD[size][size];
        for (int i = 0; i < size; i++) {
            for (int j = i; j < size; j++) {
                matrix[i][j] = packed.apply(getPackedIndex(size, i, j));
                matrix[j][i] = matrix[i][j];
            }
        }
        return new Boundary(vector, matrix);
    }

    DD[] pack() {
        int size = vector.length;
        DD[] packed = Arrays.copyOf(vector, getPackedLength(size));
        for (int i = 0; i < size; i++) {
            System.arraycopy(matrix[i], i, packed, getPackedIndex(size, i, i), size - i);
        }
        return packed;
    }

    /** Returns this boundary padded with zeros, or without its last elements. */
    Boundary resize(int size) {
        return new Boundary(Matrices.resize(vector, size), Matrices.resize(matrix, size));
    }

    Boundary subtract(Boundary other) {
        return new Boundary(
                DoubleDoubles.subtractVectors(vector, other.vector), Matrices.subtract(matrix, other.matrix));
    }
}
