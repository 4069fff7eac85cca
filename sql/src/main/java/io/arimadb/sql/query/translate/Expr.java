package io.arimadb.sql.query.translate;

import static java.util.stream.Collectors.joining;

import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.type.PgType;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A translated expression.
 *
 * @param sql DuckDB SQL of exactly {@code type}, which needs no parentheses as an operand. Equal expressions have equal
 *     text, by which DuckDB matches them with the GROUP BY clause.
 * @param literal the text of a string or number literal
 * @param fields the fields of a row constructor
 * @param resolver gives a type to a string literal, NULL or parameter that has none yet, and is otherwise null
 */
record Expr(
        String sql,
        SqlType type,
        @Nullable String literal,
        List<Expr> fields,
        @Nullable Function<SqlType, Expr> resolver) {
    static final Expr NULL = createUntyped("NULL::VARCHAR", null, type -> of("NULL::" + type.getDuckDbName(), type));

    /** Some translations repeat an operand, so nesting them grows the text exponentially. */
    private static final int MAX_SQL_LENGTH = 2 << 20;

    Expr {
        SqlLimits.checkLimit("the length of a translated expression", sql.length(), MAX_SQL_LENGTH);
    }

    static Expr of(String sql, SqlType type) {
        return new Expr(sql, type, null, List.of(), null);
    }

    /** Returns an expression whose type DuckDB has not necessarily inferred, by casting {@code sql}. */
    static Expr createTyped(String sql, SqlType type) {
        return of(
                type.pgType() == PgType.RECORD ? "(" + sql + ")" : "CAST(" + sql + " AS " + type.getDuckDbName() + ")",
                type);
    }

    static Expr createPredicate(String sql) {
        return of("(" + sql + ")", SqlType.of(PgType.BOOL));
    }

    /** {@code textSql} is its value if no context gives it a type. */
    static Expr createUntyped(String textSql, @Nullable String literal, Function<SqlType, Expr> resolver) {
        return new Expr(textSql, SqlType.of(PgType.UNKNOWN), literal, List.of(), resolver);
    }

    static String joinSql(List<Expr> expressions, String separator) {
        return expressions.stream().map(Expr::sql).collect(joining(separator));
    }

    PgType getPgType() {
        return type.pgType();
    }

    boolean isUntyped() {
        return resolver != null;
    }
}
