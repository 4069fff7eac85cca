package io.arimadb.expression.type;

import com.google.common.collect.DiscreteDomain;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.math.LongMath;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.RankRange;
import io.arimadb.storage.TimeRange;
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
 * The {@link ColumnFilter ranks} of the values of one column that satisfy a predicate. SELECT and DELETE both translate
 * their comparisons here, so they agree on every row. Immutable.
 */
public final class RankSet {
    public static final RankSet ALL = new RankSet(TreeRangeSet.create(List.of(Range.atLeast(Long.MIN_VALUE))));

    public static final RankSet EMPTY = new RankSet(TreeRangeSet.create());

    /** Exceeds any clock change, the largest of which skipped one day. */
    private static final Duration TRANSITION_MARGIN = Duration.ofDays(2);

    /** Far beyond any date that can be stored or compared, and within the range of {@link LocalDate}. */
    private static final long MAX_EPOCH_DAY = 1L << 32;

    /** Each range includes its lower bound and excludes its upper one, so that adjacent ranges merge. */
    private final RangeSet<Long> ranks;

    private RankSet(RangeSet<Long> ranks) {
        this.ranks = ranks;
    }

    /** Returns the ranks for which {@code column operator operand} is true. A string is a literal of {@code columnType}. */
    public static RankSet findMatches(
            PgType columnType,
            ComparisonOperator operator,
            @Nullable Object operand,
            PgType operandType,
            ZoneId timeZone) {
        RangeSet<Long> matches = TreeRangeSet.create();
        if (operand == null) {
            return new RankSet(matches);
        }
        Object bound = operand instanceof String text ? columnType.parseText(text, timeZone) : operand;
        LongToIntFunction order = createComparator(columnType, bound, operandType, timeZone);
        for (RankRange range : findMonotonicRanges(columnType, bound, timeZone)) {
            Range<Long> atLeast = findSuffix(range, rank -> order.applyAsInt(rank) >= 0);
            Range<Long> above = findSuffix(range, rank -> order.applyAsInt(rank) > 0);
            Range<Long> all = createRange(range.firstRank(), range.lastRank());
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
        return new RankSet(matches);
    }

    public static RankSet unionAll(List<RankSet> sets) {
        RangeSet<Long> union = TreeRangeSet.create();
        sets.forEach(set -> union.addAll(set.ranks));
        return new RankSet(union);
    }

    /** Returns {@link #ALL} if {@code sets} is empty. */
    public static RankSet intersectAll(List<RankSet> sets) {
        RangeSet<Long> intersection = TreeRangeSet.create(ALL.ranks);
        sets.forEach(set -> intersection.removeAll(set.ranks.complement()));
        return new RankSet(intersection);
    }

    public RankSet complement() {
        RangeSet<Long> others = TreeRangeSet.create(ALL.ranks);
        others.removeAll(ranks);
        return new RankSet(others);
    }

    /** Returns disjoint ranges in ascending order. */
    public List<RankRange> getRanges() {
        return ranks.asRanges().stream()
                .map(range -> new RankRange(
                        range.lowerEndpoint(), range.hasUpperBound() ? range.upperEndpoint() - 1 : Long.MAX_VALUE))
                .toList();
    }

    /** As {@link #getRanges}, for a condition on the time column, whose ranks are its stored values. */
    public List<TimeRange> getTimeRanges() {
        return getRanges().stream()
                .map(range -> new TimeRange(range.firstRank(), range.lastRank()))
                .toList();
    }

    private static Range<Long> createRange(long firstRank, long lastRank) {
        return Range.closed(firstRank, lastRank).canonical(DiscreteDomain.longs());
    }

    /**
     * Splits the ranks where their order against {@code bound} can reverse. A skipped local time, such as 02:30 in
     * spring, converts to a later instant than the 03:00 that follows it.
     */
    private static List<RankRange> findMonotonicRanges(PgType columnType, Object bound, ZoneId timeZone) {
        if (columnType == PgType.TIMESTAMP && bound instanceof Instant instant) {
            ZoneOffsetTransition transition = timeZone.getRules().nextTransition(instant.minus(TRANSITION_MARGIN));
            if (transition != null) {
                long rank = DateTimes.toEpochMicros(transition.getDateTimeAfter());
                return List.of(new RankRange(Long.MIN_VALUE, rank - 1), new RankRange(rank, Long.MAX_VALUE));
            }
        }
        return List.of(RankRange.ALL);
    }

    /** Finds the ranks that satisfy a monotonic predicate. A binary search needs no rounding rule for each type pair. */
    private static Range<Long> findSuffix(RankRange range, LongPredicate predicate) {
        long low = range.firstRank();
        long high = range.lastRank();
        while (low < high) {
            long middle = LongMath.mean(low, high);
            if (predicate.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return predicate.test(low) ? createRange(low, range.lastRank()) : Range.closedOpen(low, low);
    }

    /** Returns a function that compares a rank with {@code bound}, in the type that PostgreSQL would convert both to. */
    private static LongToIntFunction createComparator(
            PgType columnType, Object bound, PgType boundType, ZoneId timeZone) {
        boolean isTemporal =
                columnType == PgType.DATE || columnType == PgType.TIMESTAMP || columnType == PgType.TIMESTAMPTZ;
        LongFunction<LocalDateTime> toLocal = columnType == PgType.DATE
                ? rank -> LocalDate.ofEpochDay(Math.clamp(rank, -MAX_EPOCH_DAY, MAX_EPOCH_DAY))
                        .atStartOfDay()
                : DateTimes::toLocalDateTime;
        return switch (bound) {
            case Number number
            when columnType == PgType.FLOAT4 || columnType == PgType.FLOAT8 || columnType == PgType.NUMERIC -> {
                double nearest = number instanceof BigDecimal
                        ? (Double) Casts.castValue(number, PgType.NUMERIC, PgType.FLOAT8, timeZone)
                        : number.doubleValue();
                long boundRank = ColumnFilter.getRank(nearest);
                // A stored numeric stands for the shortest decimal of its double.
                int nearestOrder =
                        columnType == PgType.NUMERIC && (number instanceof BigDecimal || number instanceof Long)
                                ? BigDecimal.valueOf(nearest).compareTo(Casts.toBigDecimal(number))
                                : 0;
                yield rank -> rank == boundRank ? nearestOrder : Long.compare(rank, boundRank);
            }
            case Double _, Float _
            when !isTemporal -> {
                // Adding zero turns -0.0 into 0.0.
                double value = ((Number) bound).doubleValue() + 0.0;
                yield rank -> Double.compare((double) rank, value);
            }
            case Number number
            when !isTemporal -> {
                BigDecimal value = Casts.toBigDecimal(number);
                yield rank -> BigDecimal.valueOf(rank).compareTo(value);
            }
            case LocalDate _, LocalDateTime _, Instant _
            when columnType == PgType.TIMESTAMPTZ -> {
                long value = ColumnTypes.toKey(Casts.castValue(bound, boundType, columnType, timeZone));
                yield rank -> Long.compare(rank, value);
            }
            case Instant value
            when isTemporal ->
                rank -> DateTimes.toInstant(toLocal.apply(rank), timeZone).compareTo(value);
            case LocalDateTime value
            when isTemporal -> rank -> toLocal.apply(rank).compareTo(value);
            case LocalDate value when isTemporal -> rank -> toLocal.apply(rank).compareTo(value.atStartOfDay());
            default ->
                throw new ArimadbException(
                        ErrorCode.UNDEFINED_FUNCTION,
                        "cannot compare %s with %s".formatted(columnType.getSqlName(), boundType.getSqlName()));
        };
    }
}
