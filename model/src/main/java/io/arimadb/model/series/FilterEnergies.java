package io.arimadb.model.series;

import com.google.common.primitives.Doubles;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * The response of the filters {@code 1 / (1 - r B)} to a range of a series {@code z}, for real roots {@code r} up to 1.
 * Lagged products cannot reach such roots. The nodes are equally spaced in {@code ln((1 - r) / (1 + r))}.
 *
 * @param halfEnergies {@code c[0] / 2 + sum over k > 0 of c[k] r^k}, with {@code c} the lagged products in the range
 * @param heads {@code sum z[t] r^t}, with {@code t} counted from the first row
 * @param tails the same, with {@code t} counted backwards from the last row
 */
public record FilterEnergies(double[] halfEnergies, double[] heads, double[] tails) {
    public static final int ROOT_COUNT = 216;

    /** The length of the result of {@link #encodeRange}. */
    public static final int RANGE_LENGTH = 4 * ROOT_COUNT;

    public static final double FIRST_LOGARITHM = -1.75;
    public static final double LOGARITHM_STEP = 0.125;

    private static final double[] DISTANCES = IntStream.range(0, ROOT_COUNT)
            .mapToDouble(node -> 2 / (1 + StrictMath.exp(LOGARITHM_STEP * node - FIRST_LOGARITHM)))
            .toArray();

    public static FilterEnergies createEmpty() {
        return new FilterEnergies(new double[ROOT_COUNT], new double[ROOT_COUNT], new double[ROOT_COUNT]);
    }

    /** Reads the {@link #encodeRange} with which {@code sums} ends. */
    public static FilterEnergies decodeRange(double[] sums) {
        return new FilterEnergies(readPart(sums, 0), readPart(sums, 1), readPart(sums, 2));
    }

    /** Runs every filter on {@code values}. The half energy follows from the output's energy, whose terms do not cancel. */
    public static FilterEnergies filterRows(double[] values) {
        FilterEnergies result = createEmpty();
        for (int row = 0; row < values.length; row++) {
            result.filterRow(values[row], values[values.length - 1 - row]);
        }
        for (int node = 0; node < ROOT_COUNT; node++) {
            double distance = DISTANCES[node];
            double nextOutput = result.tails[node] - distance * result.tails[node];
            result.halfEnergies[node] =
                    (distance * (2 - distance) * result.halfEnergies[node] + nextOutput * nextOutput) / 2;
        }
        return result;
    }

    /** Returns {@code 1 - r}, which falls with {@code node}. */
    public static double getDistance(int node) {
        return DISTANCES[node];
    }

    /** Returns {@code r^exponent} for each node. */
    public static double[] computePowers(long exponent) {
        return Arrays.stream(DISTANCES)
                .map(distance -> StrictMath.exp(exponent * StrictMath.log1p(-distance)))
                .toArray();
    }

    /** Returns these energies and {@code powers}, the {@link #computePowers} of their row count, as one array. */
    public double[] encodeRange(double[] powers) {
        return Doubles.concat(halfEnergies, heads, tails, powers);
    }

    /** Combines the sums of two adjacent ranges. Each ends with an {@link #encodeRange}, and the elements before that add up. */
    public static double[] combineSums(double[] earlier, double[] later) {
        int offset = earlier.length - RANGE_LENGTH;
        double[] sums = new double[offset];
        Arrays.setAll(sums, i -> earlier[i] + later[i]);
        FilterEnergies total = decodeRange(earlier);
        double[] powers = readPart(earlier, 3);
        total.append(decodeRange(later), powers, readPart(later, 3));
        return Doubles.concat(sums, total.encodeRange(powers));
    }

    /**
     * Extends this range by {@code next}.
     *
     * @param powers {@link #computePowers} of this range's row count, which is updated too
     * @param nextPowers the same for {@code next}
     */
    public void append(FilterEnergies next, double[] powers, double[] nextPowers) {
        for (int node = 0; node < ROOT_COUNT; node++) {
            double crossTerm = tails[node] * next.heads[node];
            halfEnergies[node] += next.halfEnergies[node] + (crossTerm - DISTANCES[node] * crossTerm);
            heads[node] += powers[node] * next.heads[node];
            tails[node] = next.tails[node] + nextPowers[node] * tails[node];
            powers[node] *= nextPowers[node];
        }
    }

    /** The heads take the rows in reverse order. */
    private void filterRow(double value, double mirroredValue) {
        for (int node = 0; node < ROOT_COUNT; node++) {
            heads[node] += mirroredValue - DISTANCES[node] * heads[node];
            tails[node] += value - DISTANCES[node] * tails[node];
            halfEnergies[node] += tails[node] * tails[node];
        }
    }

    private static double[] readPart(double[] sums, int partIndex) {
        int start = sums.length - RANGE_LENGTH + partIndex * ROOT_COUNT;
        return Arrays.copyOfRange(sums, start, start + ROOT_COUNT);
    }
}
