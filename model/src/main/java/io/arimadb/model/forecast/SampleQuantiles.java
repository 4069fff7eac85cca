package io.arimadb.model.forecast;

import java.util.Arrays;

/**
 * Exact quantiles of a few thousand values that are not negative. A histogram finds the bucket of each required rank, and only those
 * buckets are sorted. Quickselect mispredicts a branch for every other comparison, and took a sixth of a short search.
 */
final class SampleQuantiles {
    /** A bucket has the values that agree in their exponent and in this many bits of their mantissa. */
    private static final int MANTISSA_BITS = 6;

    /** The buckets cover 8 powers of two below the largest value. The first also has all smaller values. */
    private static final int BUCKET_COUNT = 8 << MANTISSA_BITS;

    private SampleQuantiles() {}

    /** Returns the quantile at {@code index / scale} for each of {@code indexes}, interpolated between ranks; NaN if a value is. */
    static double[] computeQuantiles(double[] values, int scale, int[] indexes) {
        long[] positions = Arrays.stream(indexes)
                .mapToLong(index -> (long) index * (values.length - 1))
                .toArray();
        int[] ranks = new int[2 * indexes.length];
        Arrays.setAll(ranks, i -> Math.min(values.length - 1, (int) (positions[i / 2] / scale) + i % 2));
        double[] selected = selectRanks(values, ranks);
        double[] quantiles = new double[indexes.length];
        Arrays.setAll(quantiles, i -> {
            double lower = selected[2 * i];
            long remainder = positions[i] % scale;
            return remainder == 0 || lower == Double.POSITIVE_INFINITY
                    ? lower
                    : lower + (selected[2 * i + 1] - lower) * remainder / scale;
        });
        return quantiles;
    }

    private static double[] selectRanks(double[] values, int[] ranks) {
        double[] selected = new double[ranks.length];
        long maxBits = 0;
        for (double value : values) {
            maxBits = Math.max(maxBits, getMagnitudeBits(value));
        }
        if (Double.isNaN(Double.longBitsToDouble(maxBits))) {
            Arrays.fill(selected, Double.NaN);
            return selected;
        }
        int firstPrefix = getPrefix(maxBits) - (BUCKET_COUNT - 1);
        // Element b + 1 first counts the values of bucket b, and then is the rank at which that bucket ends.
        int[] startRanks = new int[BUCKET_COUNT + 1];
        for (double value : values) {
            startRanks[getBucket(value, firstPrefix) + 1]++;
        }
        for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
            startRanks[bucket + 1] += startRanks[bucket];
        }
        double[] ordered = new double[values.length];
        int[] nextRanks = startRanks.clone();
        for (double value : values) {
            ordered[nextRanks[getBucket(value, firstPrefix)]++] = value;
        }
        for (int i = 0; i < ranks.length; i++) {
            int bucket = getBucket(ordered[ranks[i]], firstPrefix);
            Arrays.sort(ordered, startRanks[bucket], startRanks[bucket + 1]);
            selected[i] = ordered[ranks[i]];
        }
        return selected;
    }

    private static int getBucket(double value, int firstPrefix) {
        return Math.max(0, getPrefix(getMagnitudeBits(value)) - firstPrefix);
    }

    private static long getMagnitudeBits(double value) {
        return Double.doubleToRawLongBits(value) & Long.MAX_VALUE;
    }

    private static int getPrefix(long bits) {
        return (int) (bits >>> (Double.PRECISION - 1 - MANTISSA_BITS));
    }
}
