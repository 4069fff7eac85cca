package io.arimadb.expression.bound;

import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable expression whose names, overloads and types are resolved by PostgreSQL's rules. As in PostgreSQL, BETWEEN is an
 * {@link And} of two comparisons, since each bound is compared in its own type, and a simple CASE is a searched one.
 */
public sealed interface BoundExpression {
    SqlType type();

    /** A column of the FROM item {@code relationAlias}, which is unique among the items in scope. */
    record ColumnReference(String relationAlias, String name, SqlType type) implements BoundExpression {}

    /** The column at {@code index} in the input of a worker's operator. */
    record InputColumn(int index, SqlType type) implements BoundExpression {}

    /**
     * A literal. That of a date, timestamp or interval is a {@link Cast} of its text, which each execution parses in its session.
     *
     * @param value of the Java class that {@link PgType} specifies, or null for NULL
     */
    record Constant(@Nullable Object value, SqlType type) implements BoundExpression {}

    /** A value that is supplied once for each execution. */
    record Parameter(String name, SqlType type) implements BoundExpression {}

    /**
     * A conversion between types that are not arrays, or of a string to an array of text.
     *
     * @param isForComparison whether the enclosing {@link Comparison} or {@link In} added it to reach its operands' common type
     */
    record Cast(BoundExpression operand, SqlType type, boolean isForComparison) implements BoundExpression {}

    /**
     * A call of a scalar function or operator, whose arguments have the types of the overload's parameters.
     *
     * @param template its DuckDB SQL, in the notation of functions.txt
     * @param parameterCount less than the number of arguments if the last parameter is variadic and takes several
     */
    record FunctionCall(String name, List<BoundExpression> arguments, SqlType type, String template, int parameterCount)
            implements BoundExpression {}

    /** The result of the first branch whose condition is true, or else {@code defaultResult}. All results have one type. */
    record Case(List<Branch> branches, BoundExpression defaultResult) implements BoundExpression {
        /** {@code WHEN condition THEN result}. */
        public record Branch(BoundExpression condition, BoundExpression result) {}

        @Override
        public SqlType type() {
            return defaultResult.type();
        }
    }

    /** An expression that only DuckDB can evaluate, such as a subquery, an aggregate or a window function. */
    record Opaque(String sql, SqlType type) implements BoundExpression {}

    /** An expression that is true, false or NULL. */
    sealed interface Predicate extends BoundExpression {
        @Override
        default SqlType type() {
            return SqlType.of(PgType.BOOL);
        }
    }

    /** {@code left operator right}. */
    record Comparison(BoundExpression left, ComparisonOperator operator, BoundExpression right) implements Predicate {}

    /** A conjunction. Without operands it is true. */
    record And(List<BoundExpression> operands) implements Predicate {}

    /** A disjunction. */
    record Or(List<BoundExpression> operands) implements Predicate {}

    /** A negation. */
    record Not(BoundExpression operand) implements Predicate {}

    /** {@code operand IS NULL}, or {@code operand IS NOT NULL} if {@code isNegated}. */
    record IsNull(BoundExpression operand, boolean isNegated) implements Predicate {}

    /** A list of several candidates that read no column, converted to one type with the operand. Any other list is an {@link Or}. */
    record In(BoundExpression operand, List<BoundExpression> candidates) implements Predicate {}
}
