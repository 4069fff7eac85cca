package io.arimadb.sql.query;

import io.arimadb.expression.type.PgType;

/** The name and type of one column of a query result, view or function. */
public record ResultColumn(String name, PgType type, Kind kind) {
    /** What the values stand for, if a client sees them in another type. */
    public enum Kind {
        PLAIN,
        /** The values of a {@code numeric} column, as {@code float8}. */
        STORED_NUMERIC,
        /** Times of one of {@link RowCursor#getTimeTypes}, as text. */
        TIME_TEXT,
        /** Such times, merged with other text. */
        MIXED_TIME_TEXT,
        /** The values of {@code regclass}, {@code regtype} or {@code regnamespace}, as text. */
        OBJECT_NAME
    }

    public ResultColumn(String name, PgType type) {
        this(name, type, Kind.PLAIN);
    }

    /** Returns the type by whose rules the values convert. */
    public PgType getValueType() {
        return kind == Kind.STORED_NUMERIC ? PgType.NUMERIC : type;
    }

    public ResultColumn withName(String newName) {
        return new ResultColumn(newName, type, kind);
    }
}
