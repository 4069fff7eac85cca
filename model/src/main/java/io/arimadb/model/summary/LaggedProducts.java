package io.arimadb.model.summary;

import static io.arimadb.model.summary.BatchedFft.LANE_COUNT;
import static io.arimadb.model.summary.BatchedFft.SPECIES;
import static io.arimadb.model.summary.BatchedFft.STRIDE;

import com.google.common.math.IntMath;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;

/**
 * Computes {@code sum values[t] values[t - k]} over {@code t >= historyCount}, for each lag {@code 0 <= k < lagCount}.
 * Values before the array count as zero.
 */
final class LaggedProducts {
    /** Up to this many rows, the direct sum is faster than the smallest batch of FFTs. */
    private static final int MAX_DIRECT_ROW_COUNT = 512;

    private static final int MIN_BLOCK_LENGTH = 128;

    private LaggedProducts() {}

    static double[] compute(double[] values, int historyCount, int lagCount) {
        return values.length - historyCount <= MAX_DIRECT_ROW_COUNT
                ? computeDirectly(values, historyCount, lagCount)
                : computeByFft(values, historyCount, lagCount);
    }

    static double[] computeDirectly(double[] values, int historyCount, int lagCount) {
        double[] products = new double[lagCount];
        for (int lag = 0; lag < lagCount; lag++) {
            int first = Math.max(historyCount, lag);
            products[lag] = LagSequences.dot(values, first, values, first - lag, values.length - first);
        }
        return products;
    }

    /**
     * Rader's method: correlates each zero-padded block with itself and its predecessor in the frequency domain, with
     * one transform per block. The rows are cut into {@code STRIDE} consecutive streams, two per lane: the real part of
     * a complex correlation is the sum of the correlations of the real and of the imaginary parts.
     */
    static double[] computeByFft(double[] values, int historyCount, int lagCount) {
        int blockLength = IntMath.ceilingPowerOfTwo(Math.max(lagCount, MIN_BLOCK_LENGTH));
        int streamLength = Math.ceilDiv(values.length - historyCount, STRIDE * blockLength) * blockLength;
        BatchedFft fft = BatchedFft.forSize(2 * blockLength);
        double[] spectrum = new double[2 * blockLength * STRIDE];
        double[] current = new double[spectrum.length];
        double[] previous = new double[spectrum.length];
        for (int offset = -blockLength; offset < streamLength; offset += blockLength) {
            Arrays.fill(current, 0);
            for (int stream = 0; stream < STRIDE; stream++) {
                interleave(values, historyCount + stream * streamLength + offset, blockLength, stream, current);
            }
            fft.transform(current);
            if (offset >= 0) {
                accumulateSpectrum(current, previous, spectrum);
            }
            double[] reusable = previous;
            previous = current;
            current = reusable;
        }
        return invertSpectrum(fft, spectrum, current, lagCount);
    }

    private static void interleave(double[] values, int first, int count, int stream, double[] target) {
        int end = Math.min(count, values.length - first);
        for (int i = Math.max(-first, 0); i < end; i++) {
            target[i * STRIDE + stream] = values[first + i];
        }
    }

    /** Adds {@code conj(current) (current + (-1)^frequency previous)}. Odd frequencies fill the second half. */
    private static void accumulateSpectrum(double[] current, double[] previous, double[] spectrum) {
        for (int start = 0; start < spectrum.length; start += STRIDE) {
            for (int i = start; i < start + LANE_COUNT; i += SPECIES.length()) {
                accumulateVector(current, previous, spectrum, i, 2 * start < spectrum.length ? 1 : -1);
            }
        }
    }

    private static void accumulateVector(
            double[] current, double[] previous, double[] spectrum, int index, double sign) {
        DoubleVector real = DoubleVector.fromArray(SPECIES, current, index);
        DoubleVector imag = DoubleVector.fromArray(SPECIES, current, index + LANE_COUNT);
        DoubleVector pairReal =
                DoubleVector.fromArray(SPECIES, previous, index).mul(sign).add(real);
        DoubleVector pairImag = DoubleVector.fromArray(SPECIES, previous, index + LANE_COUNT)
                .mul(sign)
                .add(imag);
        DoubleVector.fromArray(SPECIES, spectrum, index)
                .add(real.mul(pairReal).add(imag.mul(pairImag)))
                .intoArray(spectrum, index);
        DoubleVector.fromArray(SPECIES, spectrum, index + LANE_COUNT)
                .add(real.mul(pairImag).sub(imag.mul(pairReal)))
                .intoArray(spectrum, index + LANE_COUNT);
    }

    /** Sums the lanes of the conjugated {@code spectrum} into lane 0 of {@code buffer} and transforms that back. */
    private static double[] invertSpectrum(BatchedFft fft, double[] spectrum, double[] buffer, int lagCount) {
        int size = spectrum.length / STRIDE;
        Arrays.fill(buffer, 0);
        for (int frequency = 0; frequency < size; frequency++) {
            int source = fft.getOutputIndex(frequency) * STRIDE;
            for (int lane = 0; lane < LANE_COUNT; lane++) {
                buffer[frequency * STRIDE] += spectrum[source + lane];
                buffer[frequency * STRIDE + LANE_COUNT] += spectrum[source + LANE_COUNT + lane];
            }
        }
        fft.transform(buffer);
        double[] products = new double[lagCount];
        Arrays.setAll(products, lag -> buffer[fft.getOutputIndex(lag) * STRIDE] / size);
        return products;
    }
}
