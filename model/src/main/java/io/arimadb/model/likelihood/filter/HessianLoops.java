package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import jdk.incubator.vector.DoubleVector;

/**
 * The vector loops of a {@link HessianSweep}, on signals whose lanes are interleaved in one array. Each argument that names a signal is the index of
 * its step 0 in one vector of lanes. No loop calls a helper that takes or returns a vector, since one that is not inlined allocates it on the heap.
 */
final class HessianLoops {
    /** The consecutive lags that {@link #addLaggedProducts} sums for each left signal. */
    static final int LAG_COUNT = 4;

    private HessianLoops() {}

    /** Filters the rows at {@code rowIndex} into the residuals {@code e}, and into {@code y} and {@code z}, which continue from their earlier steps. */
    static void filterForward(
            double[] arWeights,
            double[] maWeights,
            double mean,
            double[] rows,
            int rowIndex,
            double[] signals,
            int e,
            int y,
            int z,
            int stepCount) {
        DoubleVector means = DoubleVector.broadcast(SPECIES, mean);
        DoubleVector ar1 = DoubleVector.broadcast(SPECIES, -arWeights[0]);
        DoubleVector ar2 = DoubleVector.broadcast(SPECIES, -arWeights[1]);
        DoubleVector ar3 = DoubleVector.broadcast(SPECIES, -arWeights[2]);
        DoubleVector ar4 = DoubleVector.broadcast(SPECIES, -arWeights[3]);
        DoubleVector ar5 = DoubleVector.broadcast(SPECIES, -arWeights[4]);
        DoubleVector ma1 = DoubleVector.broadcast(SPECIES, -maWeights[0]);
        DoubleVector ma2 = DoubleVector.broadcast(SPECIES, -maWeights[1]);
        DoubleVector ma3 = DoubleVector.broadcast(SPECIES, -maWeights[2]);
        DoubleVector y1 = DoubleVector.fromArray(SPECIES, signals, y - LANE_COUNT);
        DoubleVector y2 = DoubleVector.fromArray(SPECIES, signals, y - 2 * LANE_COUNT);
        DoubleVector y3 = DoubleVector.fromArray(SPECIES, signals, y - 3 * LANE_COUNT);
        DoubleVector y4 = DoubleVector.fromArray(SPECIES, signals, y - 4 * LANE_COUNT);
        DoubleVector y5 = DoubleVector.fromArray(SPECIES, signals, y - 5 * LANE_COUNT);
        DoubleVector z1 = DoubleVector.fromArray(SPECIES, signals, z - LANE_COUNT);
        DoubleVector z2 = DoubleVector.fromArray(SPECIES, signals, z - 2 * LANE_COUNT);
        DoubleVector z3 = DoubleVector.fromArray(SPECIES, signals, z - 3 * LANE_COUNT);
        for (int index = 0; index < stepCount * LANE_COUNT; index += LANE_COUNT) {
            DoubleVector row =
                    DoubleVector.fromArray(SPECIES, rows, rowIndex + index).sub(means);
            DoubleVector y0 = ma1.fma(y1, ma2.fma(y2, ma3.fma(y3, row)));
            DoubleVector residual = ar1.fma(y1, ar2.fma(y2, ar3.fma(y3, ar4.fma(y4, ar5.fma(y5, y0)))));
            DoubleVector z0 = ma1.fma(z1, ma2.fma(z2, ma3.fma(z3, residual)));
            y0.intoArray(signals, y + index);
            residual.intoArray(signals, e + index);
            z0.intoArray(signals, z + index);
            y5 = y4;
            y4 = y3;
            y3 = y2;
            y2 = y1;
            y1 = y0;
            z3 = z2;
            z2 = z1;
            z1 = z0;
        }
    }

    /** Applies the inverse MA filter backward to two inputs. The outputs continue from their later steps, and the second input may be the first output. */
    static void filterBackward(
            double[] maWeights,
            double[] signals,
            int firstInput,
            int first,
            int secondInput,
            int second,
            int stepCount) {
        int end = stepCount * LANE_COUNT;
        DoubleVector ma1 = DoubleVector.broadcast(SPECIES, -maWeights[0]);
        DoubleVector ma2 = DoubleVector.broadcast(SPECIES, -maWeights[1]);
        DoubleVector ma3 = DoubleVector.broadcast(SPECIES, -maWeights[2]);
        DoubleVector first1 = DoubleVector.fromArray(SPECIES, signals, first + end);
        DoubleVector first2 = DoubleVector.fromArray(SPECIES, signals, first + end + LANE_COUNT);
        DoubleVector first3 = DoubleVector.fromArray(SPECIES, signals, first + end + 2 * LANE_COUNT);
        DoubleVector second1 = DoubleVector.fromArray(SPECIES, signals, second + end);
        DoubleVector second2 = DoubleVector.fromArray(SPECIES, signals, second + end + LANE_COUNT);
        DoubleVector second3 = DoubleVector.fromArray(SPECIES, signals, second + end + 2 * LANE_COUNT);
        for (int index = end - LANE_COUNT; index >= 0; index -= LANE_COUNT) {
            DoubleVector first0 = ma1.fma(
                    first1,
                    ma2.fma(first2, ma3.fma(first3, DoubleVector.fromArray(SPECIES, signals, firstInput + index))));
            first0.intoArray(signals, first + index);
            DoubleVector second0 = ma1.fma(
                    second1,
                    ma2.fma(second2, ma3.fma(second3, DoubleVector.fromArray(SPECIES, signals, secondInput + index))));
            second0.intoArray(signals, second + index);
            first3 = first2;
            first2 = first1;
            first1 = first0;
            second3 = second2;
            second2 = second1;
            second1 = second0;
        }
    }

    /** Adds the products of {@code first} and then of {@code second} with {@code right} at the lags from 0 up to {@link #LAG_COUNT} to consecutive steps of {@code sums}. */
    static void addLaggedProducts(
            double[] signals, int first, int second, int right, int stepCount, double[] sums, int sumIndex) {
        DoubleVector right1 = DoubleVector.fromArray(SPECIES, signals, right - LANE_COUNT);
        DoubleVector right2 = DoubleVector.fromArray(SPECIES, signals, right - 2 * LANE_COUNT);
        DoubleVector right3 = DoubleVector.fromArray(SPECIES, signals, right - 3 * LANE_COUNT);
        DoubleVector first0 = DoubleVector.fromArray(SPECIES, sums, sumIndex);
        DoubleVector first1 = DoubleVector.fromArray(SPECIES, sums, sumIndex + LANE_COUNT);
        DoubleVector first2 = DoubleVector.fromArray(SPECIES, sums, sumIndex + 2 * LANE_COUNT);
        DoubleVector first3 = DoubleVector.fromArray(SPECIES, sums, sumIndex + 3 * LANE_COUNT);
        DoubleVector second0 = DoubleVector.fromArray(SPECIES, sums, sumIndex + 4 * LANE_COUNT);
        DoubleVector second1 = DoubleVector.fromArray(SPECIES, sums, sumIndex + 5 * LANE_COUNT);
        DoubleVector second2 = DoubleVector.fromArray(SPECIES, sums, sumIndex + 6 * LANE_COUNT);
        DoubleVector second3 = DoubleVector.fromArray(SPECIES, sums, sumIndex + 7 * LANE_COUNT);
        for (int index = 0; index < stepCount * LANE_COUNT; index += LANE_COUNT) {
            DoubleVector right0 = DoubleVector.fromArray(SPECIES, signals, right + index);
            DoubleVector firstLeft = DoubleVector.fromArray(SPECIES, signals, first + index);
            DoubleVector secondLeft = DoubleVector.fromArray(SPECIES, signals, second + index);
            first0 = firstLeft.fma(right0, first0);
            first1 = firstLeft.fma(right1, first1);
            first2 = firstLeft.fma(right2, first2);
            first3 = firstLeft.fma(right3, first3);
            second0 = secondLeft.fma(right0, second0);
            second1 = secondLeft.fma(right1, second1);
            second2 = secondLeft.fma(right2, second2);
            second3 = secondLeft.fma(right3, second3);
            right3 = right2;
            right2 = right1;
            right1 = right0;
        }
        first0.intoArray(sums, sumIndex);
        first1.intoArray(sums, sumIndex + LANE_COUNT);
        first2.intoArray(sums, sumIndex + 2 * LANE_COUNT);
        first3.intoArray(sums, sumIndex + 3 * LANE_COUNT);
        second0.intoArray(sums, sumIndex + 4 * LANE_COUNT);
        second1.intoArray(sums, sumIndex + 5 * LANE_COUNT);
        second2.intoArray(sums, sumIndex + 6 * LANE_COUNT);
        second3.intoArray(sums, sumIndex + 7 * LANE_COUNT);
    }

    /** Writes a combination of the rows of {@code weights} to {@code target}. Row {@code i} is multiplied by the signal at {@code element + offsets[i]}, for an even number of rows. */
    static void combineRows(
            double[] signals, int element, int[] offsets, double[] weights, double[] target, int targetIndex) {
        for (int column = 0; column < LANE_COUNT; column += SPECIES.length()) {
            DoubleVector even = DoubleVector.zero(SPECIES);
            DoubleVector odd = even;
            for (int i = 0; i < offsets.length; i += 2) {
                even = DoubleVector.broadcast(SPECIES, signals[element + offsets[i]])
                        .fma(DoubleVector.fromArray(SPECIES, weights, i * LANE_COUNT + column), even);
                odd = DoubleVector.broadcast(SPECIES, signals[element + offsets[i + 1]])
                        .fma(DoubleVector.fromArray(SPECIES, weights, (i + 1) * LANE_COUNT + column), odd);
            }
            DoubleVector.broadcast(SPECIES, 1).fma(even, odd).intoArray(target, targetIndex + column);
        }
    }
}
