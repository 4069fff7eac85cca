package io.arimadb.model.summary;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.summary.BatchedFft.SPECIES;

import jdk.incubator.vector.DoubleVector;

/** Operations on finite sequences that are indexed by lag and are zero outside their array. */
public final class LagSequences {
    /** From this period on, a recursive filter runs on a whole period at a time. */
    private static final int MIN_BLOCK_PERIOD = 16;

    /** A smaller response is flushed to zero. It would otherwise stay subnormal, where arithmetic is far slower. */
    private static final double NEGLIGIBLE_RESPONSE = 1e-60;

    private LagSequences() {}

    /** Four partial sums hide the latency of the addition. */
    public static double dot(double[] left, int leftOffset, double[] right, int rightOffset, int count) {
        double sum0 = 0;
        double sum1 = 0;
        double sum2 = 0;
        double sum3 = 0;
        int i = 0;
        for (; i < count - 3; i += 4) {
            sum0 += left[leftOffset + i] * right[rightOffset + i];
            sum1 += left[leftOffset + i + 1] * right[rightOffset + i + 1];
            sum2 += left[leftOffset + i + 2] * right[rightOffset + i + 2];
            sum3 += left[leftOffset + i + 3] * right[rightOffset + i + 3];
        }
        for (; i < count; i++) {
            sum0 += left[leftOffset + i] * right[rightOffset + i];
        }
        return (sum0 + sum1) + (sum2 + sum3);
    }

    public static double sum(double[] values, int start, int end) {
        double sum = 0;
        for (int i = start; i < end; i++) {
            sum += values[i];
        }
        return sum;
    }

    /** As {@link #sum}, faster and with a smaller error, for a multiple of {@code LANE_COUNT} values. */
    static double sumInLanes(double[] values, int start, int end) {
        double[] laneSums = new double[LANE_COUNT];
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            sumLanes(values, start + lane, end, laneSums, lane);
        }
        return sum(laneSums, 0, LANE_COUNT);
    }

    /** Returns {@code sum left[k - shift] right[k]} for sequences of equal length. */
    public static double dotShifted(double[] left, int shift, double[] right) {
        return dot(left, Math.max(-shift, 0), right, Math.max(shift, 0), left.length - Math.abs(shift));
    }

    /**
     * Applies the recursive filter {@code 1 / (1 + theta[0] B^period + theta[1] B^(2 period) + ...)} to a sequence on the scale of
     * a unit impulse.
     */
    public static double[] filterRecursively(double[] sequence, double[] theta, int period) {
        double[] result = sequence.clone();
        if (period >= MIN_BLOCK_PERIOD) {
            for (int start = period; start < result.length; start += period) {
                for (int j = Math.min(theta.length, start / period); j > 0; j--) {
                    addScaled(
                            result,
                            start - j * period,
                            -theta[j - 1],
                            result,
                            start,
                            Math.min(period, result.length - start));
                }
            }
            return result;
        }
        int firstIndex = 0;
        while (firstIndex < result.length && Math.abs(result[firstIndex]) < NEGLIGIBLE_RESPONSE) {
            result[firstIndex++] = 0;
        }
        for (int k = firstIndex; k < result.length; k++) {
            double value = result[k];
            for (int j = theta.length; j > 0; j--) {
                if (j * period <= k) {
                    value -= theta[j - 1] * result[k - j * period];
                }
            }
            result[k] = Math.abs(value) < NEGLIGIBLE_RESPONSE ? 0 : value;
        }
        return result;
    }

    public static double[] reverse(double[] sequence) {
        double[] result = new double[sequence.length];
        for (int k = 0; k < result.length; k++) {
            result[k] = sequence[result.length - 1 - k];
        }
        return result;
    }

    /** Returns the even sequence, with lag 0 in the middle, whose non-negative lags are {@code oneSided}. */
    public static double[] mirror(double[] oneSided) {
        int center = oneSided.length - 1;
        double[] result = new double[2 * center + 1];
        for (int lag = 0; lag <= center; lag++) {
            result[center + lag] = oneSided[lag];
            result[center - lag] = oneSided[lag];
        }
        return result;
    }

    /** Adds {@code factor source[k - shift]} to each {@code target[k]}. */
    public static void addShifted(double[] source, int shift, double factor, double[] target) {
        addScaled(source, Math.max(-shift, 0), factor, target, Math.max(shift, 0), target.length - Math.abs(shift));
    }

    /** Applies the filter {@code polynomial(B)}, in time proportional to its non-zero terms. */
    public static double[] convolve(double[] sequence, double[] polynomial) {
        double[] result = new double[sequence.length];
        for (int lag = 0; lag < polynomial.length; lag++) {
            if (polynomial[lag] != 0) {
                addShifted(sequence, lag, polynomial[lag], result);
            }
        }
        return result;
    }

    private static void sumLanes(double[] values, int start, int end, double[] laneSums, int lane) {
        DoubleVector sum = DoubleVector.zero(SPECIES);
        for (int i = start; i < end; i += LANE_COUNT) {
            sum = sum.add(DoubleVector.fromArray(SPECIES, values, i));
        }
        sum.intoArray(laneSums, lane);
    }

    /** The JIT compiler does not vectorize this loop by itself, since the arrays may overlap. Here their ranges must not. */
    public static void addScaled(
            double[] source, int sourceIndex, double factor, double[] target, int targetIndex, int count) {
        int i = 0;
        for (; i <= count - SPECIES.length(); i += SPECIES.length()) {
            DoubleVector.fromArray(SPECIES, source, sourceIndex + i)
                    .mul(factor)
                    .add(DoubleVector.fromArray(SPECIES, target, targetIndex + i))
                    .intoArray(target, targetIndex + i);
        }
        for (; i < count; i++) {
            target[targetIndex + i] += factor * source[sourceIndex + i];
        }
    }
}
