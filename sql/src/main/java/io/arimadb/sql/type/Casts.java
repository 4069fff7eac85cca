package io.arimadb.sql.type;

import com.google.common.collect.ImmutableList;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's assignment casts between the Java representations of {@link PgType}. */
public final class Casts {
    /** In each list, a type converts implicitly to all later ones. */
    private static final ImmutableList<ImmutableList<PgType>> WIDENING_ORDERS = ImmutableList.of(
            ImmutableList.of(PgType.INT2, PgType.INT4, PgType.INT8, PgType.NUMERIC, PgType.FLOAT4, PgType.FLOAT8),
            ImmutableList.of(PgType.INT2, PgType.INT4, PgType.INT8, PgType.OID),
            ImmutableList.of(PgType.DATE, PgType.TIMESTAMP, PgType.TIMESTAMPTZ),
            ImmutableList.of(PgType.TIME, PgType.INTERVAL),
            ImmutableList.of(PgType.CHAR, PgType.BPCHAR, PgType.NAME, PgType.VARCHAR, PgType.TEXT));

    private Casts() {}

    /** Returns whether a value converts without a written cast. */
    public static boolean isImplicit(PgType source, PgType target) {
        PgType sourceElement = source.getElementType();
        PgType targetElement = target.getElementType();
        if (sourceElement != null && targetElement != null) {
            return isImplicit(sourceElement, targetElement);
        }
        return source == target
                || source == PgType.UNKNOWN
                || WIDENING_ORDERS.stream()
                        .anyMatch(order -> order.contains(source) && order.indexOf(source) < order.indexOf(target));
    }

    /** Returns the one of {@code types} to which all convert implicitly. */
    public static Optional<PgType> findCommonType(Set<PgType> types) {
        return types.stream()
                .filter(target -> types.stream().allMatch(source -> isImplicit(source, target)))
                .findAny();
    }

    /** Converts a non-null {@code value} of {@code sourceType}. A string is parsed as a literal of the target type. */
    public static Object castValue(Object value, PgType sourceType, PgType targetType, ZoneId timeZone) {
        if (sourceType == targetType) {
            return value;
        }
        if (value instanceof String text) {
            return targetType.parseText(text, timeZone);
        }
        Object result = switch (targetType) {
            case TEXT, VARCHAR, BPCHAR, NAME ->
                value instanceof Boolean ? value.toString() : sourceType.formatText(value, timeZone);
            default ->
                value instanceof Number number
                        ? castNumber(
                                sourceType == PgType.NUMERIC && isFinite(number) ? toBigDecimal(number) : number,
                                targetType)
                        : castDateTime(value, targetType, timeZone);
        };
        if (result == null) {
            throw new ArimadbException(
                    ErrorCode.DATATYPE_MISMATCH,
                    "cannot cast value " + TextValues.quoteForMessage(sourceType.formatText(value, timeZone))
                            + " of type " + sourceType.getSqlName() + " to " + targetType.getSqlName());
        }
        return result;
    }

    public static boolean isFinite(Number number) {
        return !isFloatingPoint(number) || Double.isFinite(number.doubleValue());
    }

    /** Converts a finite number; a floating-point value gives its shortest decimal. */
    public static BigDecimal toBigDecimal(Number number) {
        if (number instanceof BigDecimal decimal) {
            return decimal;
        }
        BigDecimal decimal = new BigDecimal(number.toString());
        return isFloatingPoint(number) ? decimal.stripTrailingZeros() : decimal;
    }

    private static boolean isFloatingPoint(Number number) {
        return number instanceof Double || number instanceof Float;
    }

    private static @Nullable Object castNumber(Number number, PgType targetType) {
        return switch (targetType) {
            case INT2 -> (short) roundToInteger(number, targetType);
            case INT4 -> (int) roundToInteger(number, targetType);
            case INT8 -> roundToInteger(number, targetType);
            case FLOAT4 -> checkFloatingPointRange(number, number.floatValue(), targetType);
            case FLOAT8 -> checkFloatingPointRange(number, number.doubleValue(), targetType);
            case NUMERIC -> isFinite(number) ? toBigDecimal(number) : (Object) number.doubleValue();
            default -> null;
        };
    }

    private static long roundToInteger(Number number, PgType targetType) {
        if (number instanceof Long || number instanceof Integer) {
            return TextValues.checkIntegerRange(number.longValue(), targetType);
        }
        RoundingMode mode = isFloatingPoint(number) ? RoundingMode.HALF_EVEN : RoundingMode.HALF_UP;
        try {
            BigDecimal exact = isFloatingPoint(number) ? new BigDecimal(number.doubleValue()) : toBigDecimal(number);
            return TextValues.checkIntegerRange(exact.setScale(0, mode).longValueExact(), targetType);
        } catch (ArithmeticException | NumberFormatException e) {
            throw TextValues.createRangeError(targetType, number.toString());
        }
    }

    private static Number checkFloatingPointRange(Number source, Number result, PgType targetType) {
        boolean isOverflow = !isFinite(result) && isFinite(source);
        if (isOverflow || (result.doubleValue() == 0 && toBigDecimal(source).signum() != 0)) {
            throw TextValues.createRangeError(targetType, source.toString());
        }
        return result;
    }

    private static @Nullable Object castDateTime(Object value, PgType targetType, ZoneId timeZone) {
        LocalDateTime dateTime = switch (value) {
            case LocalDate date -> date.atStartOfDay();
            case LocalDateTime local -> local;
            case Instant instant -> LocalDateTime.ofInstant(instant, timeZone);
            default -> null;
        };
        if (dateTime == null) {
            return null;
        }
        return switch (targetType) {
            case DATE -> dateTime.toLocalDate();
            case TIME -> dateTime.toLocalTime();
            case TIMESTAMP -> dateTime;
            case TIMESTAMPTZ -> value instanceof Instant ? value : DateTimes.toInstant(dateTime, timeZone);
            default -> null;
        };
    }
}
