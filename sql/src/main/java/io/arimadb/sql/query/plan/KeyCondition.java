package io.arimadb.sql.query.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.query.plan.Comparison.Operator;
import io.arimadb.sql.type.Casts;
import io.arimadb.sql.type.ColumnTypes;
import io.arimadb.sql.type.DateTimes;
import io.arimadb.sql.type.PgType;
import io.arimadb.storage.KeyRange;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.LongPredicate;
import java.util.function.LongToIntFunction;

/** A conjunction of comparisons on an integer, date or timestamp column. */
record KeyCondition(PgType columnType, List<Comparison> comparisons) {
    /** Returns exactly the keys that satisfy the condition, or empty if none does. */
    Optional<KeyRange> evaluate(Execution execution) {
        Optional<KeyRange> range = Optional.of(KeyRange.ALL);
        for (Comparison comparison : comparisons) {
            Value operand = comparison.operand().evaluate(execution);
            if (operand.object() == null) {
                return Optional.empty();
            }
            LongToIntFunction order = createComparator(operand, execution.getTimeZone());
            range = range.flatMap(keys -> restrictRange(keys, comparison.operator(), order));
        }
        return range;
    }

    private static Optional<KeyRange> restrictRange(KeyRange keys, Operator operator, LongToIntFunction order) {
        return switch (operator) {
            case GREATER -> findSuffix(keys, key -> order.applyAsInt(key) > 0);
            case GREATER_OR_EQUAL -> findSuffix(keys, key -> order.applyAsInt(key) >= 0);
            case LESS -> removeSuffix(keys, key -> order.applyAsInt(key) >= 0);
            case LESS_OR_EQUAL -> removeSuffix(keys, key -> order.applyAsInt(key) > 0);
            case EQUAL ->
                restrictRange(keys, Operator.GREATER_OR_EQUAL, order)
                        .flatMap(suffix -> restrictRange(suffix, Operator.LESS_OR_EQUAL, order));
        };
    }

    /** Finds the keys that satisfy a monotonic predicate. A binary search needs no rounding rule for each type pair. */
    private static Optional<KeyRange> findSuffix(KeyRange keys, LongPredicate predicate) {
        long low = keys.firstKey();
        long high = keys.lastKey();
        while (low < high) {
            long middle = LongMath.mean(low, high);
            if (predicate.test(middle)) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return predicate.test(low) ? Optional.of(new KeyRange(low, keys.lastKey())) : Optional.empty();
    }

    private static Optional<KeyRange> removeSuffix(KeyRange keys, LongPredicate predicate) {
        long lastKey =
                findSuffix(keys, predicate).map(suffix -> suffix.firstKey() - 1).orElse(keys.lastKey());
        return predicate.test(keys.firstKey()) ? Optional.empty() : Optional.of(new KeyRange(keys.firstKey(), lastKey));
    }

    /** Returns a function that compares a key with {@code operand}. */
    private LongToIntFunction createComparator(Value operand, ZoneId timeZone) {
        Value value = operand.object() instanceof String
                ? new Value(columnType, operand.castTo(columnType, timeZone))
                : operand;
        boolean isTemporal =
                columnType == PgType.DATE || columnType == PgType.TIMESTAMP || columnType == PgType.TIMESTAMPTZ;
        return switch (value.object()) {
            case Double _, Float _
            when !isTemporal -> {
                // Adding zero turns -0.0 into 0.0.
                double bound = ((Number) requireNonNull(value.object())).doubleValue() + 0.0;
                yield key -> Double.compare((double) key, bound);
            }
            case Number number
            when !isTemporal -> {
                BigDecimal bound = Casts.toBigDecimal(number);
                yield key -> BigDecimal.valueOf(key).compareTo(bound);
            }
            case Instant bound
            when columnType == PgType.TIMESTAMP ->
                key -> DateTimes.toInstant(DateTimes.toLocalDateTime(key), timeZone)
                        .compareTo(bound);
            case LocalDate _, LocalDateTime _, Instant _
            when isTemporal -> {
                boolean isDate = columnType == PgType.DATE;
                long bound = ColumnTypes.toKey(
                        requireNonNull(value.castTo(isDate ? PgType.TIMESTAMP : columnType, timeZone)));
                yield key ->
                        Long.compare(isDate ? LongMath.saturatedMultiply(key, DateTimes.MICROS_PER_DAY) : key, bound);
            }
            case null, default ->
                throw new ArimadbException(
                        ErrorCode.UNDEFINED_FUNCTION,
                        "cannot compare %s with %s"
                                .formatted(columnType.getSqlName(), value.type().getSqlName()));
        };
    }
}
