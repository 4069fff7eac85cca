package io.arimadb.expression.type;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Maps stored columns and their values to {@link PgType} and back. */
public final class ColumnTypes {
    private ColumnTypes() {}

    public static PgType toPgType(ColumnType type) {
        return switch (type) {
            case SMALLINT -> PgType.INT2;
            case INTEGER -> PgType.INT4;
            case BIGINT -> PgType.INT8;
            case REAL -> PgType.FLOAT4;
            case DOUBLE_PRECISION -> PgType.FLOAT8;
            case TIMESTAMP -> PgType.TIMESTAMP;
            case TIMESTAMPTZ -> PgType.TIMESTAMPTZ;
            case DATE -> PgType.DATE;
            case BOOLEAN -> PgType.BOOL;
            case TEXT -> PgType.TEXT;
            case DOUBLE_ARRAY -> PgType.FLOAT8_ARRAY;
            case INTEGER_ARRAY -> PgType.INT4_ARRAY;
            case TEXT_ARRAY -> PgType.TEXT_ARRAY;
        };
    }

    /** Returns the type to which a value for {@code column} is cast. */
    public static PgType getDeclaredType(Column column) {
        return column.declaredNumeric() ? PgType.NUMERIC : toPgType(column.type());
    }

    /** Returns the column that stores values of {@code type}. */
    public static Column createColumn(String name, PgType type, boolean notNull) {
        ColumnType columnType = switch (type) {
            case INT2 -> ColumnType.SMALLINT;
            case INT4 -> ColumnType.INTEGER;
            case INT8 -> ColumnType.BIGINT;
            case FLOAT4 -> ColumnType.REAL;
            case FLOAT8, NUMERIC -> ColumnType.DOUBLE_PRECISION;
            case TIMESTAMP -> ColumnType.TIMESTAMP;
            case TIMESTAMPTZ -> ColumnType.TIMESTAMPTZ;
            case DATE -> ColumnType.DATE;
            case BOOL -> ColumnType.BOOLEAN;
            case TEXT, VARCHAR, BPCHAR, NAME, UNKNOWN -> ColumnType.TEXT;
            case FLOAT8_ARRAY -> ColumnType.DOUBLE_ARRAY;
            case INT4_ARRAY -> ColumnType.INTEGER_ARRAY;
            case TEXT_ARRAY -> ColumnType.TEXT_ARRAY;
            default ->
                throw new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "column \"%s\" has type %s, which is not supported in a table"
                                .formatted(name, type.getSqlName()));
        };
        return new Column(name, columnType, notNull, type == PgType.NUMERIC);
    }

    /** Returns a stored value in the representation of {@link #toPgType}. */
    public static @Nullable Object getValue(ColumnVector vector, int rowIndex) {
        if (vector.isNull(rowIndex)) {
            return null;
        }
        return switch (vector.getType()) {
            case TEXT -> vector.getText(rowIndex);
            case DOUBLE_ARRAY, INTEGER_ARRAY, TEXT_ARRAY ->
                toPgType(vector.getType()).parseText(vector.getText(rowIndex), ZoneOffset.UTC);
            default -> decodeValue(vector.getType(), vector.getLongs()[rowIndex]);
        };
    }

    /** As {@link #getValue}, for the stored form of a non-null value of a fixed-width {@code type}. */
    public static Object decodeValue(ColumnType type, long stored) {
        return switch (type) {
            case SMALLINT -> (short) stored;
            case INTEGER -> (int) stored;
            case BIGINT -> stored;
            case REAL -> (float) Double.longBitsToDouble(stored);
            case DOUBLE_PRECISION -> Double.longBitsToDouble(stored);
            case TIMESTAMP -> DateTimes.toLocalDateTime(stored);
            case TIMESTAMPTZ -> DateTimes.toInstant(stored);
            case DATE -> LocalDate.ofEpochDay(stored);
            case BOOLEAN -> stored != 0;
            default -> throw new IllegalArgumentException(type + " is stored as text");
        };
    }

    /** Returns whether {@code stored} is the stored form of a value of the fixed-width {@code type}. */
    public static boolean isStorable(ColumnType type, long stored) {
        return switch (type) {
            case SMALLINT -> stored == (short) stored;
            case INTEGER -> stored == (int) stored;
            case BOOLEAN -> stored >>> 1 == 0;
            case DOUBLE_PRECISION -> stored == Double.doubleToLongBits(Double.longBitsToDouble(stored));
            case REAL -> stored == Double.doubleToLongBits((float) Double.longBitsToDouble(stored));
            case DATE -> DateTimes.isDayInRange(stored);
            case TIMESTAMP, TIMESTAMPTZ -> DateTimes.isDayInRange(Math.floorDiv(stored, DateTimes.MICROS_PER_DAY));
            default -> true;
        };
    }

    /** Appends a non-null value in the representation of {@link #toPgType}. */
    public static void appendValue(ColumnVector vector, Object value) {
        switch (value) {
            case String text -> vector.appendText(text);
            case List<?> elements ->
                vector.appendText(toPgType(vector.getType()).formatText(elements, ZoneOffset.UTC));
            case Boolean flag -> vector.appendLong(flag ? 1 : 0);
            case Number number when vector.getType().isFloatingPoint() -> vector.appendDouble(number.doubleValue());
            default -> vector.appendLong(toKey(value));
        }
    }

    /** Parses an inclusive bound of a time column. A date stands for its midnight, so a lower bound later in that day excludes it. */
    public static long parseBound(ColumnType timeType, String text, ZoneId timeZone, boolean isLowerBound) {
        long key = toKey(toPgType(timeType).parseText(text, timeZone));
        boolean isAfterMidnight = timeType == ColumnType.DATE
                && isLowerBound
                && toKey(PgType.TIMESTAMP.parseText(text, timeZone)) > key * DateTimes.MICROS_PER_DAY;
        return isAfterMidnight ? key + 1 : key;
    }

    /** Returns the stored form of an integer, date or timestamp. */
    public static long toKey(Object value) {
        return switch (value) {
            case LocalDate date -> date.toEpochDay();
            case LocalDateTime dateTime -> DateTimes.toEpochMicros(dateTime);
            case Instant instant -> DateTimes.toEpochMicros(instant);
            default -> ((Number) value).longValue();
        };
    }
}
