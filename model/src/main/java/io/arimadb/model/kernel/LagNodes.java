package io.arimadb.model.kernel;

import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Polynomial interpolation in the logarithm of a lag, at Chebyshev nodes that are rounded to rows. On that scale all real
 * exponentials have one shape, so the same nodes give any of them to about 1e-15.
 */
final class LagNodes {
    static final int MIN_LAG = 128;
    static final int MAX_LAG = 1 << 21;
    static final int COUNT = 104;

    private static final int[] LAGS = createLags();
    private static final double[] POSITIONS =
            Arrays.stream(LAGS).mapToDouble(LagNodes::toPosition).toArray();
    private static final double[] BARYCENTRIC_WEIGHTS =
            IntStream.range(0, COUNT).mapToDouble(LagNodes::computeWeight).toArray();

    /** One value for each node. A sum of the added rows, weighted by a smooth function of their lags, equals that of these. */
    static final class Moments {
        private final double[] values = new double[COUNT];
        private final double[] terms = new double[COUNT];

        /** {@code lag} is from {@link #MIN_LAG} to {@link #MAX_LAG}. */
        void addRow(int lag, double value) {
            int equalNode = Arrays.binarySearch(LAGS, lag);
            if (equalNode >= 0) {
                values[equalNode] += value;
                return;
            }
            double position = toPosition(lag);
            for (int node = 0; node < COUNT; node++) {
                terms[node] = BARYCENTRIC_WEIGHTS[node] / (position - POSITIONS[node]);
            }
            double termSum = 0;
            for (int node = 0; node < COUNT; node += 2) {
                termSum += terms[node] + terms[node + 1];
            }
            double scale = value / termSum;
            for (int node = 0; node < COUNT; node++) {
                values[node] += scale * terms[node];
            }
        }

        double[] getValues() {
            return values;
        }
    }

    private LagNodes() {}

    static int getLag(int node) {
        return LAGS[node];
    }

    private static int[] createLags() {
        int[] lags = new int[COUNT];
        for (int node = 0; node < COUNT; node++) {
            double fraction = (1 - StrictMath.cos(Math.PI * node / (COUNT - 1))) / 2;
            int lag = (int) Math.round(MIN_LAG * StrictMath.pow((double) MAX_LAG / MIN_LAG, fraction));
            lags[node] = node == 0 ? lag : Math.max(lag, lags[node - 1] + 1);
        }
        return lags;
    }

    /** The positions are centered on 0, which minimizes their rounding error. */
    private static double toPosition(int lag) {
        return StrictMath.log(lag / Math.sqrt((double) MIN_LAG * MAX_LAG));
    }

    private static double computeWeight(int node) {
        double product = 1;
        for (int other = 0; other < COUNT; other++) {
            product *= other == node ? 1 : POSITIONS[node] - POSITIONS[other];
        }
        return 1 / product;
    }
}
