package io.arimadb.storage;

import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.temporal.ChronoUnit;

/**
 * The type of a stored column. Timestamps count microseconds and dates count days, both since 1970-01-01. SQL
 * {@code numeric} is stored as {@link #DOUBLE_PRECISION}.
 */
public enum ColumnType {
    SMALLINT(1, "smallint"),
    INTEGER(2, "integer"),
    BIGINT(3, "bigint"),
    REAL(4, "real"),
    DOUBLE_PRECISION(5, "double precision"),
    TIMESTAMP(6, "timestamp without time zone"),
    TIMESTAMPTZ(7, "timestamp with time zone"),
    DATE(8, "date"),
    BOOLEAN(9, "boolean"),
    TEXT(10, "text"),
    DOUBLE_ARRAY(11, "double precision[]"),
    INTEGER_ARRAY(12, "integer[]"),
    TEXT_ARRAY(13, "text[]");

    private final int code;
    private final String sqlName;

    ColumnType(int code, String sqlName) {
        this.code = code;
        this.sqlName = sqlName;
    }

    /** The inverse of {@link #getCode()}. */
    public static ColumnType fromCode(int code) {
        for (ColumnType type : values()) {
            if (type.code == code) {
                return type;
            }
        }
        throw new CorruptDataException("unknown column type code " + code);
    }

    /** Returns the stable number that identifies this type in files and messages. */
    public int getCode() {
        return code;
    }

    public String getSqlName() {
        return sqlName;
    }

    public boolean isInteger() {
        return this == SMALLINT || this == INTEGER || this == BIGINT;
    }

    public boolean isFloatingPoint() {
        return this == REAL || this == DOUBLE_PRECISION;
    }

    /** Returns whether a model can be fitted to a column of this type. */
    public boolean isNumeric() {
        return isInteger() || isFloatingPoint();
    }

    /** Returns whether values are strings. An array is stored in PostgreSQL's text form, such as <code>{1,2}</code>. */
    public boolean isStoredAsText() {
        return this == TEXT || this == DOUBLE_ARRAY || this == INTEGER_ARRAY || this == TEXT_ARRAY;
    }

    public boolean isTemporal() {
        return this == TIMESTAMP || this == TIMESTAMPTZ || this == DATE;
    }

    /** Returns whether a time column can have this type. */
    public boolean isKeyType() {
        return isInteger() || isTemporal();
    }

    /** Returns whether the series column of a primary key can have this type. */
    public boolean isSeriesType() {
        return isInteger() || this == TEXT;
    }

    /** Formats a key of this type for an error message. A timestamptz is shown in UTC. */
    public String formatKey(long key) {
        return switch (this) {
            case TIMESTAMP -> formatTimestamp(key);
            case TIMESTAMPTZ -> formatTimestamp(key) + "+00";
            case DATE -> LocalDate.ofEpochDay(key).toString();
            default -> Long.toString(key);
        };
    }

    private static String formatTimestamp(long epochMicros) {
        var time = LocalDateTime.ofInstant(Instant.EPOCH.plus(epochMicros, ChronoUnit.MICROS), ZoneOffset.UTC);
        return time.toLocalDate() + " " + DateTimeFormatter.ISO_LOCAL_TIME.format(time);
    }
}
