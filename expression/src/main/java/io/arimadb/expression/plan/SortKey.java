package io.arimadb.expression.plan;

/** One term of an ORDER BY. */
public record SortKey(int columnIndex, boolean isDescending, boolean hasNullsFirst) {}
