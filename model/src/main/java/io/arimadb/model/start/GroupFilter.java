package io.arimadb.model.start;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static io.arimadb.model.series.ChunkValues.SPECIES;

import jdk.incubator.vector.DoubleVector;

/**
 * The inverse of a plain MA polynomial of degree 1 or 2, on groups of {@code LANE_COUNT} consecutive rows. A group's output is a
 * triangular matrix times its input, plus the responses to the two outputs before it, so only those two wait for the previous group.
 * Immutable; no result depends on the hardware's vector width.
 */
final class GroupFilter {
    static final int MAX_DEGREE = 2;

    private final boolean isForward;

    /** For each row of a group, the response of all its rows. */
    private final double[] inputResponses = new double[LANE_COUNT * LANE_COUNT];

    /** The responses to the last output before a group, and to the one before that. */
    private final double[] lastResponse = new double[LANE_COUNT];

    private final double[] earlierResponse = new double[LANE_COUNT];

    /** @param isForward false for the filter that runs from the last row to the first */
    GroupFilter(double[] ma, boolean isForward) {
        this.isForward = isForward;
        double second = ma.length > 1 ? ma[1] : 0;
        double[] response = new double[LANE_COUNT + 1];
        response[0] = 1;
        response[1] = -ma[0];
        for (int lag = 2; lag < response.length; lag++) {
            response[lag] = -ma[0] * response[lag - 1] - second * response[lag - 2];
        }
        for (int step = 0; step < LANE_COUNT; step++) {
            lastResponse[toRow(step)] = response[step + 1];
            earlierResponse[toRow(step)] = -second * response[step];
            for (int inputStep = 0; inputStep <= step; inputStep++) {
                inputResponses[toRow(inputStep) * LANE_COUNT + toRow(step)] = response[step - inputStep];
            }
        }
    }

    /**
     * Filters whole groups from {@code first} up to {@code end} of {@code source} into the same rows of {@code target}, another array.
     *
     * @param state the last output and the one before it, which this updates
     */
    void filterRows(double[] source, double[] target, int first, int end, double[] state) {
        for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
            applyInputResponses(source, target, first, end, lane);
        }
        double last = state[0];
        double earlier = state[1];
        int lastRow = toRow(LANE_COUNT - 1);
        int earlierRow = toRow(LANE_COUNT - 2);
        int stride = isForward ? LANE_COUNT : -LANE_COUNT;
        for (int count = (end - first) / LANE_COUNT, row = isForward ? first : end - LANE_COUNT;
                count > 0;
                count--, row += stride) {
            double nextLast = Math.fma(
                    lastResponse[lastRow], last, Math.fma(earlierResponse[lastRow], earlier, target[row + lastRow]));
            double nextEarlier = Math.fma(
                    lastResponse[earlierRow],
                    last,
                    Math.fma(earlierResponse[earlierRow], earlier, target[row + earlierRow]));
            for (int lane = 0; lane < LANE_COUNT; lane += SPECIES.length()) {
                DoubleVector partial = DoubleVector.fromArray(SPECIES, earlierResponse, lane)
                        .fma(
                                DoubleVector.broadcast(SPECIES, earlier),
                                DoubleVector.fromArray(SPECIES, target, row + lane));
                DoubleVector.fromArray(SPECIES, lastResponse, lane)
                        .fma(DoubleVector.broadcast(SPECIES, last), partial)
                        .intoArray(target, row + lane);
            }
            last = nextLast;
            earlier = nextEarlier;
        }
        state[0] = last;
        state[1] = earlier;
    }

    private void applyInputResponses(double[] source, double[] target, int first, int end, int lane) {
        DoubleVector response0 = DoubleVector.fromArray(SPECIES, inputResponses, lane);
        DoubleVector response1 = DoubleVector.fromArray(SPECIES, inputResponses, lane + LANE_COUNT);
        DoubleVector response2 = DoubleVector.fromArray(SPECIES, inputResponses, lane + 2 * LANE_COUNT);
        DoubleVector response3 = DoubleVector.fromArray(SPECIES, inputResponses, lane + 3 * LANE_COUNT);
        DoubleVector response4 = DoubleVector.fromArray(SPECIES, inputResponses, lane + 4 * LANE_COUNT);
        DoubleVector response5 = DoubleVector.fromArray(SPECIES, inputResponses, lane + 5 * LANE_COUNT);
        DoubleVector response6 = DoubleVector.fromArray(SPECIES, inputResponses, lane + 6 * LANE_COUNT);
        DoubleVector response7 = DoubleVector.fromArray(SPECIES, inputResponses, lane + 7 * LANE_COUNT);
        for (int row = first; row < end; row += LANE_COUNT) {
            DoubleVector sum = response0.mul(DoubleVector.broadcast(SPECIES, source[row]));
            sum = response1.fma(DoubleVector.broadcast(SPECIES, source[row + 1]), sum);
            sum = response2.fma(DoubleVector.broadcast(SPECIES, source[row + 2]), sum);
            sum = response3.fma(DoubleVector.broadcast(SPECIES, source[row + 3]), sum);
            sum = response4.fma(DoubleVector.broadcast(SPECIES, source[row + 4]), sum);
            sum = response5.fma(DoubleVector.broadcast(SPECIES, source[row + 5]), sum);
            sum = response6.fma(DoubleVector.broadcast(SPECIES, source[row + 6]), sum);
            response7.fma(DoubleVector.broadcast(SPECIES, source[row + 7]), sum).intoArray(target, row + lane);
        }
    }

    /** Returns the row of a group that the filter visits at {@code step}. */
    private int toRow(int step) {
        return isForward ? step : LANE_COUNT - 1 - step;
    }
}
