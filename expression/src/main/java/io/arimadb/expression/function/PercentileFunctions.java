package io.arimadb.expression.function;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The arithmetic of {@code percentile_cont} and {@code percentile_disc}, in PostgreSQL's order of operations. DuckDB keeps
 * the sorted values. A rank starts at 1, and the rank 0 selects NULL.
 */
final class PercentileFunctions {
    private PercentileFunctions() {}

    /** Returns one rank for each of {@code fractions}, or null if {@code valueCount} is 0. */
    public static @Nullable List<Long> findDiscreteRanks(List<@Nullable Double> fractions, long valueCount) {
        List<Long> ranks = new ArrayList<>();
        for (Double fraction : fractions) {
            ranks.add(fraction == null ? 0 : Math.max(1, (long) Math.ceil(checkFraction(fraction) * valueCount)));
        }
        return valueCount == 0 ? null : ranks;
    }

    /** Returns a lower and an upper rank for each of {@code fractions}, or null if {@code valueCount} is 0. */
    public static @Nullable List<Long> findAdjacentRanks(List<@Nullable Double> fractions, long valueCount) {
        List<Long> ranks = new ArrayList<>();
        for (Double fraction : fractions) {
            double index = fraction == null ? -1 : checkFraction(fraction) * (valueCount - 1);
            ranks.add((long) Math.floor(index) + 1);
            ranks.add((long) Math.ceil(index) + 1);
        }
        return valueCount == 0 ? null : ranks;
    }

    /** {@code bounds} has the values at the ranks of {@link #findAdjacentRanks}. */
    public static List<@Nullable Double> interpolateNumbers(
            List<@Nullable Double> bounds, List<@Nullable Double> fractions, long valueCount) {
        List<@Nullable Double> results = new ArrayList<>();
        for (Double fraction : fractions) {
            Double low = bounds.get(2 * results.size());
            Double high = bounds.get(2 * results.size() + 1);
            if (fraction == null || low == null || high == null) {
                results.add(null);
            } else {
                double weight = fraction * (valueCount - 1) % 1;
                results.add(weight == 0 ? low : low + weight * (high - low));
            }
        }
        return results;
    }

    @CanIgnoreReturnValue
    static double checkFraction(double fraction) {
        if (!(fraction >= 0 && fraction <= 1)) {
            throw new ArimadbException(
                    ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                    "percentile value %s is not between 0 and 1".formatted(fraction));
        }
        return fraction;
    }
}
