package io.arimadb.model.grid;

import static io.arimadb.model.grid.KeySample.countEqual;
import static io.arimadb.model.grid.KeySample.findMode;

import java.util.Arrays;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * The distribution of the times' offsets from a schedule: normal for the <em>inliers</em>, and uniform over the interval for the others.
 *
 * @param center the median offset, or one that over a quarter of the times have
 * @param radius the largest distance of an inlier from {@code center}
 * @param cost the negative log-likelihood of the offsets. Adding a constant to them does not change it
 */
record Jitter(long center, long radius, double cost) {
    private static final int MIN_INLIER_COUNT = 3;

    /** Returns the distance below which times count as equal, which bounds the likelihood of exact times. */
    static long getResolution(long typicalSpacing) {
        return Math.max(1, typicalSpacing >> 17);
    }

    /** Chooses the inliers with the maximum likelihood. They are over a quarter of the {@code offsets}, which are not empty. */
    static Jitter estimate(long[] offsets, long interval, long resolution) {
        int count = offsets.length;
        long mode = findMode(Arrays.stream(offsets));
        long center = 4 * countEqual(offsets, mode) > Math.max(count, 4)
                ? mode
                : Arrays.stream(offsets).sorted().toArray()[count / 2];
        long[] deviations = Arrays.stream(offsets)
                .mapToObj(offset -> offset - center)
                .sorted(Comparator.comparingLong(Math::abs))
                .mapToLong(Long::longValue)
                .toArray();
        double minWidth = (double) resolution;
        double outlierCost = StrictMath.log((double) interval);
        Jitter best = new Jitter(center, 0, count * outlierCost);
        double sum = 0;
        double sumOfSquares = 0;
        for (int inlierCount = 1; inlierCount <= count; inlierCount++) {
            long deviation = deviations[inlierCount - 1];
            sum += (double) deviation;
            sumOfSquares += (double) deviation * (double) deviation;
            if (4 * inlierCount <= count
                    || inlierCount < Math.min(count, MIN_INLIER_COUNT)
                    || (inlierCount < count && deviations[inlierCount] == deviation)) {
                continue;
            }
            double variance = Math.max(0, sumOfSquares - sum * sum / inlierCount) / inlierCount;
            double cost = inlierCount * StrictMath.log(minWidth * minWidth + 2 * Math.PI * Math.E * variance) / 2
                    + (count - inlierCount) * outlierCost
                    + computeClassCost(inlierCount, count)
                    + computeClassCost(count - inlierCount, count);
            if (cost < best.cost) {
                best = new Jitter(center, Math.abs(deviation), cost);
            }
        }
        return best;
    }

    /** Returns the remainders of {@code keys} modulo {@code period}, each within half a period of the densest half of them. */
    static long[] unwrapRemainders(long[] keys, long period) {
        long[] sorted = Arrays.stream(keys)
                .map(key -> Math.floorMod(key, period))
                .sorted()
                .toArray();
        int count = sorted.length;
        int start = IntStream.range(0, count)
                .boxed()
                .min(Comparator.comparingLong(i -> Math.floorMod(sorted[(i + count / 2) % count] - sorted[i], period)))
                .orElseThrow();
        long middle = sorted[(start + count / 4) % count];
        return Arrays.stream(keys)
                .map(key -> middle + getOffset(key, middle, period))
                .toArray();
    }

    /** Returns the signed distance of {@code key} from the nearest multiple of {@code step} plus {@code phase}. */
    static long getOffset(long key, long phase, long step) {
        long offset = Math.floorMod(Math.floorMod(key, step) - phase, step);
        return offset > step / 2 ? offset - step : offset;
    }

    private static double computeClassCost(int memberCount, int count) {
        return memberCount == 0 ? 0 : memberCount * StrictMath.log((double) count / memberCount);
    }
}
