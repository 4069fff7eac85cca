package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.SPECIES;

import jdk.incubator.vector.DoubleVector;

/** The differencing loop that all kernels share. */
public final class Differences {
    private Differences() {}

    /** Writes {@code count} differences of {@code values}, from {@code firstIndex} on, to {@code target}, which may be {@code values}. */
    public static void subtractLag(double[] values, int firstIndex, int distance, double[] target, int count) {
        subtractLag(values, firstIndex, distance, target, 0, count);
    }

    static void subtractLag(
            double[] values, int firstIndex, int distance, double[] target, int targetIndex, int count) {
        int i = 0;
        for (; i < SPECIES.loopBound(count); i += SPECIES.length()) {
            DoubleVector.fromArray(SPECIES, values, firstIndex + i + distance)
                    .sub(DoubleVector.fromArray(SPECIES, values, firstIndex + i))
                    .intoArray(target, targetIndex + i);
        }
        for (; i < count; i++) {
            target[targetIndex + i] = values[firstIndex + i + distance] - values[firstIndex + i];
        }
    }
}
