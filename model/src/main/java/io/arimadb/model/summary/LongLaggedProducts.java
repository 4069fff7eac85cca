package io.arimadb.model.summary;

import com.google.common.math.IntMath;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jtransforms.fft.DoubleFFT_1D;
import org.visnow.jlargearrays.ConcurrencyUtils;

/** {@link LaggedProducts} for lags that are long beside a lane, where transforming the lanes would mostly read history. */
final class LongLaggedProducts {
    private static final Map<Integer, DoubleFFT_1D> TRANSFORMS = new ConcurrentHashMap<>();

    static {
        // Chunks run in parallel already.
        ConcurrencyUtils.setNumberOfThreads(1);
    }

    private LongLaggedProducts() {}

    /** Correlates each zero-padded block of rows with itself and its predecessor in the frequency domain. */
    static double[] compute(CenteredChunk chunk, int lagCount) {
        int blockLength = IntMath.ceilingPowerOfTwo(Math.max(lagCount, 2));
        DoubleFFT_1D fft = TRANSFORMS.computeIfAbsent(2 * blockLength, size -> new DoubleFFT_1D(size));
        double[] spectrum = new double[2 * blockLength];
        double[] previous = new double[spectrum.length];
        double valueSum = 0;
        for (int row = chunk.getFirstRow() < 0 ? -blockLength : 0; row < chunk.getEndRow(); row += blockLength) {
            double[] block = chunk.readRows(row, Math.min(row + blockLength, chunk.getEndRow()));
            double[] current = Arrays.copyOf(block, spectrum.length);
            fft.realForward(current);
            if (row >= 0) {
                accumulateSpectrum(current, previous, spectrum);
                valueSum += current[0];
            }
            previous = current;
        }
        fft.realInverse(spectrum, true);
        double[] sums = Arrays.copyOf(spectrum, lagCount + 1);
        sums[lagCount] = valueSum;
        return sums;
    }

    /** Adds {@code current conj(current + (-1)^frequency previous)}. The first and the last frequency share a pair. */
    private static void accumulateSpectrum(double[] current, double[] previous, double[] spectrum) {
        spectrum[0] += current[0] * (current[0] + previous[0]);
        spectrum[1] += current[1] * (current[1] + previous[1]);
        for (int i = 2; i < spectrum.length; i += 2) {
            double sign = i % 4 == 0 ? 1 : -1;
            double real = current[i] + sign * previous[i];
            double imaginary = current[i + 1] + sign * previous[i + 1];
            spectrum[i] += current[i] * real + current[i + 1] * imaginary;
            spectrum[i + 1] += current[i + 1] * real - current[i] * imaginary;
        }
    }
}
