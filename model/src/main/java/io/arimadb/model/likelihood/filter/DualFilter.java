package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.filter.DualModel.CORE_SIZE;
import static io.arimadb.model.likelihood.filter.DualModel.JUMP_STRIDE;
import static io.arimadb.model.likelihood.filter.DualModel.MAX_JUMP_LENGTH;
import static java.lang.Math.fma;

import com.google.common.primitives.ImmutableIntArray;
import java.util.Arrays;

/**
 * Solves for the corrections of a window's missing rows in a time that is proportional to their number. The matrix of the normal equations is
 * the covariance of the {@linkplain DualModel dual process} at those rows, if that starts from zero at the window's end and runs toward its
 * start. So a Kalman filter that observes the scores there, and nothing between them, factors it. Not thread-safe.
 *
 * <p>The filter keeps the covariance {@code M} of its estimate {@code x}, which changes only linearly between observations. An <i>event</i>
 * observes its row or not, and then advances by {@code L} rows:
 *
 * <pre>
 * w = 1 / (variance - M[0][0]), or 0        z = A^(L-1) cross - A^L M[0]
 * next x = A^L x + w z (score - x[0])        next M = A^L M A^L' + w z z'
 * </pre>
 *
 * A <i>jump</i> does so on the state's core alone, and a <i>shift</i> on the whole state for {@code L = 1}.
 */
final class DualFilter {
    private static final double NEGLIGIBLE_WEIGHT = 1e-60;
    private static final double MAX_DETERMINANT = 1e200;

    /** A jump's tape has the innovation and the core of {@code M}. A shift's has the innovation and the first row. */
    private static final int JUMP_TAPE_LENGTH = 7;

    private final DualModel model;
    private final int size;
    private final int tapeStride;

    /** Twice the length of each jump, or 0 for a shift, plus 1 if it observes its row. */
    private final int[] events;

    private final double[] tape;

    /** The scores, which the backward sweep replaces by the corrections. */
    private final double[] values;

    private int valueIndex;

    // The estimate and its covariance, and then their adjoints. The last element and row are the zeros that are shifted
    // in.
    private final double[] vector;
    private final double[][] matrix;

    private final double[] gain;
    private final double[] shiftedRow;
    private final double[] informedFeedback;

    private double determinant = 1;
    private double logDeterminant;
    private double explainedSse;
    private double information;

    /** {@code events} is the result of {@link #planEvents} for the rows of {@code scores}. */
    DualFilter(DualModel model, int[] events, double[] scores) {
        this.model = model;
        this.events = events;
        values = scores;
        size = model.size;
        tapeStride = getTapeStride(size);
        tape = new double[events.length * tapeStride];
        vector = new double[size + 1];
        matrix = Arrays.stream(model.covariance).map(double[]::clone).toArray(double[][]::new);
        gain = new double[size];
        shiftedRow = new double[size];
        informedFeedback = new double[size];
    }

    static int getTapeStride(int size) {
        return Math.max(JUMP_TAPE_LENGTH, 1 + size);
    }

    /** Keeps a decaying weight out of the subnormal range, where some processors are very slow. */
    static double dropNegligible(double weight) {
        return Math.abs(weight) < NEGLIGIBLE_WEIGHT ? 0 : weight;
    }

    /** Returns the events from the row before {@code endRow} to the first of the ascending {@code missingRows}. */
    static int[] planEvents(DualModel model, int[] missingRows, int endRow) {
        ImmutableIntArray.Builder events = ImmutableIntArray.builder(missingRows.length + missingRows.length / 8);
        int activeSize = model.size;
        for (int index = missingRows.length - 1, row = endRow - 1; index >= 0; ) {
            int observedCount = missingRows[index] == row ? 1 : 0;
            index -= observedCount;
            int distance = index < 0 ? MAX_JUMP_LENGTH : Math.min(MAX_JUMP_LENGTH, row - missingRows[index]);
            boolean isJump = activeSize == CORE_SIZE && (observedCount == 0 || distance >= model.minObservedJumpLength);
            events.add((isJump ? 2 * distance : 0) + observedCount);
            row -= isJump ? distance : 1;
            activeSize = isJump ? CORE_SIZE : observedCount == 1 ? model.size : activeSize - 1;
        }
        return events.build().toArray();
    }

    /** Replaces the scores by the corrections, and adds {@code sign} times the derivatives of the log determinant to the model's. */
    void solve(int sign) {
        valueIndex = values.length;
        for (int event = 0; event < events.length; ) {
            event = isJump(event) ? filterJumps(event) : filterShift(event);
        }
        clearState();
        for (int event = events.length - 1; event >= 0; ) {
            event = isJump(event) ? smoothJumps(event, sign) : smoothShift(event, sign);
        }
        for (int i = 0; i < size; i++) {
            for (int j = 0; j < size; j++) {
                model.byCovariance[i][j] += matrix[i][j];
            }
        }
    }

    double getLogDeterminant() {
        return logDeterminant + StrictMath.log(determinant);
    }

    /** Returns what the corrections subtract from the sum of squares. */
    double getExplainedSse() {
        return explainedSse;
    }

    /** Estimates the error of the log determinant, since {@code M} has that of an ulp of the variance. */
    double estimateRoundingError() {
        return Math.ulp(1.0) * model.variance * information;
    }

    private boolean isJump(int event) {
        return events[event] > 1;
    }

    /** Records the event's row, whose prediction has {@code explainedVariance}, and returns {@code w}. */
    private double observeRow(int event, double prediction, double explainedVariance) {
        if ((events[event] & 1) == 0) {
            return 0;
        }
        double variance = model.variance - explainedVariance;
        double weight = 1 / variance;
        double innovation = values[--valueIndex] - prediction;
        tape[event * tapeStride] = innovation;
        explainedSse = fma(weight * innovation, innovation, explainedSse);
        determinant *= variance;
        if (determinant > MAX_DETERMINANT) {
            logDeterminant = getLogDeterminant();
            determinant = 1;
        }
        return weight;
    }

    /** Runs the consecutive jumps from {@code firstEvent} with the core in registers, and returns the next event. */
    private int filterJumps(int firstEvent) {
        double[] jumps = model.jumps;
        double x0 = vector[0];
        double x1 = vector[1];
        double x2 = vector[2];
        double m00 = matrix[0][0];
        double m01 = matrix[0][1];
        double m02 = matrix[0][2];
        double m11 = matrix[1][1];
        double m12 = matrix[1][2];
        double m22 = matrix[2][2];
        int event = firstEvent;
        for (; event < events.length && isJump(event); event++) {
            int t = event * tapeStride;
            tape[t + 1] = m00;
            tape[t + 2] = m01;
            tape[t + 3] = m02;
            tape[t + 4] = m11;
            tape[t + 5] = m12;
            tape[t + 6] = m22;
            double weight = observeRow(event, x0, m00);
            double update = weight * tape[t];
            int a = (events[event] >> 1) * JUMP_STRIDE;
            // p is A^L M.
            double p00 = multiplyRow(jumps, a, m00, m01, m02);
            double p01 = multiplyRow(jumps, a, m01, m11, m12);
            double p02 = multiplyRow(jumps, a, m02, m12, m22);
            double p10 = multiplyRow(jumps, a + 4, m00, m01, m02);
            double p11 = multiplyRow(jumps, a + 4, m01, m11, m12);
            double p12 = multiplyRow(jumps, a + 4, m02, m12, m22);
            double p20 = multiplyRow(jumps, a + 8, m00, m01, m02);
            double p21 = multiplyRow(jumps, a + 8, m01, m11, m12);
            double p22 = multiplyRow(jumps, a + 8, m02, m12, m22);
            double z0 = jumps[a + 3] - p00;
            double z1 = jumps[a + 7] - p10;
            double z2 = jumps[a + 11] - p20;
            m00 = fma(weight, z0 * z0, multiplyRow(jumps, a, p00, p01, p02));
            m01 = fma(weight, z0 * z1, multiplyRow(jumps, a + 4, p00, p01, p02));
            m02 = fma(weight, z0 * z2, multiplyRow(jumps, a + 8, p00, p01, p02));
            m11 = fma(weight, z1 * z1, multiplyRow(jumps, a + 4, p10, p11, p12));
            m12 = fma(weight, z1 * z2, multiplyRow(jumps, a + 8, p10, p11, p12));
            m22 = fma(weight, z2 * z2, multiplyRow(jumps, a + 8, p20, p21, p22));
            double next0 = fma(update, z0, multiplyRow(jumps, a, x0, x1, x2));
            double next1 = fma(update, z1, multiplyRow(jumps, a + 4, x0, x1, x2));
            x2 = fma(update, z2, multiplyRow(jumps, a + 8, x0, x1, x2));
            x0 = next0;
            x1 = next1;
        }
        storeCore(x0, x1, x2, m00, m01, m02, m11, m12, m22);
        return event;
    }

    /**
     * Reverses the consecutive jumps up to {@code lastEvent}, and returns the event before them. {@code s} is the derivative of half
     * the explained sum of squares by {@code x}, and {@code n} that of the log determinant by {@code M}.
     */
    private int smoothJumps(int lastEvent, int sign) {
        double[] jumps = model.jumps;
        double[] byJumps = model.byJumps;
        double s0 = vector[0];
        double s1 = vector[1];
        double s2 = vector[2];
        double n00 = matrix[0][0];
        double n01 = matrix[0][1];
        double n02 = matrix[0][2];
        double n11 = matrix[1][1];
        double n12 = matrix[1][2];
        double n22 = matrix[2][2];
        int event = lastEvent;
        for (; event >= 0 && isJump(event); event--) {
            int t = event * tapeStride;
            int a = (events[event] >> 1) * JUMP_STRIDE;
            double weight = (events[event] & 1) / (model.variance - tape[t + 1]);
            // k is w z. The closed loop C is A^L with k subtracted from its first column, c.
            double k0 = weight * (jumps[a + 3] - multiplyRow(jumps, a, tape[t + 1], tape[t + 2], tape[t + 3]));
            double k1 = weight * (jumps[a + 7] - multiplyRow(jumps, a + 4, tape[t + 1], tape[t + 2], tape[t + 3]));
            double k2 = weight * (jumps[a + 11] - multiplyRow(jumps, a + 8, tape[t + 1], tape[t + 2], tape[t + 3]));
            double c0 = jumps[a] - k0;
            double c1 = jumps[a + 4] - k1;
            double c2 = jumps[a + 8] - k2;

            double solution = fma(weight, tape[t], computeDot(k0, k1, k2, s0, s1, s2));
            double previous0 = multiplyColumn(jumps, a, s0, s1, s2) - solution;
            double previous1 = multiplyColumn(jumps, a + 1, s0, s1, s2);
            s2 = multiplyColumn(jumps, a + 2, s0, s1, s2);
            s0 = previous0;
            s1 = previous1;

            double nk0 = computeDot(n00, n01, n02, k0, k1, k2);
            double nk1 = computeDot(n01, n11, n12, k0, k1, k2);
            double nk2 = computeDot(n02, n12, n22, k0, k1, k2);
            // g is N C.
            double g00 = computeDot(n00, n01, n02, c0, c1, c2);
            double g10 = computeDot(n01, n11, n12, c0, c1, c2);
            double g20 = computeDot(n02, n12, n22, c0, c1, c2);
            double g01 = multiplyColumn(jumps, a + 1, n00, n01, n02);
            double g11 = multiplyColumn(jumps, a + 1, n01, n11, n12);
            double g21 = multiplyColumn(jumps, a + 1, n02, n12, n22);
            double g02 = multiplyColumn(jumps, a + 2, n00, n01, n02);
            double g12 = multiplyColumn(jumps, a + 2, n01, n11, n12);
            double g22 = multiplyColumn(jumps, a + 2, n02, n12, n22);
            addJumpDerivatives(byJumps, a, t, g00, g01, g02, nk0);
            addJumpDerivatives(byJumps, a + 4, t, g10, g11, g12, nk1);
            addJumpDerivatives(byJumps, a + 8, t, g20, g21, g22, nk2);
            n00 = computeDot(c0, c1, c2, g00, g10, g20) - sign * weight;
            n01 = computeDot(c0, c1, c2, g01, g11, g21);
            n02 = computeDot(c0, c1, c2, g02, g12, g22);
            n11 = multiplyColumn(jumps, a + 1, g01, g11, g21);
            n12 = multiplyColumn(jumps, a + 1, g02, g12, g22);
            n22 = multiplyColumn(jumps, a + 2, g02, g12, g22);
            recordSolution(event, solution, sign * weight - computeDot(k0, k1, k2, nk0, nk1, nk2));
        }
        clearState();
        storeCore(s0, s1, s2, n00, n01, n02, n11, n12, n22);
        return event;
    }

    /** Adds one row of {@code 2 N C M} and of {@code 2 N k}, given that of {@code N C}. */
    private void addJumpDerivatives(
            double[] byJumps, int index, int t, double g0, double g1, double g2, double informedGain) {
        byJumps[index] += 2 * computeDot(g0, g1, g2, tape[t + 1], tape[t + 2], tape[t + 3]);
        byJumps[index + 1] += 2 * computeDot(g0, g1, g2, tape[t + 2], tape[t + 4], tape[t + 5]);
        byJumps[index + 2] += 2 * computeDot(g0, g1, g2, tape[t + 3], tape[t + 5], tape[t + 6]);
        byJumps[index + 3] += 2 * informedGain;
    }

    private void recordSolution(int event, double solution, double byVariance) {
        if ((events[event] & 1) == 1) {
            values[valueIndex++] = -solution;
            model.byVariance += byVariance;
            information += Math.abs(byVariance);
        }
    }

    /** Keeps only the upper triangle of {@code M}. */
    private int filterShift(int event) {
        int t = event * tapeStride;
        double[] maWeights = model.maWeights;
        System.arraycopy(matrix[0], 0, tape, t + 1, size);
        double prediction = vector[0];
        double weight = observeRow(event, prediction, tape[t + 1]);
        computeGains(t, weight);
        for (int i = 0; i < size; i++) {
            double[] row = matrix[i];
            double[] nextRow = matrix[i + 1];
            double maWeight = -maWeights[i];
            double lagged = i + 1 < size ? -tape[t + 2 + i] : 0;
            double z = model.cross[i] - shiftedRow[i];
            for (int j = i; j < size; j++) {
                row[j] = fma(z, gain[j], fma(lagged, maWeights[j], fma(maWeight, shiftedRow[j], nextRow[j + 1])));
            }
            vector[i] = fma(gain[i], tape[t], fma(maWeight, prediction, vector[i + 1]));
        }
        return event + 1;
    }

    private int smoothShift(int event, int sign) {
        int t = event * tapeStride;
        double weight = (events[event] & 1) / (model.variance - tape[t + 1]);
        computeGains(t, weight);
        double solution = weight * tape[t];
        double first = 0;
        double byVariance = sign * weight;
        double firstInformation = -sign * weight;
        for (int i = 0; i < size; i++) {
            double[] row = matrix[i];
            double informedGain = 0;
            double informedMa = 0;
            double informedRow = 0;
            for (int j = 0; j < size; j++) {
                informedGain = fma(row[j], gain[j], informedGain);
                informedMa = fma(row[j], model.maWeights[j], informedMa);
                informedRow = fma(row[j], shiftedRow[j], informedRow);
            }
            informedFeedback[i] = -informedMa - informedGain;
            firstInformation -= (model.maWeights[i] + gain[i]) * informedFeedback[i];
            byVariance -= gain[i] * informedGain;
            model.byCross[i] += 2 * informedGain;
            model.byMaWeights[i] -= 2 * (informedRow - tape[t + 1] * informedGain);
            solution = fma(gain[i], vector[i], solution);
            first = fma(model.maWeights[i], vector[i], first);
        }
        for (int i = size - 1; i > 0; i--) {
            double[] row = matrix[i];
            double[] previousRow = matrix[i - 1];
            for (int j = 1; j < size; j++) {
                row[j] = previousRow[j - 1];
            }
            row[0] = informedFeedback[i - 1];
            vector[i] = vector[i - 1];
        }
        System.arraycopy(informedFeedback, 0, matrix[0], 1, size - 1);
        matrix[0][0] = firstInformation;
        vector[0] = -first - solution;
        recordSolution(event, solution, byVariance);
        return event - 1;
    }

    /** Computes {@code A M[0]} and {@code w z} for the shift whose tape is at {@code t}. */
    private void computeGains(int t, double weight) {
        for (int i = 0; i < size; i++) {
            shiftedRow[i] = fma(-model.maWeights[i], tape[t + 1], i + 1 < size ? tape[t + 2 + i] : 0);
            gain[i] = weight * (model.cross[i] - shiftedRow[i]);
        }
    }

    private void clearState() {
        Arrays.fill(vector, 0);
        for (double[] row : matrix) {
            Arrays.fill(row, 0);
        }
    }

    private void storeCore(
            double x0, double x1, double x2, double m00, double m01, double m02, double m11, double m12, double m22) {
        storeRow(vector, x0, x1, x2);
        storeRow(matrix[0], m00, m01, m02);
        storeRow(matrix[1], m01, m11, m12);
        storeRow(matrix[2], m02, m12, m22);
    }

    private static void storeRow(double[] row, double first, double second, double third) {
        row[0] = first;
        row[1] = second;
        row[2] = third;
    }

    private static double multiplyRow(double[] jumps, int index, double x0, double x1, double x2) {
        return computeDot(jumps[index], jumps[index + 1], jumps[index + 2], x0, x1, x2);
    }

    private static double multiplyColumn(double[] jumps, int index, double x0, double x1, double x2) {
        return computeDot(jumps[index], jumps[index + 4], jumps[index + 8], x0, x1, x2);
    }

    private static double computeDot(double a0, double a1, double a2, double b0, double b1, double b2) {
        return fma(a0, b0, fma(a1, b1, a2 * b2));
    }
}
