package io.arimadb.sql.query;

import io.arimadb.sql.type.PgType;

/** The name and type of one column of a query result, view or function. */
public record ResultColumn(String name, PgType type) {}
