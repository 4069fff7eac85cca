package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;
import static java.lang.Math.fma;

import io.arimadb.model.DoubleDoubles;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import org.apache.commons.numbers.core.DD;

/**
 * Algebra on doubles in rows of {@link #WIDTH} elements, which are padded with zeros. A vector is a matrix of one row. No sum runs across
 * the lanes of a machine vector, so the bits do not depend on their count.
 */
final class PaddedMatrices {
    static final int WIDTH = LANE_COUNT;

    /** Read-only. */
    static final double[] ZERO = new double[WIDTH * WIDTH];

    private PaddedMatrices() {}

    static double[] fromMatrix(DD[][] matrix) {
        double[] padded = new double[WIDTH * WIDTH];
        for (int i = 0; i < matrix.length; i++) {
            for (int j = 0; j < matrix.length; j++) {
                padded[i * WIDTH + j] = matrix[i][j].hi();
            }
        }
        return padded;
    }

    static double[] fromVector(DD[] vector) {
        return Arrays.copyOf(DoubleDoubles.getHighParts(vector), WIDTH);
    }

    static DD[] toVector(double[] padded, int size) {
        return DoubleDoubles.fromDoubles(Arrays.copyOf(padded, size));
    }

    /** Averages the two triangles, which differ by rounding errors. */
    static DD[][] toSymmetricMatrix(double[] padded, int size) {
        return Matrices.unpack(
                size,
                index -> DD.of(
                        (padded[index / size * WIDTH + index % size] + padded[index % size * WIDTH + index / size])
                                / 2));
    }

    static double[] transpose(double[] matrix) {
        double[] transposed = new double[WIDTH * WIDTH];
        for (int index = 0; index < transposed.length; index++) {
            transposed[index] = matrix[index % WIDTH * WIDTH + index / WIDTH];
        }
        return transposed;
    }

    /**
     * Reads an index range of {@code array} into the processor's cache, with loads that overlap their misses. A chain of dependent products would wait for
     * each. Overwrites the first element of {@code scratch}, so that the compiler keeps the loads.
     */
    static void prefetchRows(double[] array, int firstIndex, int endIndex, double[] scratch) {
        long bits = 0;
        for (int index = firstIndex; index < endIndex; index += WIDTH) {
            bits |= Double.doubleToRawLongBits(array[index]);
        }
        scratch[0] = Double.longBitsToDouble(bits);
    }

    /** Sums the magnitudes of the first {@code size} diagonal elements. */
    static double computeTrace(double[] matrix, int size) {
        double trace = 0;
        for (int i = 0; i < size; i++) {
            trace += Math.abs(matrix[i * WIDTH + i]);
        }
        return trace;
    }

    static double[] add(double[] left, double[] right) {
        double[] sum = new double[WIDTH];
        addRows(left, 0, right, 0, sum, 0);
        return sum;
    }

    /** Writes the sum of the rows at {@code leftIndex} and {@code rightIndex} to that at {@code targetIndex}. */
    static void addRows(
            double[] left, int leftIndex, double[] right, int rightIndex, double[] target, int targetIndex) {
        for (int column = 0; column < WIDTH; column += SPECIES.length()) {
            DoubleVector.fromArray(SPECIES, left, leftIndex + column)
                    .add(DoubleVector.fromArray(SPECIES, right, rightIndex + column))
                    .intoArray(target, targetIndex + column);
        }
    }

    /** Returns {@code vector matrix + addend}. */
    static double[] multiplyVector(double[] vector, double[] matrix, double[] addend) {
        double[] product = new double[WIDTH];
        multiplyAdd(vector, 1, matrix, addend, product);
        return product;
    }

    /** Writes the first {@code rowCount} rows of {@code left right + addend} to {@code target}, which may be {@code addend}. */
    static void multiplyAdd(double[] left, int rowCount, double[] right, double[] addend, double[] target) {
        multiplyAdd(left, 0, rowCount, right, addend, 0, target, 0);
    }

    /** As above for the rows from {@code leftIndex}, {@code addendIndex} and {@code targetIndex} on. */
    static void multiplyAdd(
            double[] left,
            int leftIndex,
            int rowCount,
            double[] right,
            double[] addend,
            int addendIndex,
            double[] target,
            int targetIndex) {
        for (int column = 0; column < WIDTH; column += SPECIES.length()) {
            DoubleVector row0 = DoubleVector.fromArray(SPECIES, right, column);
            DoubleVector row1 = DoubleVector.fromArray(SPECIES, right, column + WIDTH);
            DoubleVector row2 = DoubleVector.fromArray(SPECIES, right, column + 2 * WIDTH);
            DoubleVector row3 = DoubleVector.fromArray(SPECIES, right, column + 3 * WIDTH);
            DoubleVector row4 = DoubleVector.fromArray(SPECIES, right, column + 4 * WIDTH);
            DoubleVector row5 = DoubleVector.fromArray(SPECIES, right, column + 5 * WIDTH);
            DoubleVector row6 = DoubleVector.fromArray(SPECIES, right, column + 6 * WIDTH);
            DoubleVector row7 = DoubleVector.fromArray(SPECIES, right, column + 7 * WIDTH);
            for (int index = 0; index < rowCount * WIDTH; index += WIDTH) {
                // Two sums halve the latency.
                DoubleVector even = DoubleVector.fromArray(SPECIES, addend, addendIndex + index + column);
                even = DoubleVector.broadcast(SPECIES, left[leftIndex + index]).fma(row0, even);
                DoubleVector odd = DoubleVector.broadcast(SPECIES, left[leftIndex + index + 1])
                        .mul(row1);
                even = DoubleVector.broadcast(SPECIES, left[leftIndex + index + 2])
                        .fma(row2, even);
                odd = DoubleVector.broadcast(SPECIES, left[leftIndex + index + 3])
                        .fma(row3, odd);
                even = DoubleVector.broadcast(SPECIES, left[leftIndex + index + 4])
                        .fma(row4, even);
                odd = DoubleVector.broadcast(SPECIES, left[leftIndex + index + 5])
                        .fma(row5, odd);
                even = DoubleVector.broadcast(SPECIES, left[leftIndex + index + 6])
                        .fma(row6, even);
                odd = DoubleVector.broadcast(SPECIES, left[leftIndex + index + 7])
                        .fma(row7, odd);
                even.add(odd).intoArray(target, targetIndex + index + column);
            }
        }
    }

    /** Adds {@code factor} times the row of {@code source} at {@code sourceIndex} to that of {@code target} at {@code targetIndex}. */
    static void addMultiple(double[] target, int targetIndex, double factor, double[] source, int sourceIndex) {
        for (int column = 0; column < WIDTH; column += SPECIES.length()) {
            DoubleVector.broadcast(SPECIES, factor)
                    .fma(
                            DoubleVector.fromArray(SPECIES, source, sourceIndex + column),
                            DoubleVector.fromArray(SPECIES, target, targetIndex + column))
                    .intoArray(target, targetIndex + column);
        }
    }

    /** Multiplies the row of {@code matrix} at {@code index} by {@code vector}. */
    static double computeDot(double[] matrix, int index, double[] vector) {
        return computeDot(matrix, index, vector, 0);
    }

    /** Multiplies the rows at {@code leftIndex} and {@code rightIndex}. */
    static double computeDot(double[] left, int leftIndex, double[] right, int rightIndex) {
        double even = 0;
        double odd = 0;
        for (int i = 0; i < WIDTH; i += 2) {
            even = fma(left[leftIndex + i], right[rightIndex + i], even);
            odd = fma(left[leftIndex + i + 1], right[rightIndex + i + 1], odd);
        }
        return even + odd;
    }
}
