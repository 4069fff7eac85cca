package io.arimadb.model.likelihood.filter;

import com.google.common.math.IntMath;
import io.arimadb.model.summary.Differencing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Counts the lag rows that the readings of one segment determine. That is the rank, at their rows, of the sequences that the differencing
 * removes. Those sequences are spanned by {@code t^k} on one phase of a period {@code g}, with {@code k} below the number of differences whose
 * period {@code g} divides. The rank depends on no value and no coefficient, and is computed modulo a prime, so without rounding. Not thread-safe.
 */
final class LagRank {
    private static final long PRIME = Integer.MAX_VALUE;

    private final Differencing differencing;

    /** The common divisors of the differences' periods. The longest comes first, which keeps the elimination sparse. */
    private final NavigableSet<Integer> periods = new TreeSet<>(Comparator.reverseOrder());

    /** The rows of an echelon form, by their first column. */
    private final Map<Integer, NavigableMap<Integer, Long>> pivots = new HashMap<>();

    private final List<Long> basis = new ArrayList<>();

    LagRank(Differencing differencing) {
        this.differencing = differencing;
        for (int period : differencing.periods()) {
            periods.addAll(
                    periods.stream().map(other -> IntMath.gcd(period, other)).toList());
            periods.add(period);
        }
    }

    /** Returns the rows of the readings that have raised the rank. They determine the same lag rows as all readings do. */
    List<Long> getBasis() {
        return basis;
    }

    int countUndeterminedLags() {
        return differencing.getLag() - basis.size();
    }

    void addReading(long row) {
        NavigableMap<Integer, Long> terms = evaluateSequences(row);
        while (!terms.isEmpty()) {
            NavigableMap<Integer, Long> pivot = pivots.putIfAbsent(terms.firstKey(), terms);
            if (pivot == null) {
                basis.add(row);
                return;
            }
            long lead = terms.firstEntry().getValue();
            long pivotLead = pivot.firstEntry().getValue();
            terms.replaceAll((_, value) -> value * pivotLead % PRIME);
            pivot.forEach((column, value) ->
                    terms.merge(column, PRIME - value * lead % PRIME, (left, right) -> (left + right) % PRIME));
            terms.values().removeIf(value -> value == 0);
        }
    }

    /** Returns the values at {@code row} that are not 0, by the index of their sequence. */
    private NavigableMap<Integer, Long> evaluateSequences(long row) {
        NavigableMap<Integer, Long> terms = new TreeMap<>();
        int firstColumn = 0;
        for (int period : periods) {
            long power = 1;
            for (int differencePeriod : differencing.periods()) {
                if (differencePeriod % period == 0) {
                    terms.put(firstColumn + Math.floorMod(row, period), power);
                    power = power * (row % PRIME) % PRIME;
                    firstColumn += period;
                }
            }
        }
        terms.values().removeIf(value -> value == 0);
        return terms;
    }
}
