package io.arimadb.storage;

/**
 * A column of a table.
 *
 * @param notNull whether it was declared NOT NULL; the time column holds no NULL either way
 * @param declaredNumeric whether it was declared {@code numeric}, so that binary COPY accepts that type's format
 */
public record Column(String name, ColumnType type, boolean notNull, boolean declaredNumeric) {
    public Column(String name, ColumnType type) {
        this(name, type, false, false);
    }
}
