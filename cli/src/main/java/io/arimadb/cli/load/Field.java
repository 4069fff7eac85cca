package io.arimadb.cli.load;

import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.storage.ColumnType;
import org.jspecify.annotations.Nullable;

/**
 * A column of the table and the index of the file's column that fills it.
 *
 * @param isIdentifier whether the column identifies a series, and --column-type does not confirm that it holds numbers
 * @param isDeclaredNumeric whether the column is a {@code numeric}, which refuses a value that its double would change
 * @param timeParser null unless the column has times, and is not the time column
 */
record Field(
        int index,
        ColumnType type,
        int source,
        boolean isKey,
        boolean isIdentifier,
        boolean isDeclaredNumeric,
        @Nullable SecondaryTimeParser timeParser) {
    PgType getPgType() {
        return ColumnTypes.toPgType(type);
    }
}
