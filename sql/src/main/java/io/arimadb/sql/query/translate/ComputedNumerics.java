package io.arimadb.sql.query.translate;

import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;

/**
 * Makes the comparison of a computed numeric fail where it would round the integer digits of an exact number. Unlike a stored numeric,
 * the computed double may be rounded already, so no exact result exists.
 */
final class ComputedNumerics {
    private static final SqlType NUMERIC = SqlType.of(PgType.NUMERIC);

    private ComputedNumerics() {}

    /**
     * Converts {@code value} for the comparison {@code value operator other}. A constant fails only for a row that it ties with. Any other
     * operand of an equality is checked alone, so that joins and subqueries can still hash it.
     */
    static Expr convertOperand(Expr value, ComparisonOperator operator, Expr other) {
        if (isComputed(value) && isConstant(other) && mayRound(other)) {
            // The call is strict, but the value must stay what it is beside a NULL, as for IS DISTINCT FROM.
            Expr bound = StoredNumerics.createCase(
                    Comparisons.testNull(other, /* isNegated= */ false),
                    CastTranslator.castValue(Literals.createNumber("0"), other.type()),
                    other);
            return StoredNumerics.createCall("java_check_against_bound({0}, {1}::VARCHAR)", NUMERIC, value, bound);
        }
        boolean isEquality = operator == ComparisonOperator.EQUAL || !operator.isIntervalBound();
        return isEquality && !isConstant(value) ? convertEqualityOperand(value, other) : value;
    }

    /** Returns {@code value}, which fails if {@code other} is computed and the conversion to its type would round integer digits. */
    static Expr convertEqualityOperand(Expr value, Expr other) {
        return isComputed(other) && mayRound(value)
                ? StoredNumerics.convertNumber(value, "java_convert_equality_operand({0}::VARCHAR)", NUMERIC)
                : value;
    }

    /** Returns whether {@code value} is computed and {@code other} is a literal that {@link #convertEqualityOperand} would refuse for every row. */
    static boolean isComparedWithRoundedLiteral(Expr value, Expr other) {
        return isComputed(value)
                && removeCasts(other.tree()) instanceof BoundExpression.Constant constant
                && constant.value() instanceof Number
                && mayRound(other);
    }

    private static boolean isComputed(Expr value) {
        return value.type().equals(NUMERIC) && !(value.tree() instanceof BoundExpression.Constant);
    }

    private static boolean isConstant(Expr value) {
        BoundExpression leaf = removeCasts(value.tree());
        return leaf instanceof BoundExpression.Constant || leaf instanceof BoundExpression.Parameter;
    }

    private static boolean mayRound(Expr value) {
        if (!value.type().isDecimal() && value.getPgType() != PgType.INT8) {
            return false;
        }
        return !(removeCasts(value.tree()) instanceof BoundExpression.Constant constant
                        && constant.value() instanceof Number number
                        && Casts.isFinite(number))
                || Casts.roundsIntegerDigits(Casts.toBigDecimal(number));
    }

    private static BoundExpression removeCasts(BoundExpression tree) {
        return tree instanceof BoundExpression.Cast cast ? removeCasts(cast.operand()) : tree;
    }
}
