package io.arimadb.model.likelihood.solver;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.LikelihoodSums;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/** The sums of some rows, and the {@linkplain PartialCholesky#sumInflationFactors measure} of their rounding errors. */
record SolverResult(LikelihoodSums sums, double inflationSum) {
    private static final int SCALAR_COUNT = 4;

    /** The limit on the estimated error of the log determinant, for each residual; see journal/gap-solver.md. */
    private static final double MAX_ERROR = 1e-12;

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
                encoded[3]);
    }

    double[] encode() {
        DoubleBuffer buffer = DoubleBuffer.allocate(countDoubles(sums.sseGradient().length));
        buffer.put(sums.sse().hi()).put(sums.logDeterminant().hi());
        buffer.put((double) sums.residualCount()).put(inflationSum);
        Arrays.stream(sums.sseGradient()).forEach(value -> buffer.put(value.hi()));
        Arrays.stream(sums.logDeterminantGradient()).forEach(value -> buffer.put(value.hi()));
        return buffer.array();
    }

    SolverResult add(SolverResult other) {
        return new SolverResult(sums.add(other.sums), inflationSum + other.inflationSum);
    }

    SolverResult subtract(SolverResult other) {
        return new SolverResult(sums.subtract(other.sums), inflationSum + other.inflationSum);
    }

    /** Returns false also if a pivot was not positive. */
    boolean isAccurate() {
        return Math.ulp(0.5) * inflationSum <= MAX_ERROR * Math.max(1, sums.residualCount())
                && Double.isFinite(sums.logDeterminant().hi());
    }
}
