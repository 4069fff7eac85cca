package io.arimadb.expression.evaluator;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.function.NumericFunctions;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBuilder;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.ColumnType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Converts the values of {@link RowEvaluator}. They have the Java classes that {@link PgType} specifies, except that an exact
 * numeric is a {@link BigDecimal} of its type's scale, and any other numeric is a {@link Double}.
 */
public final class Values {
    private static final ImmutableMap<PgType, ColumnType> COLUMN_TYPES = ImmutableMap.<PgType, ColumnType>builder()
            .putAll(Maps.uniqueIndex(List.of(ColumnType.values()), ColumnTypes::toPgType))
            .put(PgType.VARCHAR, ColumnType.TEXT)
            .put(PgType.NUMERIC, ColumnType.DOUBLE_PRECISION)
            .buildOrThrow();

    private Values() {}

    /** Returns the type of the vectors that hold values of {@code type}, if there is one. */
    public static Optional<ColumnType> findVectorType(SqlType type) {
        boolean isPlain = type.equals(SqlType.of(type.pgType())) || type.equals(SqlType.STORED_NUMERIC);
        return Optional.ofNullable(isPlain ? COLUMN_TYPES.get(type.pgType()) : null);
    }

    /** Returns whether expressions can compute with values of {@code type}. */
    static boolean isSupported(SqlType type) {
        return type.isDecimal()
                || (findVectorType(type).isPresent() && !type.isArray())
                || Set.of(PgType.INTERVAL, PgType.TIME, PgType.UNKNOWN).contains(type.pgType());
    }

    static @Nullable Object getValue(ValueVector vector, int row) {
        if (vector.isNull(row)) {
            return null;
        }
        return vector.isText() ? vector.getText(row) : ColumnTypes.decodeValue(vector.type(), vector.longs()[row]);
    }

    /** Appends a value of the vector's {@code type}. An exact numeric is held as text. */
    public static void appendValue(VectorBuilder vector, ColumnType type, @Nullable Object value) {
        switch (value) {
            case null -> vector.appendNull();
            case String text -> vector.appendText(text);
            case Boolean flag -> vector.appendLong(flag ? 1 : 0);
            case BigDecimal decimal when type == ColumnType.TEXT -> vector.appendText(decimal.toPlainString());
            case Number number when type.isFloatingPoint() -> vector.appendDouble(number.doubleValue());
            default -> vector.appendLong(ColumnTypes.toKey(value));
        }
    }

    /** Returns {@code value}, a number of any class if {@code type} is numeric, as a value of {@code type}. */
    static Object normalizeNumeric(Object value, SqlType type) {
        if (type.pgType() != PgType.NUMERIC) {
            return value;
        }
        if (!type.isDecimal()) {
            return ((Number) value).doubleValue();
        }
        BigDecimal decimal = value instanceof Double inexact
                ? new BigDecimal(NumericFunctions.formatRounded(inexact, type.scale(), "HALF_UP"))
                : Casts.toBigDecimal((Number) value).setScale(type.scale(), RoundingMode.HALF_UP);
        if (decimal.precision() > SqlType.MAX_PRECISION) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "an exact numeric of more than %d digits is not supported; cast to double precision"
                            .formatted(SqlType.MAX_PRECISION));
        }
        return decimal;
    }

    /** Returns whether {@link #castValue} implements the cast, which must be a valid one. */
    static boolean canCast(SqlType source, SqlType target) {
        return source.isString()
                || target.isString()
                || source.pgType() != PgType.INTERVAL && source.pgType() != PgType.TIME;
    }

    static Object castValue(Object value, SqlType source, SqlType target, ZoneId timeZone) {
        if (value instanceof Boolean flag && target.isInteger()) {
            return flag ? 1 : 0;
        }
        if (value instanceof Integer number && target.pgType() == PgType.BOOL) {
            return number != 0;
        }
        if (value instanceof BigDecimal decimal && target.isString()) {
            return decimal.toPlainString();
        }
        if (value instanceof String text && target.pgType() == PgType.NUMERIC && !target.isDecimal()) {
            return Casts.parseInexactNumeric(text);
        }
        return normalizeNumeric(Casts.castValue(value, source.pgType(), target.pgType(), timeZone), target);
    }

    /** Converts between the classes of a function's signature in SQL and of the method that implements it. */
    static Object convertValue(Object value, SqlType target, ZoneId timeZone) {
        PgType source = switch (value) {
            case String _ -> PgType.TEXT;
            case Short _ -> PgType.INT2;
            case Integer _ -> PgType.INT4;
            case Long _ -> PgType.INT8;
            case Float _ -> PgType.FLOAT4;
            case Double _ -> target.pgType() == PgType.NUMERIC ? PgType.NUMERIC : PgType.FLOAT8;
            case BigDecimal _ -> PgType.NUMERIC;
            case LocalDate _ -> PgType.DATE;
            default -> target.pgType();
        };
        return normalizeNumeric(Casts.castValue(value, source, target.pgType(), timeZone), target);
    }

    /** Compares two values of one type other than interval. */
    @SuppressWarnings("unchecked") // Each remaining class is comparable with itself.
    static int compareValues(Object left, Object right) {
        return switch (left) {
            case String text -> ValueVector.compareTexts(text, (String) right);
            case Double _, Float _ ->
                Long.compare(
                        ColumnFilter.getRank(((Number) left).doubleValue()),
                        ColumnFilter.getRank(((Number) right).doubleValue()));
            default -> ((Comparable<Object>) left).compareTo(right);
        };
    }
}
