package io.arimadb.sql.query.relation;

import com.google.common.collect.ImmutableSet;
import io.arimadb.coordinator.catalog.DeletableSearches;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.util.List;

/** The columns of a table as queries see them. */
public final class TableColumns {
    /** The time column of a MADlib model or summary, which has no natural one. It is the last column, and hidden. */
    public static final String HIDDEN_KEY = DeletableSearches.FIT_ID_COLUMN;

    /** The possible first columns of MADlib's output tables, after the grouping column. In any other table the name is an ordinary one. */
    private static final ImmutableSet<String> MADLIB_FIRST_COLUMNS =
            ImmutableSet.of("ar_params", "ma_params", "mean", "input_table");

    private TableColumns() {}

    public static List<Column> getVisibleColumns(TableSchema schema) {
        if (!schema.hasTimeColumn()) {
            return schema.getNamedColumns();
        }
        List<Column> columns = schema.columns();
        int keyIndex = schema.timeColumnIndex();
        boolean isHidden = keyIndex > 0
                && MADLIB_FIRST_COLUMNS.contains(
                        columns.get(schema.getSeriesColumnIndex() == 0 ? 1 : 0).name())
                && keyIndex == columns.size() - 1
                && schema.getTimeColumn().name().equals(HIDDEN_KEY);
        return isHidden ? columns.subList(0, keyIndex) : columns;
    }

    public static boolean isMadlibOutput(TableSchema schema) {
        return getVisibleColumns(schema).size() < schema.getNamedColumns().size();
    }

    public static List<ResultColumn> getResultColumns(TableSchema schema) {
        return getVisibleColumns(schema).stream()
                .map(column -> new ResultColumn(
                        column.name(),
                        ColumnTypes.toPgType(column.type()),
                        column.declaredNumeric() ? ResultColumn.Kind.STORED_NUMERIC : ResultColumn.Kind.PLAIN))
                .toList();
    }
}
