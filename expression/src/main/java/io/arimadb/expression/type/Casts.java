package io.arimadb.expression.type;

import com.google.common.base.CharMatcher;
import com.google.common.collect.ImmutableList;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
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

    private static final int FLOAT_DIGIT_COUNT = 6;
    /** The digits that survive a round trip through a double. */
    public static final int DOUBLE_DIGIT_COUNT = 15;

    /** The least positive double to which two integers round. */
    public static final double MIN_AMBIGUOUS_INTEGER = 0x1p53;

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
        PgType sourceElement = sourceType.getElementType();
        PgType targetElement = targetType.getElementType();
        if (value instanceof List<?> elements && sourceElement != null && targetElement != null) {
            return elements.stream()
                    .map(element -> element == null ? null : castValue(element, sourceElement, targetElement, timeZone))
                    .toList();
        }
        if (value instanceof String text) {
            return targetType.parseText(
                    sourceType == PgType.BPCHAR ? CharMatcher.is(' ').trimTrailingFrom(text) : text, timeZone);
        }
        Object result = switch (targetType) {
            case TEXT, VARCHAR, BPCHAR, NAME ->
                value instanceof Boolean ? value.toString() : sourceType.formatText(value, timeZone);
            default ->
                value instanceof Number number
                        ? castNumber(number, sourceType, targetType)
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

    /** Returns the significant digits that a cast of the floating-point {@code type} to numeric keeps. */
    public static int getNumericDigitCount(PgType type) {
        return type == PgType.FLOAT4 ? FLOAT_DIGIT_COUNT : DOUBLE_DIGIT_COUNT;
    }

    public static BigDecimal roundDigits(double value, int digitCount) {
        return new BigDecimal(value, new MathContext(digitCount, RoundingMode.HALF_EVEN)).stripTrailingZeros();
    }

    /**
     * Returns the decimal that a finite numeric in a double stands for. A function's result can be one unit in the last place
     * off, so that log(1000) is 2.9999999999999996. Beyond 10^12, such a unit may be a digit of the data.
     */
    public static BigDecimal removeBinaryError(double value) {
        BigDecimal rounded = roundDigits(value, DOUBLE_DIGIT_COUNT);
        return Math.abs(value) < 1e12 && Math.abs(rounded.doubleValue() - value) <= Math.ulp(value)
                ? rounded
                : BigDecimal.valueOf(value);
    }

    /** Returns whether the double that is nearest to {@code value} prints as the same number. */
    public static boolean fitsInDouble(BigDecimal value) {
        double rounded = value.doubleValue();
        return Double.isFinite(rounded) && BigDecimal.valueOf(rounded).compareTo(value) == 0;
    }

    /** Refuses an exact numeric that is about to be held in a double, where it could equal another number. */
    public static void checkFitsInDouble(@Nullable Object numeric) {
        if (numeric instanceof BigDecimal value && !fitsInDouble(value)) {
            throw createPrecisionError(value);
        }
    }

    public static ArimadbException createPrecisionError(BigDecimal value) {
        return new ArimadbException(
                ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                "numeric value %s would be rounded to %s; use bigint or text to keep its digits, or double precision to round it"
                        .formatted(TextValues.quoteForMessage(value.toString()), value.doubleValue()));
    }

    /** Returns whether the nearest double of {@code value} stands for several integers, and prints as another number. */
    public static boolean roundsIntegerDigits(BigDecimal value) {
        return Math.abs(value.doubleValue()) >= MIN_AMBIGUOUS_INTEGER && !fitsInDouble(value);
    }

    /** Parses {@code text} for a cast to a numeric that is held in a double. An integer that the double would round is refused. */
    public static double parseInexactNumeric(String text) {
        Number number = (Number) PgType.NUMERIC.parseText(text, ZoneOffset.UTC);
        if (number instanceof BigDecimal decimal && decimal.scale() == 0 && roundsIntegerDigits(decimal)) {
            throw createPrecisionError(decimal);
        }
        return number.doubleValue();
    }

    public static ArimadbException createInexactComparisonError(BigDecimal value) {
        return new ArimadbException(
                ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                "a computed numeric has %d significant digits, and cannot be compared exactly at %s; compare a column itself, compute in bigint or numeric(38), or cast to double precision to round"
                        .formatted(DOUBLE_DIGIT_COUNT, value.toPlainString()));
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

    private static @Nullable Object castNumber(Number number, PgType sourceType, PgType targetType) {
        boolean isFiniteFloat = isFloatingPoint(number) && isFinite(number);
        boolean isNumericInDouble = isFiniteFloat && sourceType == PgType.NUMERIC;
        Number roundedOperand = isNumericInDouble ? removeBinaryError(number.doubleValue()) : number;
        // A numeric has no negative zero.
        Number operand = isNumericInDouble ? toBigDecimal(number) : number;
        return switch (targetType) {
            case INT2 -> (short) roundToInteger(roundedOperand, targetType);
            case INT4 -> (int) roundToInteger(roundedOperand, targetType);
            case INT8 -> roundToInteger(roundedOperand, targetType);
            case FLOAT4 -> checkFloatingPointRange(operand, operand.floatValue(), targetType);
            case FLOAT8 -> checkFloatingPointRange(operand, operand.doubleValue(), targetType);
            case NUMERIC ->
                isFiniteFloat
                        ? roundDigits(number.doubleValue(), getNumericDigitCount(sourceType))
                        : isFinite(number) ? toBigDecimal(number) : (Object) number.doubleValue();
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
