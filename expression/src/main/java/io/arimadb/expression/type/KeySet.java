package io.arimadb.expression.type;

import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.math.LongMath;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.KeyRange;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.zone.ZoneOffsetTransition;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The stored keys of an integer, date or timestamp column that satisfy a predicate, or for a floating-point column the
 * {@link ColumnFilter#getRank ranks}. SELECT and DELETE both translate their comparisons here, so they agree on every
 * row. Immutable.
 */
public final class KeySet {
    public static final KeySet ALL = new KeySet(TreeRangeSet.create(List.of(Range.atLeast(Long.MIN_VALUE))));

    public static final KeySet EMPTY = new KeySet(TreeRangeSet.create());

    /** Exceeds any clock change, the largest of which skipped one day. */
    private static final Duration TRANSITION_MARGIN = Duration.ofDays(2);

    /** Far beyond any date that can be stored or compared, and within the range of {@link LocalDate}. */
    private static final long MAX_EPOCH_DAY = 1L << 32;

    /** Each range includes its lower bound and excludes its upper one, so that adjacent ranges merge. */
    private final RangeSet<Long> keys;

    private KeySet(RangeSet<Long> keys) {
        this.keys = keys;
    }

    /** Returns the keys for which {@code column operator operand} is true. A string is a literal of {@code columnType}. */
    public static KeySet findMatches(
            PgType columnType,
            ComparisonOperator operator,
            @Nullable Object operand,
            PgType operandType,
            ZoneId timeZone) {
        RangeSet<Long> matches = TreeRangeSet.create();
        if (operand == null) {
            return new KeySet(matches);
        }
        Object bound = operand instanceof String text ? columnType.parseText(text, timeZone) : operand;
        LongToIntFunction order = createComparator(columnType, bound, operandType, timeZone);
        for (KeyRange range : findMonotonicRanges(columnType, bound, timeZone)) {
            Range<Long> atLeast = findSuffix(range, key -> order.applyAsInt(key) >= 0);
            Range<Long> above = findSuffix(range, key -> order.applyAsInt(key) > 0);
            Range<Long> all = createRange(range.firstKey(), range.lastKey());
            matches.add(
                    switch (operator) {
                        case LESS, LESS_OR_EQUAL -> all;
                        case EQUAL, GREATER_OR_EQUAL -> atLeast;
                        case GREATER -> above;
                        case NOT_EQUAL, DISTINCT, NOT_DISTINCT ->
                            throw new IllegalArgumentException("operator " + operator + " bounds no interval");
                    });
            switch (operator) {
                case LESS -> matches.remove(atLeast);
                case EQUAL, LESS_OR_EQUAL -> matches.remove(above);
                default -> {}
            }
        }
        return new KeySet(matches);
    }

    public static KeySet unionAll(List<KeySet> sets) {
        RangeSet<Long> union = TreeRangeSet.create();
        sets.forEach(set -> union.addAll(set.keys));
        return new KeySet(union);
    }

    /** Returns {@link #ALL} if {@code sets} is empty. */
    public static KeySet intersectAll(List<KeySet> sets) {
        RangeSet<Long> intersection = TreeRangeSet.create(ALL.keys);
        sets.forEach(set -> intersection.removeAll(set.keys.complement()));
        return new KeySet(intersection);
    }

    public KeySet complement() {
        RangeSet<Long> others = TreeRangeSet.create(ALL.keys);
        others.removeAll(keys);
        return new KeySet(others);
    }

    /** Returns disjoint ranges in ascending order. */
    public List<KeyRange> getRanges() {
        return keys.asRanges().stream()
                .map(range -> new KeyRange(
                        range.lowerEndpoint(), range.hasUpperBound() ? range.upperEndpoint() - 1 : Long.MAX_VALUE))
                .toList();
    }

    private static Range<Long> createRange(long firstKey, long lastKey) {
        return Range.closed(firstKey, lastKey).canonical(DiscreteDomain.longs());
    }

    /**
     * Splits the keys where their order against {@code bound} can reverse. A skipped local time, such as 02:30 in
     * spring, converts to a later instant than the 03:00 that follows it.
     */
    private static List<KeyRange> findMonotonicRanges(PgType columnType, Object bound, ZoneId timeZone) {
        if (columnType == PgType.TIMESTAMP && bound instanceof Instant instant) {
            ZoneOffsetTransition transition = timeZone.getRules().nextTransition(instant.minus(TRANSITION_MARGIN));
            if (transition != null) {
                long key = DateTimes.toEpochMicros(transition.getDateTimeAfter());
                return List.of(new KeyRange(Long.MIN_VALUE, key - 1), new KeyRange(key, Long.MAX_VALUE));
            }
        }
        return List.of(KeyRange.ALL);
    }

    /** Finds the keys that satisfy a monotonic predicate. A binary search needs no rounding rule for each type pair. */
    private static Range<Long> findSuffix(KeyRange range, LongPredicate predicate) {
        long low = range.firstKey();
        long high = range.lastKey();
        while (low < high) {
            long middle = LongMath.mean(low, high);
            if (predicate.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return predicate.test(low) ? createRange(low, range.lastKey()) : Range.closedOpen(low, low);
    }

    /** Returns a function that compares a key with {@code bound}, in the type that PostgreSQL would convert both to. */
    private static LongToIntFunction createComparator(
            PgType columnType, Object bound, PgType boundType, ZoneId timeZone) {
        boolean isTemporal =
                columnType == PgType.DATE || columnType == PgType.TIMESTAMP || columnType == PgType.TIMESTAMPTZ;
        LongFunction<LocalDateTime> toLocal = columnType == PgType.DATE
                ? key -> LocalDate.ofEpochDay(Math.clamp(key, -MAX_EPOCH_DAY, MAX_EPOCH_DAY))
                        .atStartOfDay()
                : DateTimes::toLocalDateTime;
        return switch (bound) {
            case Number number
            when columnType == PgType.FLOAT4 || columnType == PgType.FLOAT8 -> {
                long rank = ColumnFilter.getRank(
                        number instanceof BigDecimal
                                ? (Double) Casts.castValue(number, PgType.NUMERIC, PgType.FLOAT8, timeZone)
                                : number.doubleValue());
                yield key -> Long.compare(key, rank);
            }
            case Double _, Float _
            when !isTemporal -> {
                // Adding zero turns -0.0 into 0.0.
                double value = ((Number) bound).doubleValue() + 0.0;
                yield key -> Double.compare((double) key, value);
            }
            case Number number
            when !isTemporal -> {
                BigDecimal value = Casts.toBigDecimal(number);
                yield key -> BigDecimal.valueOf(key).compareTo(value);
            }
            case LocalDate _, LocalDateTime _, Instant _
            when columnType == PgType.TIMESTAMPTZ -> {
                long value = ColumnTypes.toKey(Casts.castValue(bound, boundType, columnType, timeZone));
                yield key -> Long.compare(key, value);
            }
            case Instant value
            when isTemporal ->
                key -> DateTimes.toInstant(toLocal.apply(key), timeZone).compareTo(value);
            case LocalDateTime value
            when isTemporal -> key -> toLocal.apply(key).compareTo(value);
            case LocalDate value when isTemporal -> key -> toLocal.apply(key).compareTo(value.atStartOfDay());
            default ->
                throw new ArimadbException(
                        ErrorCode.UNDEFINED_FUNCTION,
                        "cannot compare %s with %s".formatted(columnType.getSqlName(), boundType.getSqlName()));
        };
    }
}
