package io.arimadb.sql.query.relation;

import io.arimadb.expression.type.PgType;

/** A parameter of a {@link SqlFunction}. Passing NULL for an optional parameter selects its default. */
public record Parameter(String name, PgType type, boolean isRequired) {
    public static Parameter createRequired(String name, PgType type) {
        return new Parameter(name, type, true);
    }

    public static Parameter createOptional(String name, PgType type) {
        return new Parameter(name, type, false);
    }
}
