package io.arimadb.model.draw;

import static io.arimadb.model.draw.WindowSums.DISTANCES_PER_SCAN;

import java.util.Arrays;
import org.hipparchus.util.MathArrays;

/**
 * The normal equations of an autoregression: sums over its equations, each of which has a row and that row's lagged values.
 *
 * @param sums of the values at each lag
 * @param products of the values at each pair of lags, as a lower triangle
 */
record LaggedSums(int equationCount, double[] sums, double[][] products) {
    /**
     * Pairs of lags at one distance share a scan of the values, and differ only in the terms at each range's ends.
     *
     * @param ranges the first row and the end row of each range of equations, ascending. No row is before the last lag
     * @param buffer at least as long as the last range's end, and overwritten
     */
    static LaggedSums compute(double[] values, int[] lags, int[] ranges, double[] buffer) {
        int maxLag = lags[lags.length - 1];
        int rangeCount = ranges.length / 2;
        int start = ranges[0];
        int end = ranges[ranges.length - 1];
        int equationCount = end - start;
        double[] targets = values;
        if (rangeCount > 1) {
            targets = buffer;
            System.arraycopy(values, start, targets, start, end - start);
            for (int i = 1; i < ranges.length - 1; i += 2) {
                Arrays.fill(targets, ranges[i], ranges[i + 1], 0);
                equationCount -= ranges[i + 1] - ranges[i];
            }
        }
        double[] heads = gatherPredecessors(values, ranges, 0, maxLag);
        double[] tails = gatherPredecessors(values, ranges, 1, maxLag);
        double[] sums = new double[lags.length];
        sums[0] = WindowSums.sumRange(targets, start, end);
        for (int i = 1; i < lags.length; i++) {
            int from = lags[i - 1] * rangeCount;
            int to = lags[i] * rangeCount;
            sums[i] = sums[i - 1] + (WindowSums.sumRange(heads, from, to) - WindowSums.sumRange(tails, from, to));
        }
        double[] totals = new double[maxLag + DISTANCES_PER_SCAN];
        boolean[] isScanned = new boolean[maxLag / DISTANCES_PER_SCAN + 1];
        // For each distance, the lesser lag of the pair that its total belongs to.
        int[] reachedLags = new int[maxLag + 1];
        double[][] products = new double[lags.length][];
        for (int i = 0; i < lags.length; i++) {
            products[i] = new double[i + 1];
            for (int j = 0; j <= i; j++) {
                int distance = lags[i] - lags[j];
                int scan = distance / DISTANCES_PER_SCAN;
                if (!isScanned[scan]) {
                    isScanned[scan] = true;
                    WindowSums.sumDistances(targets, values, start, end, scan * DISTANCES_PER_SCAN, totals);
                }
                int from = reachedLags[distance] * rangeCount;
                int to = lags[j] * rangeCount;
                totals[distance] += WindowSums.sumProducts(heads, distance * rangeCount, from, to)
                        - WindowSums.sumProducts(tails, distance * rangeCount, from, to);
                reachedLags[distance] = lags[j];
                products[i][j] = totals[distance];
            }
        }
        return new LaggedSums(equationCount, sums, products);
    }

    /** Returns the sums for regressors that are linear combinations of the lags, with one row of {@code basis} each. */
    LaggedSums combineLags(double[][] basis) {
        double[] combinedSums = new double[basis.length];
        double[][] combinedProducts = new double[basis.length][];
        for (int row = 0; row < basis.length; row++) {
            double[] lagProducts = new double[sums.length];
            for (int i = 0; i < sums.length; i++) {
                for (int j = 0; j < sums.length && basis[row][i] != 0; j++) {
                    lagProducts[j] += basis[row][i] * products[Math.max(i, j)][Math.min(i, j)];
                }
            }
            combinedSums[row] = MathArrays.linearCombination(basis[row], sums);
            combinedProducts[row] = new double[row + 1];
            for (int other = 0; other <= row; other++) {
                combinedProducts[row][other] = MathArrays.linearCombination(basis[other], lagProducts);
            }
        }
        return new LaggedSums(equationCount, combinedSums, combinedProducts);
    }

    /** Returns the value before each range's start ({@code side} 0) or end (1), then each one's predecessor, and so on. */
    private static double[] gatherPredecessors(double[] values, int[] ranges, int side, int count) {
        int rangeCount = ranges.length / 2;
        double[] predecessors = new double[count * rangeCount];
        for (int range = 0; range < rangeCount; range++) {
            int lastRow = ranges[2 * range + side] - 1;
            for (int i = 0; i < count; i++) {
                predecessors[i * rangeCount + range] = values[lastRow - i];
            }
        }
        return predecessors;
    }
}
