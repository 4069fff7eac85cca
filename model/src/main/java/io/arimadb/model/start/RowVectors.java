package io.arimadb.model.start;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import com.google.common.primitives.ImmutableIntArray;
import jdk.incubator.vector.DoubleVector;

/**
 * Vector loops over consecutive rows, from index {@code first} up to {@code end}, which differ by a multiple of {@code LANE_COUNT}. No
 * result depends on the hardware's vector width.
 */
final class RowVectors {
    /** The products that {@link #addProducts} computes at once. */
    static final int PRODUCT_COUNT = 4;

    private RowVectors() {}

    /** The non-zero terms of a polynomial in the backshift operator. */
    record Terms(int[] lags, double[] weights) {
        /** Returns the terms of {@code polynomial} from {@code firstLag} on, times {@code factor}, with their lags times {@code direction}. */
        static Terms of(double[] polynomial, int firstLag, double factor, int direction) {
            int[] lags = listLags(polynomial, firstLag);
            double[] weights = new double[lags.length];
            for (int i = 0; i < lags.length; i++) {
                weights[i] = factor * polynomial[lags[i]];
                lags[i] *= direction;
            }
            return new Terms(lags, weights);
        }
    }

    /** Returns the lags from {@code firstLag} on at which {@code polynomial} is not zero. */
    static int[] listLags(double[] polynomial, int firstLag) {
        ImmutableIntArray.Builder lags = ImmutableIntArray.builder();
        for (int lag = firstLag; lag < polynomial.length; lag++) {
            if (polynomial[lag] != 0) {
                lags.add(lag);
            }
        }
        return lags.build().toArray();
    }

    /**
     * Adds {@code terms} of its own results to {@code signal}. The lags are at least {@code LANE_COUNT}; if they are negative, the filter
     * runs backwards.
     */
    static void feedBack(Terms terms, double[] signal, int first, int end) {
        int[] lags = terms.lags;
        if (lags.length == 0) {
            return;
        }
        // Within a stretch, only the first term reads rows of the same stretch, so it is added last.
        int length = lags.length == 1 ? end - first : Math.abs(lags[1]) / LANE_COUNT * LANE_COUNT;
        for (int done = 0; done < end - first; done += length) {
            int start = lags[0] > 0 ? first + done : Math.max(first, end - done - length);
            int stop = lags[0] > 0 ? Math.min(end, start + length) : end - done;
            for (int term = 1; term < lags.length; term++) {
                addScaled(signal, lags[term], terms.weights[term], signal, start, stop);
            }
            if (lags[0] > 0) {
                addScaled(signal, lags[0], terms.weights[0], signal, start, stop);
            } else {
                addScaledBackwards(signal, lags[0], terms.weights[0], start, stop);
            }
        }
    }

    /**
     * Adds the products of {@code left} with {@link #PRODUCT_COUNT} of {@code rights}, from {@code firstRight} on, to their {@code
     * LANE_COUNT} elements of {@code laneSums}.
     */
    static void addProducts(
            double[] left,
            int leftLag,
            double[][] rights,
            int[] rightLags,
            int firstRight,
            double[] laneSums,
            int first,
            int end) {
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            addLaneProducts(left, leftLag, rights, rightLags, firstRight, laneSums, lane, first + lane, end);
        }
    }

    private static void addLaneProducts(
            double[] left,
            int leftLag,
            double[][] rights,
            int[] rightLags,
            int firstRight,
            double[] laneSums,
            int lane,
            int first,
            int end) {
        double[] right0 = rights[firstRight];
        double[] right1 = rights[firstRight + 1];
        double[] right2 = rights[firstRight + 2];
        double[] right3 = rights[firstRight + 3];
        int lag0 = rightLags[firstRight];
        int lag1 = rightLags[firstRight + 1];
        int lag2 = rightLags[firstRight + 2];
        int lag3 = rightLags[firstRight + 3];
        DoubleVector sum0 = DoubleVector.zero(SPECIES);
        DoubleVector sum1 = sum0;
        DoubleVector sum2 = sum0;
        DoubleVector sum3 = sum0;
        for (int row = first; row < end; row += LANE_COUNT) {
            DoubleVector value = DoubleVector.fromArray(SPECIES, left, row - leftLag);
            sum0 = DoubleVector.fromArray(SPECIES, right0, row - lag0).fma(value, sum0);
            sum1 = DoubleVector.fromArray(SPECIES, right1, row - lag1).fma(value, sum1);
            sum2 = DoubleVector.fromArray(SPECIES, right2, row - lag2).fma(value, sum2);
            sum3 = DoubleVector.fromArray(SPECIES, right3, row - lag3).fma(value, sum3);
        }
        int index = firstRight * LANE_COUNT + lane;
        DoubleVector.fromArray(SPECIES, laneSums, index).add(sum0).intoArray(laneSums, index);
        index += LANE_COUNT;
        DoubleVector.fromArray(SPECIES, laneSums, index).add(sum1).intoArray(laneSums, index);
        index += LANE_COUNT;
        DoubleVector.fromArray(SPECIES, laneSums, index).add(sum2).intoArray(laneSums, index);
        index += LANE_COUNT;
        DoubleVector.fromArray(SPECIES, laneSums, index).add(sum3).intoArray(laneSums, index);
    }

    private static void addScaledBackwards(double[] signal, int lag, double factor, int first, int end) {
        DoubleVector factors = DoubleVector.broadcast(SPECIES, factor);
        for (int row = end - SPECIES.length(); row >= first; row -= SPECIES.length()) {
            DoubleVector.fromArray(SPECIES, signal, row - lag)
                    .fma(factors, DoubleVector.fromArray(SPECIES, signal, row))
                    .intoArray(signal, row);
        }
    }

    private static void addScaled(double[] source, int lag, double factor, double[] target, int first, int end) {
        DoubleVector factors = DoubleVector.broadcast(SPECIES, factor);
        for (int row = first; row < end; row += SPECIES.length()) {
            DoubleVector.fromArray(SPECIES, source, row - lag)
                    .fma(factors, DoubleVector.fromArray(SPECIES, target, row))
                    .intoArray(target, row);
        }
    }
}
