package io.arimadb.model.likelihood.solver;

import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.stream.IntStream;

/** The function {@code x' matrix x + 2 vector' x}: a sum of squared residuals, up to a constant. The matrix is symmetric. */
record QuadraticForm(Matrix matrix, double[] vector) {
    static QuadraticForm createZero(int size) {
        return new QuadraticForm(Matrix.createZero(size, size), new double[size]);
    }

    /** Returns the length of the encoding of a form, or of an {@link Estimate}, with {@code size} variables. */
    static int countDoubles(int size) {
        return Math.toIntExact(size * (size + 3L) / 2);
    }

    static QuadraticForm read(DoubleBuffer source, int size) {
        double[] vector = new double[size];
        source.get(vector);
        return new QuadraticForm(Matrix.readSymmetric(source, size), vector);
    }

    void write(DoubleBuffer target) {
        matrix.writeUpperTriangle(target.put(vector));
    }

    int getSize() {
        return vector.length;
    }

    boolean isZero() {
        double[] zeros = new double[getSize()];
        return Arrays.equals(vector, zeros)
                && IntStream.range(0, zeros.length).allMatch(row -> {
                    int first = matrix.getIndex(row, 0);
                    return Arrays.equals(matrix.data(), first, first + zeros.length, zeros, 0, zeros.length);
                });
    }

    /** Returns a copy of the terms in the variables from {@code first}, inclusive, to {@code end}, exclusive. */
    QuadraticForm copyRange(int first, int end) {
        return new QuadraticForm(matrix.sliceSquare(first, end).copy(), Arrays.copyOfRange(vector, first, end));
    }
}
