package io.arimadb.model.likelihood.solver;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.series.ChunkValues;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/** Loops over array ranges. Their summation orders, and so their bits, do not depend on the vector width. Not thread-safe. */
final class VectorLoops {
    private static final VectorSpecies<Double> SPECIES = ChunkValues.SPECIES;
    private static final int WIDTH = SPECIES.length();

    /** A convolution computes this many outputs from the same terms, and skips the terms that meet only padding. */
    private static final int CONVOLUTION_STRIP_LENGTH = 4 * LANE_COUNT;

    private final double[] laneSums = new double[LANE_COUNT];

    /** Adds {@code factor} times {@code count} elements of {@code source} to {@code target}. The ranges must be disjoint. */
    static void addMultiple(
            double[] target, int targetIndex, double factor, double[] source, int sourceIndex, int count) {
        DoubleVector factors = DoubleVector.broadcast(SPECIES, factor);
        int i = 0;
        for (int end = SPECIES.loopBound(count); i < end; i += WIDTH) {
            DoubleVector.fromArray(SPECIES, source, sourceIndex + i)
                    .fma(factors, DoubleVector.fromArray(SPECIES, target, targetIndex + i))
                    .intoArray(target, targetIndex + i);
        }
        for (; i < count; i++) {
            target[targetIndex + i] = Math.fma(source[sourceIndex + i], factor, target[targetIndex + i]);
        }
    }

    /**
     * Adds {@code weights[weightIndex + u] * source[sourceIndex + k + u]} to {@code target[targetIndex + k]}, for every {@code
     * k < count} and {@code u < weightCount}.
     */
    static void addCorrelation(
            double[] target,
            int targetIndex,
            int count,
            double[] weights,
            int weightIndex,
            int weightCount,
            double[] source,
            int sourceIndex) {
        int k = 0;
        for (; k + 4 * WIDTH <= count; k += 4 * WIDTH) {
            addCorrelationTile(target, targetIndex + k, weights, weightIndex, weightCount, source, sourceIndex + k);
        }
        if (k < count && k > 0) {
            // The last tile overlaps finished sums, which are restored.
            int first = count - 4 * WIDTH;
            double[] finished = Arrays.copyOfRange(target, targetIndex + first, targetIndex + k);
            addCorrelationTile(
                    target, targetIndex + first, weights, weightIndex, weightCount, source, sourceIndex + first);
            System.arraycopy(finished, 0, target, targetIndex + first, finished.length);
        } else if (k < count) {
            for (int u = 0; u < weightCount; u++) {
                addMultiple(target, targetIndex, weights[weightIndex + u], source, sourceIndex + u, count);
            }
        }
    }

    /** Adds the product of the polynomials with {@code count} coefficients of {@code left} and all of {@code right} to {@code target}. */
    static void addConvolution(
            double[] target, int targetIndex, double[] left, int leftIndex, int count, double[] right) {
        double[] padded = new double[right.length + 2 * CONVOLUTION_STRIP_LENGTH];
        System.arraycopy(right, 0, padded, CONVOLUTION_STRIP_LENGTH, right.length);
        double[] reversed = new double[count];
        for (int i = 0; i < count; i++) {
            reversed[i] = left[leftIndex + count - 1 - i];
        }
        int productLength = count + right.length - 1;
        for (int first = 0; first < productLength; first += CONVOLUTION_STRIP_LENGTH) {
            int end = Math.min(productLength, first + CONVOLUTION_STRIP_LENGTH);
            int firstTerm = Math.max(0, count - end);
            int endTerm = Math.min(count, productLength - first);
            addCorrelation(
                    target,
                    targetIndex + first,
                    end - first,
                    reversed,
                    firstTerm,
                    endTerm - firstTerm,
                    padded,
                    CONVOLUTION_STRIP_LENGTH + first + firstTerm - count + 1);
        }
    }

    double computeDot(double[] left, int leftIndex, double[] right, int rightIndex, int count) {
        int end = count - count % LANE_COUNT;
        for (int lane = 0; lane < LANE_COUNT; lane += WIDTH) {
            DoubleVector sum = DoubleVector.zero(SPECIES);
            for (int i = lane; i < end; i += LANE_COUNT) {
                sum = DoubleVector.fromArray(SPECIES, left, leftIndex + i)
                        .fma(DoubleVector.fromArray(SPECIES, right, rightIndex + i), sum);
            }
            sum.intoArray(laneSums, lane);
        }
        double total = ((laneSums[0] + laneSums[1]) + (laneSums[2] + laneSums[3]))
                + ((laneSums[4] + laneSums[5]) + (laneSums[6] + laneSums[7]));
        for (int i = end; i < count; i++) {
            total = Math.fma(left[leftIndex + i], right[rightIndex + i], total);
        }
        return total;
    }

    private static void addCorrelationTile(
            double[] target,
            int targetIndex,
            double[] weights,
            int weightIndex,
            int weightCount,
            double[] source,
            int sourceIndex) {
        DoubleVector sum0 = DoubleVector.fromArray(SPECIES, target, targetIndex);
        DoubleVector sum1 = DoubleVector.fromArray(SPECIES, target, targetIndex + WIDTH);
        DoubleVector sum2 = DoubleVector.fromArray(SPECIES, target, targetIndex + 2 * WIDTH);
        DoubleVector sum3 = DoubleVector.fromArray(SPECIES, target, targetIndex + 3 * WIDTH);
        for (int u = 0; u < weightCount; u++) {
            DoubleVector weight = DoubleVector.broadcast(SPECIES, weights[weightIndex + u]);
            sum0 = DoubleVector.fromArray(SPECIES, source, sourceIndex + u).fma(weight, sum0);
            sum1 = DoubleVector.fromArray(SPECIES, source, sourceIndex + u + WIDTH)
                    .fma(weight, sum1);
            sum2 = DoubleVector.fromArray(SPECIES, source, sourceIndex + u + 2 * WIDTH)
                    .fma(weight, sum2);
            sum3 = DoubleVector.fromArray(SPECIES, source, sourceIndex + u + 3 * WIDTH)
                    .fma(weight, sum3);
        }
        sum0.intoArray(target, targetIndex);
        sum1.intoArray(target, targetIndex + WIDTH);
        sum2.intoArray(target, targetIndex + 2 * WIDTH);
        sum3.intoArray(target, targetIndex + 3 * WIDTH);
    }
}
