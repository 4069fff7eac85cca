package io.arimadb.model.likelihood;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import io.arimadb.model.series.ChunkValues;
import java.util.Arrays;
import jdk.incubator.vector.DoubleVector;
import jdk.incubator.vector.VectorSpecies;

/** Loops over array ranges. Their summation orders, and so their bits, do not depend on the vector width. Not thread-safe. */
public final class VectorLoops {
    private static final VectorSpecies<Double> SPECIES = ChunkValues.SPECIES;
    private static final int WIDTH = SPECIES.length();

    /** Four of the widest vectors. A shorter range is processed an element at a time. */
    private static final int STRIP_LENGTH = 4 * LANE_COUNT;

    private static final int DOT_GROUP_SIZE = 4;

    private final double[] laneSums = new double[DOT_GROUP_SIZE * LANE_COUNT];

    /**
     * Adds {@code factor} times {@code count} elements of {@code source} to {@code target}, in ascending order. The ranges must be disjoint, or the
     * target must follow the source by at least {@link ChunkValues#LANE_COUNT}.
     */
    public static void addMultiple(
            double[] target, int targetIndex, double factor, double[] source, int sourceIndex, int count) {
        DoubleVector factors = DoubleVector.broadcast(SPECIES, factor);
        int i = 0;
        for (int end = SPECIES.loopBound(count); i < end; i += WIDTH) {
            DoubleVector.fromArray(SPECIES, source, sourceIndex + i)
                    .fma(factors, DoubleVector.fromArray(SPECIES, target, targetIndex + i))
                    .intoArray(target, targetIndex + i);
        }
        for (; i < count; i++) {
            target[targetIndex + i] = Math.fma(source[sourceIndex + i], factor, target[targetIndex + i]);
        }
    }

    /** Adds {@code factor * values[i + lead]} to {@code values[i]}, from {@code i = count - 1} down to 0. {@code lead} is at least {@link ChunkValues#LANE_COUNT}. */
    public static void addLaterMultiple(double[] values, double factor, int lead, int count) {
        DoubleVector factors = DoubleVector.broadcast(SPECIES, factor);
        int i = count - WIDTH;
        for (; i >= 0; i -= WIDTH) {
            DoubleVector.fromArray(SPECIES, values, i + lead)
                    .fma(factors, DoubleVector.fromArray(SPECIES, values, i))
                    .intoArray(values, i);
        }
        for (i += WIDTH - 1; i >= 0; i--) {
            values[i] = Math.fma(values[i + lead], factor, values[i]);
        }
    }

    /** Sets each {@code target[k]} to the sum of {@code weights[lag] * source[sourceIndex + k - lag]} over {@code lags}, in their order. */
    public static void sumLaggedMultiples(
            Range target, double[] weights, int[] lags, double[] source, int sourceIndex) {
        int k = 0;
        for (; k + 4 * WIDTH <= target.length(); k += 4 * WIDTH) {
            sumLaggedTile(target.array(), target.first() + k, weights, lags, source, sourceIndex + k);
        }
        Arrays.fill(target.array(), target.first() + k, target.first() + target.length(), 0);
        for (int lag : lags) {
            addMultiple(
                    target.array(),
                    target.first() + k,
                    weights[lag],
                    source,
                    sourceIndex + k - lag,
                    target.length() - k);
        }
    }

    /** Adds {@code weights[u] * source[sourceIndex + k + u]} to {@code target[k]}, for every {@code k} and {@code u}. */
    public void addCorrelation(Range target, Range weights, double[] source, int sourceIndex) {
        if (target.length() >= STRIP_LENGTH) {
            addCorrelationTiles(target, weights, source, sourceIndex);
            return;
        }
        for (int k = 0; k < target.length(); k++) {
            target.array()[target.first() + k] +=
                    computeDot(weights.array(), weights.first(), source, sourceIndex + k, weights.length());
        }
    }

    /** Adds {@code left[k] * right[u]} to {@code target[targetIndex + k + u]}, for every {@code k} and {@code u}. */
    public static void addConvolution(double[] target, int targetIndex, Range left, Range right) {
        Range shorter = left.length() < right.length() ? left : right;
        Range longer = left.length() < right.length() ? right : left;
        int count = shorter.length();
        if (count < STRIP_LENGTH) {
            for (int k = 0; k < count; k++) {
                addMultiple(target, targetIndex + k, shorter.get(k), longer.array(), longer.first(), longer.length());
            }
            return;
        }
        double[] padded = new double[longer.length() + 4 * STRIP_LENGTH];
        System.arraycopy(longer.array(), longer.first(), padded, 2 * STRIP_LENGTH, longer.length());
        Range reversed = shorter.copyReversed();
        int productLength = count + longer.length() - 1;
        for (int first = 0, end; first < productLength; first = end) {
            end = first + 2 * STRIP_LENGTH > productLength ? productLength : first + STRIP_LENGTH;
            // The other terms meet only padding.
            int firstTerm = Math.max(0, count - end);
            addCorrelationTiles(
                    new Range(target, targetIndex + first, end - first),
                    reversed.slice(firstTerm, Math.min(count, productLength - first)),
                    padded,
                    2 * STRIP_LENGTH + first + firstTerm - count + 1);
        }
    }

    public double computeDot(double[] left, int leftIndex, double[] right, int rightIndex, int count) {
        int end = count - count % LANE_COUNT;
        for (int lane = 0; lane < LANE_COUNT; lane += WIDTH) {
            DoubleVector sum = DoubleVector.zero(SPECIES);
            for (int i = lane; i < end; i += LANE_COUNT) {
                sum = DoubleVector.fromArray(SPECIES, left, leftIndex + i)
                        .fma(DoubleVector.fromArray(SPECIES, right, rightIndex + i), sum);
            }
            sum.intoArray(laneSums, lane);
        }
        return finishDot(0, left, leftIndex, right, rightIndex, count);
    }

    /** Returns the {@link #computeDot} of {@code left} with each of {@code rights}. Several sums at a time hide each other's latency. */
    public double[] computeDots(double[] left, int leftIndex, double[][] rights, int[] rightIndexes, int count) {
        double[] dots = new double[rights.length];
        for (int first = 0; first < rights.length; first += DOT_GROUP_SIZE) {
            for (int lane = 0; lane < LANE_COUNT; lane += WIDTH) {
                sumDotGroup(left, leftIndex, rights, rightIndexes, first, lane, count - count % LANE_COUNT);
            }
            for (int i = first; i < Math.min(rights.length, first + DOT_GROUP_SIZE); i++) {
                dots[i] = finishDot((i - first) * LANE_COUNT, left, leftIndex, rights[i], rightIndexes[i], count);
            }
        }
        return dots;
    }

    /** An incomplete group repeats its last array. */
    private void sumDotGroup(
            double[] left, int leftIndex, double[][] rights, int[] rightIndexes, int first, int lane, int end) {
        int second = Math.min(rights.length - 1, first + 1);
        int third = Math.min(rights.length - 1, first + 2);
        int fourth = Math.min(rights.length - 1, first + 3);
        double[] right0 = rights[first];
        double[] right1 = rights[second];
        double[] right2 = rights[third];
        double[] right3 = rights[fourth];
        int index0 = rightIndexes[first];
        int index1 = rightIndexes[second];
        int index2 = rightIndexes[third];
        int index3 = rightIndexes[fourth];
        DoubleVector sum0 = DoubleVector.zero(SPECIES);
        DoubleVector sum1 = sum0;
        DoubleVector sum2 = sum0;
        DoubleVector sum3 = sum0;
        for (int i = lane; i < end; i += LANE_COUNT) {
            DoubleVector factor = DoubleVector.fromArray(SPECIES, left, leftIndex + i);
            sum0 = factor.fma(DoubleVector.fromArray(SPECIES, right0, index0 + i), sum0);
            sum1 = factor.fma(DoubleVector.fromArray(SPECIES, right1, index1 + i), sum1);
            sum2 = factor.fma(DoubleVector.fromArray(SPECIES, right2, index2 + i), sum2);
            sum3 = factor.fma(DoubleVector.fromArray(SPECIES, right3, index3 + i), sum3);
        }
        sum0.intoArray(laneSums, lane);
        sum1.intoArray(laneSums, LANE_COUNT + lane);
        sum2.intoArray(laneSums, 2 * LANE_COUNT + lane);
        sum3.intoArray(laneSums, 3 * LANE_COUNT + lane);
    }

    /** Adds up the lanes' sums from {@code first} on, and the products that did not fill the lanes. */
    private double finishDot(int first, double[] left, int leftIndex, double[] right, int rightIndex, int count) {
        double total = ((laneSums[first] + laneSums[first + 1]) + (laneSums[first + 2] + laneSums[first + 3]))
                + ((laneSums[first + 4] + laneSums[first + 5]) + (laneSums[first + 6] + laneSums[first + 7]));
        for (int i = count - count % LANE_COUNT; i < count; i++) {
            total = Math.fma(left[leftIndex + i], right[rightIndex + i], total);
        }
        return total;
    }

    private static void sumLaggedTile(
            double[] target, int targetIndex, double[] weights, int[] lags, double[] source, int sourceIndex) {
        DoubleVector sum0 = DoubleVector.zero(SPECIES);
        DoubleVector sum1 = sum0;
        DoubleVector sum2 = sum0;
        DoubleVector sum3 = sum0;
        for (int lag : lags) {
            DoubleVector weight = DoubleVector.broadcast(SPECIES, weights[lag]);
            int index = sourceIndex - lag;
            sum0 = DoubleVector.fromArray(SPECIES, source, index).fma(weight, sum0);
            sum1 = DoubleVector.fromArray(SPECIES, source, index + WIDTH).fma(weight, sum1);
            sum2 = DoubleVector.fromArray(SPECIES, source, index + 2 * WIDTH).fma(weight, sum2);
            sum3 = DoubleVector.fromArray(SPECIES, source, index + 3 * WIDTH).fma(weight, sum3);
        }
        sum0.intoArray(target, targetIndex);
        sum1.intoArray(target, targetIndex + WIDTH);
        sum2.intoArray(target, targetIndex + 2 * WIDTH);
        sum3.intoArray(target, targetIndex + 3 * WIDTH);
    }

    private static void addCorrelationTiles(Range target, Range weights, double[] source, int sourceIndex) {
        int k = 0;
        for (; k + 4 * WIDTH <= target.length(); k += 4 * WIDTH) {
            addCorrelationTile(target.array(), target.first() + k, weights, source, sourceIndex + k);
        }
        if (k < target.length()) {
            // The last tile overlaps finished sums, which are restored.
            int first = target.length() - 4 * WIDTH;
            double[] finished = target.slice(first, k).toArray();
            addCorrelationTile(target.array(), target.first() + first, weights, source, sourceIndex + first);
            System.arraycopy(finished, 0, target.array(), target.first() + first, finished.length);
        }
    }

    private static void addCorrelationTile(
            double[] target, int targetIndex, Range weightRange, double[] source, int sourceIndex) {
        double[] weights = weightRange.array();
        int weightIndex = weightRange.first();
        int weightCount = weightRange.length();
        DoubleVector sum0 = DoubleVector.fromArray(SPECIES, target, targetIndex);
        DoubleVector sum1 = DoubleVector.fromArray(SPECIES, target, targetIndex + WIDTH);
        DoubleVector sum2 = DoubleVector.fromArray(SPECIES, target, targetIndex + 2 * WIDTH);
        DoubleVector sum3 = DoubleVector.fromArray(SPECIES, target, targetIndex + 3 * WIDTH);
        for (int u = 0; u < weightCount; u++) {
            DoubleVector weight = DoubleVector.broadcast(SPECIES, weights[weightIndex + u]);
            sum0 = DoubleVector.fromArray(SPECIES, source, sourceIndex + u).fma(weight, sum0);
            sum1 = DoubleVector.fromArray(SPECIES, source, sourceIndex + u + WIDTH)
                    .fma(weight, sum1);
            sum2 = DoubleVector.fromArray(SPECIES, source, sourceIndex + u + 2 * WIDTH)
                    .fma(weight, sum2);
            sum3 = DoubleVector.fromArray(SPECIES, source, sourceIndex + u + 3 * WIDTH)
                    .fma(weight, sum3);
        }
        sum0.intoArray(target, targetIndex);
        sum1.intoArray(target, targetIndex + WIDTH);
        sum2.intoArray(target, targetIndex + 2 * WIDTH);
        sum3.intoArray(target, targetIndex + 3 * WIDTH);
    }
}
