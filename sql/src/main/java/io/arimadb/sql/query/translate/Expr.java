package io.arimadb.sql.query.translate;

import static java.util.stream.Collectors.joining;

import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A translated expression.
 *
 * @param sql DuckDB SQL of exactly its type, which needs no parentheses as an operand. Equal expressions have equal
 *     text, by which DuckDB matches them with the GROUP BY clause.
 * @param tree the expression that {@code sql} is printed from
 * @param literal the text of a string or number literal
 * @param fields the fields of a row constructor
 * @param resolver gives a type to a string literal, NULL or parameter that has none yet, and is otherwise null
 */
record Expr(
        String sql,
        BoundExpression tree,
        @Nullable String literal,
        List<Expr> fields,
        @Nullable Function<SqlType, Expr> resolver) {
    static final Expr NULL = createUntyped(
            new BoundExpression.Constant(null, SqlType.of(PgType.UNKNOWN)),
            null,
            type -> of(new BoundExpression.Constant(null, type), List.of()));

    /** Some translations repeat an operand, so nesting them grows the text exponentially. */
    private static final int MAX_SQL_LENGTH = 2 << 20;

    Expr {
        SqlLimits.checkLimit("the length of a translated expression", sql.length(), MAX_SQL_LENGTH);
    }

    /** {@code operands} are the translations of the children of {@code tree}, whose SQL is reused. */
    static Expr of(BoundExpression tree, List<Expr> operands) {
        IdentityHashMap<BoundExpression, String> sqlByOperand = new IdentityHashMap<>(operands.size());
        operands.forEach(operand -> sqlByOperand.put(operand.tree, operand.sql));
        return new Expr(new DuckDbPrinter(sqlByOperand).formatExpression(tree), tree, null, List.of(), null);
    }

    /** Returns an {@link BoundExpression.Opaque} expression. */
    static Expr of(String sql, SqlType type) {
        return new Expr(sql, new BoundExpression.Opaque(sql, type), null, List.of(), null);
    }

    /** Returns an expression whose type DuckDB has not necessarily inferred, by casting {@code sql}. */
    static Expr createTyped(String sql, SqlType type) {
        return of(DuckDbPrinter.formatTyped(sql, type), type);
    }

    static Expr createRow(List<Expr> fields) {
        Expr row = of("row(" + joinSql(fields, ", ") + ")", SqlType.of(PgType.RECORD));
        return new Expr(row.sql, row.tree, null, fields, null);
    }

    static Expr createPredicate(String sql) {
        return of("(" + sql + ")", SqlType.of(PgType.BOOL));
    }

    /** {@code leaf} has the type UNKNOWN, and is text if no context gives it another one. */
    static Expr createUntyped(BoundExpression leaf, @Nullable String literal, Function<SqlType, Expr> resolver) {
        return new Expr(of(leaf, List.of()).sql, leaf, literal, List.of(), resolver);
    }

    static List<BoundExpression> getTrees(List<Expr> expressions) {
        return expressions.stream().map(Expr::tree).toList();
    }

    static String joinSql(List<Expr> expressions, String separator) {
        return expressions.stream().map(Expr::sql).collect(joining(separator));
    }

    /** Returns this expression with an equivalent tree that workers can evaluate. */
    Expr withTree(BoundExpression newTree) {
        return new Expr(sql, newTree, literal, fields, resolver);
    }

    Expr withLiteral(@Nullable String newLiteral) {
        return new Expr(sql, tree, newLiteral, fields, resolver);
    }

    SqlType type() {
        return tree.type();
    }

    PgType getPgType() {
        return type().pgType();
    }

    boolean isUntyped() {
        return resolver != null;
    }
}
