package io.arimadb.model.likelihood.filter;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSums;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Finds the boundaries between consecutive ranges of rows that are filtered at once: the chunks of a series, or the lanes of a
 * chunk. A round {@linkplain #correct corrects} them from the ranges' transfers, and {@linkplain #check checks} them against a
 * sweep. One round is exact up to rounding errors, which the next one reduces, since it starts closer to the true states.
 */
final class BoundaryIteration {
    /** A relative mismatch moves a coefficient by about that many standard errors. */
    static final double TOLERANCE = 1e-8;

    private static final double COMPENSATED_TOLERANCE = 1e-14;

    /** A mismatch up to this is accepted if it is the filter's own rounding error. */
    private static final double MAX_ROUNDING_MISMATCH = 1e-6;

    /** Beyond this many readings that limit grows, as the standard errors shrink. */
    private static final double REFERENCE_READING_COUNT = 1e6;

    /** A mismatch that further rounds do not reduce has been up to this multiple of the estimated rounding error. */
    private static final double MISMATCH_PER_ROUNDING_ERROR = 100;

    /** Rounds continue only while each reduces the mismatch by this factor. */
    private static final double MIN_REDUCTION = 10;

    /** The mismatch between ranges has been up to this multiple of that within them, and then fell by at most half in a further round. */
    private static final double MISMATCH_PER_INNER_MISMATCH = 4;

    private static final int MAX_ROUND_COUNT = 6;

    private final Precision precision;
    private final Precision encoding;
    private final int size;

    // Encoded as they are sent, which also rounds them.
    private final List<double[]> startStates;
    private final List<double[]> endAdjoints;

    private int roundCount;
    private double relativeMismatch = Double.POSITIVE_INFINITY;
    private boolean isFinished;
    private boolean isConverged;
    private boolean isAtInnerMismatch;

    /** Takes the state before the first range and the adjoint after the last one. The other boundaries start at zero. */
    BoundaryIteration(
            Precision precision, Precision encoding, int rangeCount, Boundary startState, Boundary endAdjoint) {
        this.precision = precision;
        this.encoding = encoding;
        size = startState.vector().length;
        List<double[]> zeros = Collections.nCopies(rangeCount, encodeBoundary(Boundary.createZero(size)));
        startStates = new ArrayList<>(zeros);
        endAdjoints = new ArrayList<>(zeros);
        startStates.set(0, encodeBoundary(startState));
        endAdjoints.set(rangeCount - 1, encodeBoundary(endAdjoint));
    }

    /** Returns the relative mismatch that needs no further round. */
    static double getTolerance(Precision precision, LikelihoodSums sums) {
        return precision == Precision.COMPENSATED
                ? COMPENSATED_TOLERANCE
                : Math.clamp(MISMATCH_PER_ROUNDING_ERROR * sums.roundingError(), TOLERANCE, getMaxMismatch(sums));
    }

    List<Boundary> getStartStates() {
        return Lists.transform(startStates, this::decodeBoundary);
    }

    List<Boundary> getEndAdjoints() {
        return Lists.transform(endAdjoints, this::decodeBoundary);
    }

    /** Encodes the first {@code count} of the start state, the end adjoint and the end state of the range at {@code index}. */
    double[] encodeBoundaries(int index, int count) {
        // The last range has no later rows, so that any end state serves.
        double[] endState = startStates.get(Math.min(index + 1, startStates.size() - 1));
        return Doubles.concat(
                Arrays.copyOf(new double[][] {startStates.get(index), endAdjoints.get(index), endState}, count));
    }

    /** Scans the {@code transfers} of all ranges forward for the states, and then backward for the adjoints. */
    void correct(IntFunction<Transfer> transfers) {
        List<Transfer> corrected = new ArrayList<>();
        Boundary state = decodeBoundary(startStates.getFirst());
        for (int index = 0; index < startStates.size(); index++) {
            corrected.add(transfers.apply(index).withStart(state));
            state = corrected.getLast().end();
        }
        Boundary adjoint = decodeBoundary(endAdjoints.getLast());
        for (int index = corrected.size() - 1; index > 0; index--) {
            adjoint = corrected.get(index).propagateAdjoint(adjoint);
            startStates.set(index, encodeBoundary(corrected.get(index).start()));
            endAdjoints.set(index - 1, encodeBoundary(adjoint));
        }
    }

    /** Ends a round with a sweep from the current boundaries, and returns the largest mismatch between and within the ranges. */
    BoundaryMismatch check(SweepResult sweep, BoundaryMismatch innerMismatch) {
        BoundaryMismatch mismatch = innerMismatch;
        for (int index = 1; index < startStates.size(); index++) {
            mismatch = mismatch.max(BoundaryMismatch.measure(
                    decodeBoundary(startStates.get(index)),
                    sweep.endStates().get(index - 1),
                    decodeBoundary(endAdjoints.get(index - 1)),
                    sweep.startAdjoints().get(index)));
        }
        double previous = relativeMismatch;
        relativeMismatch = mismatch.toRelativeError(sweep.sums());
        roundCount++;
        isConverged = relativeMismatch <= getMaxMismatch(sweep.sums());
        isAtInnerMismatch =
                relativeMismatch <= MISMATCH_PER_INNER_MISMATCH * innerMismatch.toRelativeError(sweep.sums());
        isFinished = relativeMismatch <= getTolerance(precision, sweep.sums())
                || !(relativeMismatch * MIN_REDUCTION < previous)
                || roundCount == MAX_ROUND_COUNT;
        return mismatch;
    }

    /** Returns whether another round is unnecessary or useless. */
    boolean isFinished() {
        return isFinished;
    }

    boolean isConverged() {
        return isConverged;
    }

    /** Returns whether the boundaries have converged to the errors within the ranges, which no round reduces. */
    boolean hasReachedInnerMismatch() {
        return isConverged && isAtInnerMismatch;
    }

    private static double getMaxMismatch(LikelihoodSums sums) {
        return MAX_ROUNDING_MISMATCH * Math.sqrt(Math.max(1, sums.residualCount() / REFERENCE_READING_COUNT));
    }

    private double[] encodeBoundary(Boundary boundary) {
        return encoding.encodeNumbers(boundary.pack());
    }

    private Boundary decodeBoundary(double[] encoded) {
        return Boundary.unpack(size, index -> encoding.readNumber(encoded, index));
    }
}
