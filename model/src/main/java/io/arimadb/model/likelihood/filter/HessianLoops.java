package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import jdk.incubator.vector.DoubleVector;

/**
 * The vector loops of a {@link HessianSweep}, on signals whose lanes are interleaved in one array. Each argument that names a signal is the index of
 * its step 0 in one vector of lanes. No loop calls a helper that takes or returns a vector, since one that is not inlined allocates it on the heap.
 */
final class HessianLoops {
    private HessianLoops() {}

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
