package io.arimadb.storage;

/** A column of a table. Every column except the time column is nullable. */
public record Column(String name, ColumnType type) {}
