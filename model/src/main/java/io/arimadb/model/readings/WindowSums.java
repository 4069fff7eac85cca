package io.arimadb.model.readings;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import jdk.incubator.vector.DoubleVector;

/** The scans of a window's values. No vector operation crosses lanes, so the bits do not depend on the hardware's vector width. */
final class WindowSums {
    static final int DISTANCES_PER_SCAN = 4;

    private WindowSums() {}

    /** Writes the sums of the products at {@link #DISTANCES_PER_SCAN} distances from {@code firstDistance} to those indexes of {@code totals}. */
    static void sumDistances(double[] values, int count, int firstDistance, double[] totals) {
        int end = Math.max(0, count - firstDistance - DISTANCES_PER_SCAN + 1) / LANE_COUNT * LANE_COUNT;
        double[] laneSums = new double[DISTANCES_PER_SCAN * LANE_COUNT];
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            sumLanes(values, lane, end, firstDistance, laneSums);
        }
        for (int i = 0; i < DISTANCES_PER_SCAN; i++) {
            int distance = firstDistance + i;
            totals[distance] = sumRange(laneSums, i * LANE_COUNT, (i + 1) * LANE_COUNT)
                    + sumProducts(values, distance, end, count - distance);
        }
    }

    /** Returns the sum of {@code values[i] * values[i + distance]} for {@code i} from {@code start} up to {@code end}. */
    static double sumProducts(double[] values, int distance, int start, int end) {
        double sum = 0;
        for (int i = start; i < end; i++) {
            sum += values[i] * values[i + distance];
        }
        return sum;
    }

    /** Four independent sums hide the latency of an addition. */
    static double sumRange(double[] values, int start, int end) {
        double sum0 = 0;
        double sum1 = 0;
        double sum2 = 0;
        double sum3 = 0;
        int i = start;
        for (; i < end - 3; i += 4) {
            sum0 += values[i];
            sum1 += values[i + 1];
            sum2 += values[i + 2];
            sum3 += values[i + 3];
        }
        for (; i < end; i++) {
            sum0 += values[i];
        }
        return (sum0 + sum1) + (sum2 + sum3);
    }

    private static void sumLanes(double[] values, int lane, int end, int distance, double[] laneSums) {
        DoubleVector sum0 = DoubleVector.zero(SPECIES);
        DoubleVector sum1 = sum0;
        DoubleVector sum2 = sum0;
        DoubleVector sum3 = sum0;
        for (int i = lane; i < end; i += LANE_COUNT) {
            DoubleVector value = DoubleVector.fromArray(SPECIES, values, i);
            sum0 = value.fma(DoubleVector.fromArray(SPECIES, values, i + distance), sum0);
            sum1 = value.fma(DoubleVector.fromArray(SPECIES, values, i + distance + 1), sum1);
            sum2 = value.fma(DoubleVector.fromArray(SPECIES, values, i + distance + 2), sum2);
            sum3 = value.fma(DoubleVector.fromArray(SPECIES, values, i + distance + 3), sum3);
        }
        sum0.intoArray(laneSums, lane);
        sum1.intoArray(laneSums, lane + LANE_COUNT);
        sum2.intoArray(laneSums, lane + 2 * LANE_COUNT);
        sum3.intoArray(laneSums, lane + 3 * LANE_COUNT);
    }
}
