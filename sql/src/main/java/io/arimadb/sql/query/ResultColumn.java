package io.arimadb.sql.query;

import io.arimadb.sql.type.PgType;

/**
 * The name and type of one column of a query result, view or function.
 *
 * @param isStoredNumeric whether it has the values of a {@code numeric} column, which a client sees as {@code float8}
 */
public record ResultColumn(String name, PgType type, boolean isStoredNumeric) {
    public ResultColumn(String name, PgType type) {
        this(name, type, false);
    }

    /** Returns the type by whose rules the values convert. */
    public PgType getValueType() {
        return isStoredNumeric ? PgType.NUMERIC : type;
    }

    public ResultColumn withName(String newName) {
        return new ResultColumn(newName, type, isStoredNumeric);
    }
}
