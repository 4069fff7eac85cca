package io.arimadb.model.likelihood.solver;

import io.arimadb.model.Order;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.series.RowMask;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The phases of a segment that have no reading. No residual depends on the level of such a phase, or under two seasonal differences on its slope.
 * That level has the prior variance and then takes a random walk, which would cost the solver six digits or more. So {@link StartStage} and
 * {@link ProjectionStage} bound its variance, in ways that leave the likelihood unchanged.
 *
 * @param periods of the differences
 * @param phases those of the longest period, counted from {@code firstRow}
 */
record UnobservedPhases(List<Integer> periods, long firstRow, BitSet phases) {
    private static final UnobservedPhases NONE = new UnobservedPhases(List.of(), 0, new BitSet());

    /** The rounding error of a row grows with this distance between two projections. */
    private static final long SEASONS_PER_PROJECTION = 64;

    /** Finds those of the segment that has the rows from {@code start} to {@code end}, which are all of it if {@code isWhole}. */
    static UnobservedPhases find(
            Order order, UndeterminedLags lags, RowSource rows, long start, long end, boolean isWhole) {
        if (lags.count() == 0) {
            return NONE;
        }
        List<Integer> periods = order.listDifferencePeriods();
        if (!isWhole) {
            return lags.segments().stream()
                    .filter(segment -> segment.firstRow() <= start && start < segment.endRow())
                    .findFirst()
                    .map(segment -> new UnobservedPhases(periods, segment.firstRow(), segment.unobservedPhases()))
                    .orElse(NONE);
        }
        int period = Collections.max(periods);
        BitSet phases = new BitSet();
        phases.set(0, period);
        for (long row = start; row < end && !phases.isEmpty(); row++) {
            if (rows.getCode(row) == RowMask.READING) {
                phases.clear(Math.floorMod(row - start, period));
            }
        }
        return new UnobservedPhases(periods, start, phases);
    }

    /** Returns the rows between two projections for an order with a difference. Each further seasonal difference makes the variance grow faster. */
    static long getProjectionDistance(Order order) {
        List<Integer> periods = order.listDifferencePeriods();
        long seasonalCount =
                Math.max(1, periods.stream().filter(period -> period > 1).count());
        return Math.ceilDiv(SEASONS_PER_PROJECTION, seasonalCount * seasonalCount) * Collections.max(periods);
    }

    /** Returns {@code length} rows from {@code start} of sequences that are 0 at all readings, and whose differences are 0. They can be dependent. */
    List<double[]> listSequences(long start, int length) {
        List<double[]> sequences = new ArrayList<>();
        int longest = phases.isEmpty() ? 0 : Collections.max(periods);
        for (int period : periods.stream().distinct().toList()) {
            long powerCount =
                    periods.stream().filter(other -> other % period == 0).count();
            for (int phase = 0; phase < Math.min(period, longest) && longest % period == 0; phase++) {
                boolean isUnobserved = IntStream.iterate(phase, row -> row < longest, row -> row + period)
                        .allMatch(phases::get);
                for (int power = 0; isUnobserved && power < powerCount; power++) {
                    double[] sequence = new double[length];
                    for (int row = Math.floorMod(firstRow + phase - start, period); row < length; row += period) {
                        sequence[row] = StrictMath.pow(Math.floorDiv(row, period), power);
                    }
                    sequences.add(sequence);
                }
            }
        }
        return sequences;
    }
}
