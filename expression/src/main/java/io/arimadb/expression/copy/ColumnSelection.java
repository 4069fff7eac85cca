package io.arimadb.expression.copy;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** The columns of a table that an INSERT or COPY lists. A field is a position in that list. */
public record ColumnSelection(TableSchema schema, List<Integer> columnIndexes) {
    /** Resolves {@code columnNames}; an empty list selects all named columns. */
    public static ColumnSelection of(TableSchema schema, List<String> columnNames) {
        if (columnNames.isEmpty()) {
            return new ColumnSelection(
                    schema,
                    IntStream.range(0, schema.getNamedColumns().size()).boxed().toList());
        }
        Set<String> seenNames = new HashSet<>();
        for (String name : columnNames) {
            if (!seenNames.add(name)) {
                throw new ArimadbException(
                        ErrorCode.DUPLICATE_COLUMN, "column \"%s\" specified more than once".formatted(name));
            }
        }
        return new ColumnSelection(
                schema, columnNames.stream().map(schema::getColumnIndex).toList());
    }

    public List<Column> getColumns() {
        return Lists.transform(columnIndexes, schema.columns()::get);
    }

    public List<String> getColumnNames() {
        return Lists.transform(getColumns(), Column::name);
    }
}
