package io.arimadb.model.diagnostics;

import com.google.common.math.IntMath;
import com.google.common.primitives.Doubles;
import java.util.Arrays;
import org.jtransforms.fft.DoubleFFT_1D;
import org.visnow.jlargearrays.ConcurrencyUtils;

/** Sums over the pairs of rows at each lag in which neither value is NaN, by overlap-save FFT. */
final class CrossProducts {
    private static final int MIN_TRANSFORM_LENGTH = 1024;

    static {
        // A task has one thread of the worker, and the library would start its own for long transforms.
        ConcurrencyUtils.setNumberOfThreads(1);
    }

    private CrossProducts() {}

    /**
     * Returns {@code lagCount} sums of the pairs' products, then as many of both their values, then as many pair counts.
     *
     * @param firstRow the first row that counts as the later one of a pair
     */
    static double[] compute(double[] values, int firstRow, int lagCount) {
        int length = IntMath.ceilingPowerOfTwo(Math.max(MIN_TRANSFORM_LENGTH, 4 * lagCount));
        DoubleFFT_1D fft = new DoubleFFT_1D(length);
        double[][] spectra = new double[3][length];
        for (int start = firstRow; start < values.length; start += length - lagCount) {
            double[][] earlier = transformBlock(fft, values, start - lagCount, 0, length);
            double[][] later = transformBlock(fft, values, start - lagCount, lagCount, length);
            addCrossSpectrum(spectra[0], later[0], earlier[0]);
            addCrossSpectrum(spectra[1], later[0], earlier[1]);
            addCrossSpectrum(spectra[1], later[1], earlier[0]);
            addCrossSpectrum(spectra[2], later[1], earlier[1]);
        }
        for (double[] spectrum : spectra) {
            fft.realInverse(spectrum, true);
        }
        return Doubles.concat(
                Arrays.copyOf(spectra[0], lagCount),
                Arrays.copyOf(spectra[1], lagCount),
                Arrays.stream(spectra[2], 0, lagCount).map(Math::rint).toArray());
    }

    /** Transforms the values from {@code start} on, and their indicator. The first {@code zeroCount} count as missing. */
    private static double[][] transformBlock(DoubleFFT_1D fft, double[] values, int start, int zeroCount, int length) {
        double[][] signals = new double[2][length];
        for (int i = Math.max(zeroCount, -start); i < Math.min(length, values.length - start); i++) {
            if (!Double.isNaN(values[start + i])) {
                signals[0][i] = values[start + i];
                signals[1][i] = 1;
            }
        }
        fft.realForward(signals[0]);
        fft.realForward(signals[1]);
        return signals;
    }

    /** The spectra hold the two real frequencies, and then pairs of a real and an imaginary part. */
    private static void addCrossSpectrum(double[] sum, double[] later, double[] earlier) {
        sum[0] += later[0] * earlier[0];
        sum[1] += later[1] * earlier[1];
        for (int i = 2; i < sum.length; i += 2) {
            sum[i] += later[i] * earlier[i] + later[i + 1] * earlier[i + 1];
            sum[i + 1] += later[i + 1] * earlier[i] - later[i] * earlier[i + 1];
        }
    }
}
