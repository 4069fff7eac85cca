package io.arimadb.model.summary;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.summary.BatchedFft.SPECIES;
import static io.arimadb.model.summary.BatchedFft.STRIDE;

import com.google.common.math.IntMath;
import com.google.common.primitives.Doubles;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import org.hipparchus.util.MathArrays;

/**
 * Computes {@code sum w[t] w[t - k]} over the rows {@code t} of a chunk, for each lag {@code 0 <= k < lagCount}. One more
 * element holds {@code sum w[t]}.
 */
final class LaggedProducts {
    /** Up to this many rows, the direct sum is faster than the smallest batch of FFTs. */
    private static final int MAX_DIRECT_ROW_COUNT = 512;

    private static final int MIN_BLOCK_LENGTH = 128;
    private static final int MAX_LANE_LAG_COUNT = 1 << 14;

    private LaggedProducts() {}

    static double[] compute(CenteredChunk chunk, int lagCount) {
        if (chunk.getEndRow() <= MAX_DIRECT_ROW_COUNT) {
            return computeDirectly(chunk, 0, lagCount);
        }
        if (lagCount > MAX_LANE_LAG_COUNT || lagCount > Math.max(MIN_BLOCK_LENGTH, chunk.getLaneLength())) {
            return LongLaggedProducts.compute(chunk, lagCount);
        }
        return MathArrays.ebeAdd(
                computeLanesByFft(chunk, lagCount),
                computeDirectly(chunk, chunk.getLaneLength() * LANE_COUNT, lagCount));
    }

    /** The definition, for the rows from {@code firstRow} on. */
    static double[] computeDirectly(CenteredChunk chunk, int firstRow, int lagCount) {
        double[] values = chunk.readRows(firstRow - lagCount, chunk.getEndRow());
        double[] sums = new double[lagCount + 1];
        for (int lag = 0; lag < lagCount; lag++) {
            sums[lag] = LagSequences.dot(values, lagCount, values, lagCount - lag, values.length - lagCount);
        }
        sums[lagCount] = LagSequences.sum(values, lagCount, values.length);
        return sums;
    }

    /**
     * Rader's method: correlates each zero-padded block with itself and its predecessor in the frequency domain, with
     * one transform per block. The two halves of a lane are the real and the imaginary part: the real part of a complex
     * correlation is the sum of the parts' correlations.
     */
    private static double[] computeLanesByFft(CenteredChunk chunk, int lagCount) {
        int blockLength = IntMath.ceilingPowerOfTwo(Math.max(lagCount, MIN_BLOCK_LENGTH));
        int halfLength = Math.ceilDiv(chunk.getLaneLength(), 2 * blockLength) * blockLength;
        BatchedFft fft = BatchedFft.forSize(2 * blockLength);
        double[] spectrum = new double[2 * blockLength * STRIDE];
        double[] current = new double[spectrum.length];
        double[] previous = new double[spectrum.length];
        double[] buffer = new double[blockLength * LANE_COUNT];
        double valueSum = 0;
        for (int step = -blockLength; step < halfLength; step += blockLength) {
            chunk.readLanes(step, buffer, current, 0);
            chunk.readLanes(step + halfLength, buffer, current, LANE_COUNT);
            Arrays.fill(current, blockLength * STRIDE, current.length, 0);
            fft.transform(current);
            if (step >= 0) {
                accumulateSpectrum(current, previous, spectrum);
                valueSum += LagSequences.sum(current, 0, STRIDE);
            }
            double[] reusable = previous;
            previous = current;
            current = reusable;
        }
        return Doubles.concat(invertSpectrum(fft, spectrum, current, lagCount), new double[] {valueSum});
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
