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
            cosines[i] = StrictMath.cos(2 * Math.PI * i / size);
            sines[i] = -StrictMath.sin(2 * Math.PI * i / size);
        }
    }

    /** Returns the transform of {@code size} elements, a power of two. */
    static BatchedFft forSize(int size) {
        return INSTANCES.computeIfAbsent(size, BatchedFft::new);
    }

    /** Returns the index in the output of {@link #transform} of the element for {@code frequency}. */
    int getOutputIndex(int frequency) {
        return Integer.reverse(frequency) >>> (Integer.numberOfLeadingZeros(size) + 1);
    }

    /** Transforms in place by decimation in frequency, leaving the output in bit-reversed order. */
    void transform(double[] data) {
        transformRange(data, 0, size);
        if (Integer.numberOfTrailingZeros(size) % 2 == 1) {
            for (int position = 0; position < size / 2 * STRIDE; position += SPECIES.length()) {
                applyRadix2Butterfly(data, position + position / STRIDE * STRIDE);
            }
        }
    }

    /** Recurses depth first until a range fits in the level 1 cache. */
    private void transformRange(double[] data, int first, int length) {
        if (length > CACHED_LENGTH) {
            applyRadix4(data, first, length);
            for (int start = first; start < first + length; start += length / 4) {
                transformRange(data, start, length / 4);
            }
            return;
        }
        for (int span = length; span >= 4; span /= 4) {
            for (int start = first; start < first + length; start += span) {
                applyRadix4(data, start, span);
            }
        }
    }

    private void applyRadix4(double[] data, int start, int span) {
        int quarter = span / 4 * STRIDE;
        int twiddleStep = size / span;
        for (int position = 0; position < span / 4 * LANE_COUNT; position += SPECIES.length()) {
            int element = position / LANE_COUNT;
            applyRadix4Butterfly(
                    data, (start + element) * STRIDE + position % LANE_COUNT, quarter, element * twiddleStep);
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

    private static void applyRadix2Butterfly(double[] data, int index) {
        DoubleVector first = DoubleVector.fromArray(SPECIES, data, index);
        DoubleVector second = DoubleVector.fromArray(SPECIES, data, index + STRIDE);
        first.add(second).intoArray(data, index);
        first.sub(second).intoArray(data, index + STRIDE);
    }
}
