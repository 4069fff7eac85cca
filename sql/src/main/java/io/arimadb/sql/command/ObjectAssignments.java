package io.arimadb.sql.command;

import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.PreparedQuery;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.ResultColumn;
import java.util.ArrayList;
import java.util.List;

/** A query returns the name of a {@code regclass} or {@code regtype} value, but only a text column takes that name. */
final class ObjectAssignments {
    private ObjectAssignments() {}

    /**
     * Returns {@code query}, which was prepared from {@code sql}, or a query that has the oids for the other columns.
     *
     * @param targetTypes the type that each result column is assigned to or compared with
     */
    static PreparedQuery selectOids(
            PreparedQuery query, String sql, List<PgType> targetTypes, QueryEngine engine, QueryContext context) {
        List<String> names = new ArrayList<>();
        List<String> values = new ArrayList<>();
        for (ResultColumn column : query.getColumns()) {
            boolean needsOid =
                    column.kind() == ResultColumn.Kind.OBJECT_NAME && targetTypes.get(names.size()) != PgType.TEXT;
            names.add("column_" + names.size());
            values.add(names.getLast() + (needsOid ? "::bigint" : ""));
        }
        return values.equals(names)
                ? query
                : engine.prepare(
                        "SELECT " + String.join(", ", values) + " FROM (" + sql + "\n) AS assigned("
                                + String.join(", ", names) + ")",
                        query.getParameterTypes(),
                        context);
    }
}
