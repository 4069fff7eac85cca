package io.arimadb.sql.query.plan;

import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.ScanSource;
import java.util.List;

/** A table, view or function call in a query, with the work that was pushed down to it. */
interface Source {
    List<ResultColumn> getColumns();

    /** Returns the type with which expressions compute on each column. */
    default List<SqlType> getTypes() {
        return getColumns().stream()
                .map(column -> column.kind() == ResultColumn.Kind.TIME_TEXT
                        ? SqlType.TIME_TEXT
                        : SqlType.ofScanned(column.type()))
                .toList();
    }

    /** Evaluates the arguments, performs the side effects, and returns the rows. Called once per execution. */
    ScanSource open(Execution execution);
}
