package io.arimadb.model.draw;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import jdk.incubator.vector.DoubleVector;

/** The scans of a window's values. No vector operation crosses lanes, so the bits do not depend on the hardware's vector width. */
final class WindowSums {
    static final int DISTANCES_PER_SCAN = 4;

    private WindowSums() {}

    /**
     * For {@link #DISTANCES_PER_SCAN} distances from {@code firstDistance}, writes to that index of {@code totals} the sum of {@code
     * targets[row] * values[row - distance]} over the rows from {@code start} up to {@code end} that have such a value.
     */
    static void sumDistances(
            double[] targets, double[] values, int start, int end, int firstDistance, double[] totals) {
        int vectorStart = Math.clamp(firstDistance + DISTANCES_PER_SCAN - 1, start, end);
        int vectorEnd = end - (end - vectorStart) % LANE_COUNT;
        double[] laneSums = new double[DISTANCES_PER_SCAN * LANE_COUNT];
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            sumLanes(targets, values, vectorStart + lane, vectorEnd, firstDistance, laneSums, lane);
        }
        for (int i = 0; i < DISTANCES_PER_SCAN; i++) {
            int distance = firstDistance + i;
            double sum = sumRange(laneSums, i * LANE_COUNT, (i + 1) * LANE_COUNT);
            for (int row = Math.max(start, distance); row < vectorStart; row++) {
                sum += targets[row] * values[row - distance];
            }
            for (int row = vectorEnd; row < end; row++) {
                sum += targets[row] * values[row - distance];
            }
            totals[distance] = sum;
        }
    }

    /** Returns the sum of {@code values[i] * values[i + distance]} for {@code i} from {@code start} up to {@code end}. */
    static double sumProducts(double[] values, int distance, int start, int end) {
        double evenSum = 0;
        double oddSum = 0;
        int i = start;
        for (; i < end - 1; i += 2) {
            evenSum += values[i] * values[i + distance];
            oddSum += values[i + 1] * values[i + 1 + distance];
        }
        return evenSum + oddSum + (i < end ? values[i] * values[i + distance] : 0);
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

    private static void sumLanes(
            double[] targets, double[] values, int start, int end, int distance, double[] laneSums, int lane) {
        DoubleVector sum0 = DoubleVector.zero(SPECIES);
        DoubleVector sum1 = sum0;
        DoubleVector sum2 = sum0;
        DoubleVector sum3 = sum0;
        for (int i = start; i < end; i += LANE_COUNT) {
            DoubleVector value = DoubleVector.fromArray(SPECIES, targets, i);
            sum0 = value.fma(DoubleVector.fromArray(SPECIES, values, i - distance), sum0);
            sum1 = value.fma(DoubleVector.fromArray(SPECIES, values, i - distance - 1), sum1);
            sum2 = value.fma(DoubleVector.fromArray(SPECIES, values, i - distance - 2), sum2);
            sum3 = value.fma(DoubleVector.fromArray(SPECIES, values, i - distance - 3), sum3);
        }
        sum0.intoArray(laneSums, lane);
        sum1.intoArray(laneSums, lane + LANE_COUNT);
        sum2.intoArray(laneSums, lane + 2 * LANE_COUNT);
        sum3.intoArray(laneSums, lane + 3 * LANE_COUNT);
    }
}
