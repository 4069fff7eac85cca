package io.arimadb.model.selection;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.math.IntMath;
import io.arimadb.model.summary.LagSequences;
import io.arimadb.model.summary.SeriesSummary;
import java.util.Arrays;
import java.util.List;
import org.hipparchus.util.MathArrays;
import org.jtransforms.fft.DoubleFFT_1D;
import org.visnow.jlargearrays.ConcurrencyUtils;

/**
 * The power spectrum of a series at the frequencies {@code pi j / (values.length - 1)}. Its mean is the series' mean square. The array is
 * never changed.
 */
record Spectrum(double[] values) {
    /** Resolves a filter whose roots have a modulus of up to 0.99. */
    private static final int MIN_LAG_COUNT = 256;

    /** The share of the rows at each end of a whole series that is tapered. */
    private static final double TAPERED_SHARE = 0.1;

    /** The share of a summary's first and last rows that is tapered. The products of as many of its last lags are then unknown. */
    private static final double TAPERED_EDGE_SHARE = 0.125;

    /** What two tapers take from a sum of squares, for each row of one. The mean square of a cosine taper is 3/8. */
    private static final double TAPER_LOSS = 1.25;

    /** By length. A transform of a power of 2 only reads its tables, so threads can share it. */
    private static final LoadingCache<Integer, DoubleFFT_1D> TRANSFORMS =
            Caffeine.newBuilder().softValues().executor(Runnable::run).build(length -> new DoubleFFT_1D(length));

    static {
        // The library would start its own threads for long transforms.
        ConcurrencyUtils.setNumberOfThreads(1);
    }

    /**
     * Returns the spectrum of the tapered series. Without the taper, the jumps at both ends would hide a spectrum's low parts.
     *
     * @param lagCount at most that of {@code summary}, unless it is whole
     * @param hasMean whether the model removes the mean
     */
    static Spectrum ofSummary(SeriesSummary summary, int lagCount, boolean hasMean) {
        double mean = summary.getMean();
        double rowCount = (double) summary.getRowCount();
        double[] head =
                Arrays.stream(summary.getHead()).map(value -> value - mean).toArray();
        int taperLength = (int) (head.length * (summary.isWhole() ? TAPERED_SHARE : TAPERED_EDGE_SHARE));
        double[] products;
        if (summary.isWhole()) {
            products = computeProducts(taperEnds(head));
        } else {
            products = MathArrays.scale(rowCount, summary.getAutocovariances(head.length - taperLength - 1));
            double[] tail = Arrays.stream(summary.getReversedTail())
                    .map(value -> value + summary.getCenter() - mean)
                    .toArray();
            for (double[] edge : List.of(head, tail)) {
                LagSequences.addShifted(computeProducts(taperStart(edge, taperLength)), 0, 1, products);
                LagSequences.addShifted(computeProducts(edge), 0, -1, products);
            }
        }
        double weight = rowCount - TAPER_LOSS * taperLength;
        for (int lag = 0; lag < products.length; lag++) {
            products[lag] = products[lag] / weight + (hasMean ? 0 : mean * mean * (1 - lag / rowCount));
        }
        return ofAutocovariances(products, summary.isWhole() ? lagCount : Math.min(lagCount, products.length - 1));
    }

    /**
     * Returns the spectrum of segments from their {@code autocovariances}, which end with the longest one unless they exceed {@code lagCount}.
     *
     * @param mean what the model leaves of their mean
     */
    static Spectrum ofSegments(double[] autocovariances, double mean, int lagCount) {
        double[] products = new double[autocovariances.length];
        Arrays.setAll(products, lag -> autocovariances[lag] + mean * mean * (1 - (double) lag / products.length));
        return ofAutocovariances(products, lagCount);
    }

    /** Returns a whole series or segment with tapered ends, in reverse. */
    static double[] taperEnds(double[] sequence) {
        int taperLength = (int) (sequence.length * TAPERED_SHARE);
        return taperStart(LagSequences.reverse(taperStart(sequence, taperLength)), taperLength);
    }

    /** Returns the sum of the squared weights that {@link #taperEnds} gives to {@code length} rows. */
    static double computeTaperedLength(int length) {
        return length - TAPER_LOSS * (int) (length * TAPERED_SHARE);
    }

    /** Returns the spectrum of the rows that are {@code period} apart, from at most {@code maxLagCount} of their lags. */
    Spectrum decimate(int period, int maxLagCount) {
        double[] autocovariances = computeAutocovariances(values.length - 1);
        double[] decimated = new double[Math.ceilDiv(autocovariances.length, period)];
        Arrays.setAll(decimated, lag -> autocovariances[lag * period]);
        return ofAutocovariances(decimated, maxLagCount);
    }

    /** Returns the spectrum of the residuals of {@code fit} in the backshift operator to the power {@code period}. */
    Spectrum applyFilter(ArmaFit fit, int period) {
        double[] gains = fit.computeGains(FrequencyGrid.forLength(values.length));
        int circleLength = 2 * (values.length - 1);
        double[] filtered = new double[values.length];
        Arrays.setAll(filtered, j -> {
            int index = j * period % circleLength;
            return values[j] * gains[Math.min(index, circleLength - index)];
        });
        return new Spectrum(filtered);
    }

    double[] computeAutocovariances(int lagCount) {
        double[] sums = lagCount == 1
                ? new double[] {2 * LagSequences.sum(values, 0, values.length) - values[0] - values[values.length - 1]}
                : transformEvenSequence(values);
        return MathArrays.scale(0.5 / (values.length - 1), Arrays.copyOf(sums, lagCount));
    }

    /**
     * Longer {@code autocovariances} get a flat-top lag window, which keeps the sum of squares of every filter whose response decays in
     * the flat half. Its leakage can be negative, and is clipped so that it rewards no other filter.
     */
    private static Spectrum ofAutocovariances(double[] autocovariances, int maxLagCount) {
        int lagCount = Math.min(autocovariances.length, maxLagCount);
        double[] windowed = Arrays.copyOf(autocovariances, lagCount);
        if (autocovariances.length > maxLagCount) {
            windowed = LagSequences.reverse(taperStart(LagSequences.reverse(windowed), lagCount / 2));
        }
        double[] values = transformEvenSequence(
                Arrays.copyOf(windowed, IntMath.ceilingPowerOfTwo(Math.max(MIN_LAG_COUNT, lagCount)) + 1));
        return new Spectrum(
                Arrays.stream(values).map(value -> Math.max(value, 0)).toArray());
    }

    private static double[] taperStart(double[] sequence, int length) {
        double[] tapered = sequence.clone();
        for (int i = 0; i < length; i++) {
            tapered[i] *= (1 - StrictMath.cos(Math.PI * (i + 0.5) / length)) / 2;
        }
        return tapered;
    }

    /** Returns the lagged products of all lags. */
    static double[] computeProducts(double[] sequence) {
        int halfLength = IntMath.ceilingPowerOfTwo(Math.max(2, sequence.length));
        double[] transform = Arrays.copyOf(sequence, 2 * halfLength);
        TRANSFORMS.get(transform.length).realForward(transform);
        double[] power = new double[halfLength + 1];
        power[0] = transform[0] * transform[0];
        power[halfLength] = transform[1] * transform[1];
        for (int j = 1; j < halfLength; j++) {
            power[j] = transform[2 * j] * transform[2 * j] + transform[2 * j + 1] * transform[2 * j + 1];
        }
        return new Spectrum(power).computeAutocovariances(sequence.length);
    }

    /** Returns the first half of the Fourier transform of an even sequence, given its first half. Both include the middle. */
    private static double[] transformEvenSequence(double[] half) {
        int middle = half.length - 1;
        double[] sequence = new double[2 * middle];
        Arrays.setAll(sequence, i -> half[Math.min(i, sequence.length - i)]);
        TRANSFORMS.get(sequence.length).realForward(sequence);
        double[] result = new double[half.length];
        Arrays.setAll(result, j -> sequence[j == middle ? 1 : 2 * j]);
        return result;
    }
}
