package io.arimadb.sql.query.translate;

import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;

/**
 * Defers the error of a subquery's column to the places that read it, where the outer query may guard it. The subquery returns a
 * list of the value, which is empty after an error.
 */
final class DeferredColumns {
    /** A field of a SELECT in FROM or WITH, whose computed columns are deferred. */
    static final String DEFERS_ERRORS = "defers_errors";

    /** A field of a FROM item, whose deferred columns no subquery may read. DuckDB would not match such a reference with a grouping key. */
    static final String FORBIDS_CORRELATION = "forbids_correlation";

    private static final String CHECK_FUNCTION = "java_check_computed";

    private DeferredColumns() {}

    /** Returns {@code column} unchanged unless it is computed and DuckDB's TRY accepts it. */
    static Query.Column deferError(Query.Column column) {
        Expr value = column.value();
        if (value.isUntyped()
                || value.tree() instanceof BoundExpression.ColumnReference
                || value.tree() instanceof BoundExpression.Constant
                || value.getPgType() == PgType.RECORD
                || SubqueryTranslator.mayContainSubquery(value.sql())
                || SubqueryTranslator.mayBeVolatile(value.sql())) {
            return column;
        }
        Expr list = Expr.of("coalesce(TRY(list_value(%s)), [])".formatted(value.sql()), value.type());
        return new Query.Column(column.name(), list, list, /* isDeferred= */ true);
    }

    /** Returns the value in {@code listSql}, the reference to a deferred column. An outer join makes that NULL. */
    static Expr readValue(String listSql, SqlType type) {
        return Expr.of("list_extract(%1$s, %2$s(len(%1$s)))".formatted(listSql, CHECK_FUNCTION), type);
    }

    static boolean readsDeferredColumn(Expr value) {
        return value.sql().contains(CHECK_FUNCTION);
    }
}
