package io.arimadb.sql.function;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.relation.RowType;
import io.arimadb.sql.query.relation.StatementScope;

/** The result row of a function that creates a table. */
record CreatedTable(String name, long rowCount) {
    static final RowType<CreatedTable> ROW_TYPE = new RowType<CreatedTable>()
            .withColumn("table_name", PgType.TEXT, CreatedTable::name)
            .withColumn("row_count", PgType.INT8, CreatedTable::rowCount);

    /** As {@link #checkName}, for a table that is created after a computation that may take long. */
    static String checkNewName(StatementScope scope, String name) {
        if (scope.getTables().findTable(checkName(name)).isPresent()) {
            throw new ArimadbException(ErrorCode.DUPLICATE_TABLE, "output table \"%s\" already exists".formatted(name));
        }
        return name;
    }

    /** Returns {@code name}, or throws if a query could not refer to a table of that name. */
    static String checkName(String name) {
        PgCatalog.checkTableName(name);
        return name;
    }
}
