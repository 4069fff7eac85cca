package io.arimadb.model.likelihood.solver;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.LikelihoodSums;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/** The sums of some rows, with the estimates of their rounding errors. */
record SolverResult(LikelihoodSums sums, RoundingErrors errors) {
    private static final int SCALAR_COUNT = 5;

    static int countDoubles(int coefficientCount) {
        return SCALAR_COUNT + 2 * coefficientCount;
    }

    /** The inverse of {@link #encode}, also for a sum of encodings. */
    static SolverResult decode(double[] encoded) {
        int count = (encoded.length - SCALAR_COUNT) / 2;
        DD[] values = DoubleDoubles.fromDoubles(encoded);
        return new SolverResult(
                new LikelihoodSums(
                        values[0],
                        values[1],
                        (long) encoded[2],
                        Arrays.copyOfRange(values, SCALAR_COUNT, SCALAR_COUNT + count),
                        Arrays.copyOfRange(values, SCALAR_COUNT + count, values.length),
                        0),
                new RoundingErrors(encoded[3], encoded[4]));
    }

    double[] encode() {
        DoubleBuffer buffer = DoubleBuffer.allocate(countDoubles(sums.sseGradient().length));
        buffer.put(sums.sse().hi()).put(sums.logDeterminant().hi());
        buffer.put((double) sums.residualCount()).put(errors.logDeterminant()).put(errors.sseGradient());
        Arrays.stream(sums.sseGradient()).forEach(value -> buffer.put(value.hi()));
        Arrays.stream(sums.logDeterminantGradient()).forEach(value -> buffer.put(value.hi()));
        return buffer.array();
    }

    SolverResult add(SolverResult other) {
        return new SolverResult(sums.add(other.sums), errors.add(other.errors));
    }

    SolverResult subtract(SolverResult other) {
        return new SolverResult(sums.subtract(other.sums), errors.add(other.errors));
    }

    boolean isAccurate() {
        return errors.areNegligibleIn(sums);
    }
}
