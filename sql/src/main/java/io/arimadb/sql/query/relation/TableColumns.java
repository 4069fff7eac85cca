package io.arimadb.sql.query.relation;

import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.type.ColumnTypes;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.util.List;

/** The columns of a table as queries see them. */
public final class TableColumns {
    /** The time column of a table that has no natural one, such as a MADlib model. It is the last column, and hidden. */
    public static final String HIDDEN_KEY = "_row_id";

    private TableColumns() {}

    public static List<Column> getVisibleColumns(TableSchema schema) {
        List<Column> columns = schema.columns();
        int keyIndex = schema.timeColumnIndex();
        boolean isHidden = keyIndex > 0
                && keyIndex == columns.size() - 1
                && schema.getTimeColumn().name().equals(HIDDEN_KEY);
        return isHidden ? columns.subList(0, keyIndex) : columns;
    }

    public static List<ResultColumn> getResultColumns(TableSchema schema) {
        return getVisibleColumns(schema).stream()
                .map(column ->
                        new ResultColumn(column.name(), ColumnTypes.toPgType(column.type()), column.declaredNumeric()))
                .toList();
    }
}
