package io.arimadb.model.summary;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/**
 * One complex FFT in each lane of a chunk. No operation crosses lanes, so the bits do not depend on the
 * hardware's vector width.
 *
 * <p>Element {@code i} of lane {@code l} has its real part at {@code i * STRIDE + l} and its imaginary part
 * {@code LANE_COUNT} further.
 */
final class BatchedFft {
    static final int STRIDE = 2 * LANE_COUNT;
    static final VectorSpecies<Double> SPECIES = DoubleVector.SPECIES_PREFERRED.length() > LANE_COUNT
            ? DoubleVector.SPECIES_512
            : DoubleVector.SPECIES_PREFERRED;

    private static final int CACHED_LENGTH = 256;
    private static final Map<Integer, BatchedFft> INSTANCES = new ConcurrentHashMap<>();

    private final int size;
    private final double[] cosines;
    private final double[] sines;

    private BatchedFft(int size) {
        this.size = size;
        cosines = new double[size];
        sines = new double[size];
        for (int i = 0; i < size; i++) {
            cosines[i] = computeCosine((double) i / size);
            sines[i] = computeCosine((double) i / size + 0.25);
        }
    }

    /** Returns the transform of {@code size} elements, a power of two. */
    static BatchedFft forSize(int size) {
        return INSTANCES.computeIfAbsent(size, BatchedFft::new);
    }

    /** Returns {@code cos(2 pi turns)}. The angle is reduced before it is rounded, which keeps the error below one ulp of 1. */
    static double computeCosine(double turns) {
        double reduced = Math.abs(turns - Math.rint(turns));
        if (reduced > 0.25) {
            return -computeCosine(0.5 - reduced);
        }
        return reduced > 0.125 ? StrictMath.sin(2 * Math.PI * (0.25 - reduced)) : StrictMath.cos(2 * Math.PI * reduced);
    }

    /** Transforms in place by decimation in frequency, leaving the output in bit-reversed order. */
    void transform(double[] data) {
        transformRange(data, 0, size);
    }

    /** The same transform by decimation in time, from input in bit-reversed order to output in natural order. */
    void transformReversed(double[] data) {
        transformReversedRange(data, 0, size);
    }

    /** Recurses depth first until a range fits in the level 1 cache. */
    private void transformRange(double[] data, int first, int length) {
        if (length > CACHED_LENGTH) {
            applyRadix4(data, first, length, length);
            for (int start = first; start < first + length; start += length / 4) {
                transformRange(data, start, length / 4);
            }
            return;
        }
        int span = length;
        for (; span >= 4; span /= 4) {
            applyRadix4(data, first, length, span);
        }
        if (span == 2) {
            applyRadix2(data, first, length);
        }
    }

    private void transformReversedRange(double[] data, int first, int length) {
        if (length == 2) {
            applyRadix2(data, first, length);
        } else if (length > 2) {
            for (int start = first; start < first + length; start += length / 4) {
                transformReversedRange(data, start, length / 4);
            }
            for (int position = 0; position < length / 4 * LANE_COUNT; position += SPECIES.length()) {
                applyReversedButterfly(
                        data,
                        first * STRIDE + getRealIndex(position),
                        length / 4 * STRIDE,
                        position / LANE_COUNT * (size / length));
            }
        }
    }

    /** Returns the index of the real part of lane {@code position % LANE_COUNT} of element {@code position / LANE_COUNT}. */
    static int getRealIndex(int position) {
        return position + (position & -LANE_COUNT);
    }

    /** One loop for all spans of the range, since a short span has too few butterflies to pay for a loop of its own. */
    private void applyRadix4(double[] data, int first, int length, int span) {
        int twiddleStep = size / span;
        int mask = span / 4 * LANE_COUNT - 1;
        for (int position = 0; position < length / 4 * LANE_COUNT; position += SPECIES.length()) {
            applyRadix4Butterfly(
                    data,
                    first * STRIDE + getRealIndex(4 * (position & ~mask) + (position & mask)),
                    span / 4 * STRIDE,
                    (position & mask) / LANE_COUNT * twiddleStep);
        }
    }

    private static void applyRadix2(double[] data, int first, int length) {
        for (int position = 0; position < length / 2 * STRIDE; position += SPECIES.length()) {
            applyRadix2Butterfly(data, first * STRIDE + position + (position & -STRIDE));
        }
    }

    // One method without helpers: a vector that is passed to a method that the JIT does not inline is heap-allocated.
    private void applyRadix4Butterfly(double[] data, int index0, int quarter, int twiddle) {
        int index1 = index0 + quarter;
        int index2 = index1 + quarter;
        int index3 = index2 + quarter;
        DoubleVector real0 = DoubleVector.fromArray(SPECIES, data, index0);
        DoubleVector real1 = DoubleVector.fromArray(SPECIES, data, index1);
        DoubleVector real2 = DoubleVector.fromArray(SPECIES, data, index2);
        DoubleVector real3 = DoubleVector.fromArray(SPECIES, data, index3);
        DoubleVector imag0 = DoubleVector.fromArray(SPECIES, data, index0 + LANE_COUNT);
        DoubleVector imag1 = DoubleVector.fromArray(SPECIES, data, index1 + LANE_COUNT);
        DoubleVector imag2 = DoubleVector.fromArray(SPECIES, data, index2 + LANE_COUNT);
        DoubleVector imag3 = DoubleVector.fromArray(SPECIES, data, index3 + LANE_COUNT);

        real0.add(real2).add(real1.add(real3)).intoArray(data, index0);
        imag0.add(imag2).add(imag1.add(imag3)).intoArray(data, index0 + LANE_COUNT);

        DoubleVector real = real0.add(real2).sub(real1.add(real3));
        DoubleVector imag = imag0.add(imag2).sub(imag1.add(imag3));
        real.mul(cosines[2 * twiddle]).sub(imag.mul(sines[2 * twiddle])).intoArray(data, index1);
        real.mul(sines[2 * twiddle]).add(imag.mul(cosines[2 * twiddle])).intoArray(data, index1 + LANE_COUNT);

        real = real0.sub(real2).add(imag1.sub(imag3));
        imag = imag0.sub(imag2).sub(real1.sub(real3));
        real.mul(cosines[twiddle]).sub(imag.mul(sines[twiddle])).intoArray(data, index2);
        real.mul(sines[twiddle]).add(imag.mul(cosines[twiddle])).intoArray(data, index2 + LANE_COUNT);

        real = real0.sub(real2).sub(imag1.sub(imag3));
        imag = imag0.sub(imag2).add(real1.sub(real3));
        real.mul(cosines[3 * twiddle]).sub(imag.mul(sines[3 * twiddle])).intoArray(data, index3);
        real.mul(sines[3 * twiddle]).add(imag.mul(cosines[3 * twiddle])).intoArray(data, index3 + LANE_COUNT);
    }

    /** The transpose of {@link #applyRadix4Butterfly}. */
    private void applyReversedButterfly(double[] data, int index0, int quarter, int twiddle) {
        int index1 = index0 + quarter;
        int index2 = index1 + quarter;
        int index3 = index2 + quarter;
        DoubleVector real = DoubleVector.fromArray(SPECIES, data, index1);
        DoubleVector imag = DoubleVector.fromArray(SPECIES, data, index1 + LANE_COUNT);
        DoubleVector real1 = real.mul(cosines[2 * twiddle]).sub(imag.mul(sines[2 * twiddle]));
        DoubleVector imag1 = real.mul(sines[2 * twiddle]).add(imag.mul(cosines[2 * twiddle]));
        real = DoubleVector.fromArray(SPECIES, data, index2);
        imag = DoubleVector.fromArray(SPECIES, data, index2 + LANE_COUNT);
        DoubleVector real2 = real.mul(cosines[twiddle]).sub(imag.mul(sines[twiddle]));
        DoubleVector imag2 = real.mul(sines[twiddle]).add(imag.mul(cosines[twiddle]));
        real = DoubleVector.fromArray(SPECIES, data, index3);
        imag = DoubleVector.fromArray(SPECIES, data, index3 + LANE_COUNT);
        DoubleVector real3 = real.mul(cosines[3 * twiddle]).sub(imag.mul(sines[3 * twiddle]));
        DoubleVector imag3 = real.mul(sines[3 * twiddle]).add(imag.mul(cosines[3 * twiddle]));
        real = DoubleVector.fromArray(SPECIES, data, index0);
        imag = DoubleVector.fromArray(SPECIES, data, index0 + LANE_COUNT);

        real.add(real1).add(real2.add(real3)).intoArray(data, index0);
        imag.add(imag1).add(imag2.add(imag3)).intoArray(data, index0 + LANE_COUNT);
        real.sub(real1).add(imag2.sub(imag3)).intoArray(data, index1);
        imag.sub(imag1).sub(real2.sub(real3)).intoArray(data, index1 + LANE_COUNT);
        real.add(real1).sub(real2.add(real3)).intoArray(data, index2);
        imag.add(imag1).sub(imag2.add(imag3)).intoArray(data, index2 + LANE_COUNT);
        real.sub(real1).sub(imag2.sub(imag3)).intoArray(data, index3);
        imag.sub(imag1).add(real2.sub(real3)).intoArray(data, index3 + LANE_COUNT);
    }

    private static void applyRadix2Butterfly(double[] data, int index) {
        DoubleVector first = DoubleVector.fromArray(SPECIES, data, index);
        DoubleVector second = DoubleVector.fromArray(SPECIES, data, index + STRIDE);
        first.add(second).intoArray(data, index);
        first.sub(second).intoArray(data, index + STRIDE);
    }
}
