package io.arimadb.model.summary;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.series.ChunkValues;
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
    static final VectorSpecies<Double> SPECIES = ChunkValues.SPECIES;

    private static final int CACHED_LENGTH = 256;
    /** The cosine and the sine of three factors. */
    private static final int TWIDDLES_PER_BUTTERFLY = 6;

    private static final Map<Integer, BatchedFft> INSTANCES = new ConcurrentHashMap<>();

    private final int size;
    private final double[] cosines;
    private final double[] sines;
    /** By the binary logarithm of a range's length, the twiddles of the stage that splits it. */
    private final double[][] splitTwiddles;
    /** Those of each radix-4 stage of a range that fits in the cache. */
    private final double[][] cachedTwiddles;

    private BatchedFft(int size) {
        this.size = size;
        cosines = new double[size];
        sines = new double[size];
        for (int i = 0; i < size; i++) {
            cosines[i] = computeCosine((double) i / size);
            sines[i] = computeCosine((double) i / size + 0.25);
        }
        splitTwiddles = new double[Integer.SIZE][];
        int length = size;
        for (; length > CACHED_LENGTH; length /= 4) {
            splitTwiddles[Integer.numberOfTrailingZeros(length)] = tabulateTwiddles(length, 1);
        }
        cachedTwiddles = new double[Integer.numberOfTrailingZeros(length) / 2][];
        for (int stage = 0; stage < cachedTwiddles.length; stage++) {
            cachedTwiddles[stage] = tabulateTwiddles(length, 1 << (2 * stage));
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

    double[] createScratch() {
        return new double[Math.min(size, CACHED_LENGTH) * STRIDE];
    }

    /** Transforms in place by decimation in frequency, leaving the output in bit-reversed order. */
    void transform(double[] data, double[] scratch) {
        transformRange(data, 0, size, scratch);
    }

    /** The same transform by decimation in time, from input in bit-reversed order to output in natural order. */
    void transformReversed(double[] data) {
        transformReversedRange(data, 0, size);
    }

    /**
     * Recurses depth first until a range fits in the level 1 cache. Its stages then have Pease's constant geometry: each reads the
     * four quarters and interleaves its outputs, so that even a short span is one long loop with linear indexes.
     */
    private void transformRange(double[] data, int first, int length, double[] scratch) {
        int quarter = length / 4 * STRIDE;
        int start = first * STRIDE;
        if (length > CACHED_LENGTH) {
            double[] twiddles = splitTwiddles[Integer.numberOfTrailingZeros(length)];
            for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
                applyRadix4(data, start + lane, data, start + lane, STRIDE, quarter, twiddles);
            }
            for (int part = first; part < first + length; part += length / 4) {
                transformRange(data, part, length / 4, scratch);
            }
            return;
        }
        int stageCount = Math.ceilDiv(Integer.numberOfTrailingZeros(length), 2);
        for (int stage = 0; stage < stageCount; stage++) {
            boolean isForward = stage % 2 == 0;
            double[] source = isForward ? data : scratch;
            double[] target = isForward ? scratch : data;
            for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
                int sourceIndex = (isForward ? start : 0) + lane;
                int targetIndex = (isForward ? 0 : start) + lane;
                if (stage < cachedTwiddles.length) {
                    applyRadix4(source, sourceIndex, target, targetIndex, 4 * STRIDE, STRIDE, cachedTwiddles[stage]);
                } else {
                    applyRadix2(source, sourceIndex, target, targetIndex, length / 2);
                }
            }
        }
        if (stageCount % 2 != 0) {
            System.arraycopy(scratch, 0, data, start, length * STRIDE);
        }
    }

    /** Runs of {@code repeatCount} butterflies share their twiddles. */
    private double[] tabulateTwiddles(int length, int repeatCount) {
        double[] twiddles = new double[length / 4 * TWIDDLES_PER_BUTTERFLY];
        for (int i = 0; i < twiddles.length; i += 2) {
            int index = (i / TWIDDLES_PER_BUTTERFLY & -repeatCount)
                    * (size / length)
                    * (i % TWIDDLES_PER_BUTTERFLY / 2 + 1);
            twiddles[i] = cosines[index];
            twiddles[i + 1] = sines[index];
        }
        return twiddles;
    }

    private void transformReversedRange(double[] data, int first, int length) {
        if (length == 2) {
            for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
                applyRadix2(data, first * STRIDE + lane, data, first * STRIDE + lane, 1);
            }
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

    private static void applyRadix2(double[] source, int sourceIndex, double[] target, int targetIndex, int count) {
        int half = count * STRIDE;
        for (int j = 0; j < count; j++) {
            int input = sourceIndex + j * STRIDE;
            int output = targetIndex + j * 2 * STRIDE;
            DoubleVector real0 = DoubleVector.fromArray(SPECIES, source, input);
            DoubleVector imag0 = DoubleVector.fromArray(SPECIES, source, input + LANE_COUNT);
            DoubleVector real1 = DoubleVector.fromArray(SPECIES, source, input + half);
            DoubleVector imag1 = DoubleVector.fromArray(SPECIES, source, input + half + LANE_COUNT);
            real0.add(real1).intoArray(target, output);
            imag0.add(imag1).intoArray(target, output + LANE_COUNT);
            real0.sub(real1).intoArray(target, output + STRIDE);
            imag0.sub(imag1).intoArray(target, output + STRIDE + LANE_COUNT);
        }
    }

    /**
     * One method without helpers: a vector that is passed to a method that the JIT does not inline is heap-allocated.
     *
     * @param outputStep the distance between the outputs of consecutive butterflies
     * @param outputDistance that between the four outputs of one
     */
    private static void applyRadix4(
            double[] source,
            int sourceIndex,
            double[] target,
            int targetIndex,
            int outputStep,
            int outputDistance,
            double[] twiddles) {
        int count = twiddles.length / TWIDDLES_PER_BUTTERFLY;
        int quarter = count * STRIDE;
        for (int j = 0; j < count; j++) {
            int input = sourceIndex + j * STRIDE;
            int output = targetIndex + j * outputStep;
            DoubleVector real0 = DoubleVector.fromArray(SPECIES, source, input);
            DoubleVector imag0 = DoubleVector.fromArray(SPECIES, source, input + LANE_COUNT);
            DoubleVector real1 = DoubleVector.fromArray(SPECIES, source, input + quarter);
            DoubleVector imag1 = DoubleVector.fromArray(SPECIES, source, input + quarter + LANE_COUNT);
            DoubleVector real2 = DoubleVector.fromArray(SPECIES, source, input + 2 * quarter);
            DoubleVector imag2 = DoubleVector.fromArray(SPECIES, source, input + 2 * quarter + LANE_COUNT);
            DoubleVector real3 = DoubleVector.fromArray(SPECIES, source, input + 3 * quarter);
            DoubleVector imag3 = DoubleVector.fromArray(SPECIES, source, input + 3 * quarter + LANE_COUNT);
            real0.add(real2).add(real1.add(real3)).intoArray(target, output);
            imag0.add(imag2).add(imag1.add(imag3)).intoArray(target, output + LANE_COUNT);
            DoubleVector real = real0.add(real2).sub(real1.add(real3));
            DoubleVector imag = imag0.add(imag2).sub(imag1.add(imag3));
            DoubleVector cosine = DoubleVector.broadcast(SPECIES, twiddles[j * TWIDDLES_PER_BUTTERFLY + 2]);
            DoubleVector sine = DoubleVector.broadcast(SPECIES, twiddles[j * TWIDDLES_PER_BUTTERFLY + 3]);
            real.mul(cosine).sub(imag.mul(sine)).intoArray(target, output + outputDistance);
            real.fma(sine, imag.mul(cosine)).intoArray(target, output + outputDistance + LANE_COUNT);
            real = real0.sub(real2).add(imag1.sub(imag3));
            imag = imag0.sub(imag2).sub(real1.sub(real3));
            cosine = DoubleVector.broadcast(SPECIES, twiddles[j * TWIDDLES_PER_BUTTERFLY]);
            sine = DoubleVector.broadcast(SPECIES, twiddles[j * TWIDDLES_PER_BUTTERFLY + 1]);
            real.mul(cosine).sub(imag.mul(sine)).intoArray(target, output + 2 * outputDistance);
            real.fma(sine, imag.mul(cosine)).intoArray(target, output + 2 * outputDistance + LANE_COUNT);
            real = real0.sub(real2).sub(imag1.sub(imag3));
            imag = imag0.sub(imag2).add(real1.sub(real3));
            cosine = DoubleVector.broadcast(SPECIES, twiddles[j * TWIDDLES_PER_BUTTERFLY + 4]);
            sine = DoubleVector.broadcast(SPECIES, twiddles[j * TWIDDLES_PER_BUTTERFLY + 5]);
            real.mul(cosine).sub(imag.mul(sine)).intoArray(target, output + 3 * outputDistance);
            real.fma(sine, imag.mul(cosine)).intoArray(target, output + 3 * outputDistance + LANE_COUNT);
        }
    }

    /** The transpose of a butterfly of {@link #applyRadix4}. */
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
}
