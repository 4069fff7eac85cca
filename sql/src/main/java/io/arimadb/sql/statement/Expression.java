package io.arimadb.sql.statement;

import io.arimadb.expression.type.PgType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A value in INSERT or DELETE. Only {@link Computed} needs the query engine. */
public sealed interface Expression {
    /** A constant. Strings and NULL have the type UNKNOWN. */
    record Literal(@Nullable Object value, PgType type) implements Expression {}

    /** A parameter; {@code $1} has index 0. */
    record Parameter(int index) implements Expression {}

    /** A cast to a type without modifiers. */
    record Cast(Expression operand, PgType type) implements Expression {}

    /** Any other expression: a column of {@link Statement.ExpressionStatement#computedQuery()}. */
    record Computed(int columnIndex, String sql, List<Integer> parameterIndexes) implements Expression {}
}
