package io.arimadb.sql.query.translate;

import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;

/**
 * Makes the comparison of a stored numeric with an exact number exact. The stored double stands for its shortest decimal, so a number
 * of more than 15 digits can lie between two stored values. It is replaced by a double that gives the comparison the same result.
 */
final class StoredNumerics {
    private static final SqlType DOUBLE = SqlType.of(PgType.FLOAT8);
    private static final SqlType TEXT = SqlType.of(PgType.TEXT);

    /** Adding this fraction of a normal double's magnitude to it gives the next double. */
    private static final double SUCCESSOR_FRACTION = Math.nextUp(0x1p-53);

    /** Replaces a number that no stored value equals. It exceeds every exact number, so a stored value that equals it can be doubled. */
    private static final double UNSTORABLE_KEY = 1e300;

    private StoredNumerics() {}

    static boolean needsConversion(Expr left, Expr right) {
        return (isStored(left) && mayRound(right)) || (isStored(right) && mayRound(left));
    }

    static Expr convertLeftOperand(Expr left, String operator, Expr right) {
        return convertOperand(left, ComparisonOperator.findBySymbol(operator).orElseThrow(), right);
    }

    static Expr convertRightOperand(Expr left, String operator, Expr right) {
        return convertOperand(
                right, ComparisonOperator.findBySymbol(operator).orElseThrow().swapOperands(), left);
    }

    /** Converts {@code value} for the comparison {@code value operator other}. */
    private static Expr convertOperand(Expr value, ComparisonOperator operator, Expr other) {
        if (!needsConversion(value, other)) {
            return value;
        }
        if (!isStored(value)) {
            return convertExactNumber(value, operator);
        }
        return operator == ComparisonOperator.EQUAL || !operator.isIntervalBound() ? avoidUnstorableKey(value) : value;
    }

    private static boolean isStored(Expr value) {
        return value.type().equals(SqlType.STORED_NUMERIC);
    }

    /** Returns whether {@code value} is an exact number that can have more digits than a double keeps. */
    private static boolean mayRound(Expr value) {
        boolean isExact = value.type().isDecimal() || value.getPgType() == PgType.INT8;
        if (value.literal() == null || !(isExact || value.isUntyped())) {
            return isExact;
        }
        return PgType.NUMERIC.parseText(value.literal(), ZoneOffset.UTC) instanceof BigDecimal number
                && Literals.getNumericType(number).isDecimal()
                && number.precision() > Casts.DOUBLE_DIGIT_COUNT;
    }

    private static Expr avoidUnstorableKey(Expr stored) {
        Expr value = CastTranslator.castValue(stored, DOUBLE);
        return createCase(
                Comparisons.compareValues(value, "=", createDouble(UNSTORABLE_KEY)),
                createDouble(2 * UNSTORABLE_KEY),
                value);
    }

    /** Only the casts through text are correctly rounded for any number of digits. They are slow, so a row's short number avoids them. */
    private static Expr convertExactNumber(Expr value, ComparisonOperator operator) {
        Expr exact = CastTranslator.castToNumeric(value);
        Expr nearest = CastTranslator.castValue(CastTranslator.castValue(exact, TEXT), DOUBLE);
        // The shortest decimal has no more fractional digits than the number that was rounded.
        Expr shortest = CastTranslator.castValue(CastTranslator.castValue(nearest, TEXT), exact.type());
        Expr step = Call.callFunction("*", Call.callFunction("abs", nearest), createDouble(SUCCESSOR_FRACTION));
        Expr converted = switch (operator) {
            case LESS, GREATER_OR_EQUAL ->
                createCase(
                        Comparisons.compareValues(shortest, ">", exact),
                        Call.callFunction("-", nearest, step),
                        nearest);
            case GREATER, LESS_OR_EQUAL ->
                createCase(
                        Comparisons.compareValues(shortest, "<", exact),
                        Call.callFunction("+", nearest, step),
                        nearest);
            case EQUAL, NOT_EQUAL, DISTINCT, NOT_DISTINCT ->
                createCase(Comparisons.compareValues(shortest, "<>", exact), createDouble(UNSTORABLE_KEY), nearest);
        };
        if (value.literal() != null || value.tree() instanceof BoundExpression.Parameter) {
            return converted;
        }
        Expr direct = CastTranslator.castValue(exact, DOUBLE);
        Expr shortLimit = createDouble(
                Math.pow(10, Casts.DOUBLE_DIGIT_COUNT - exact.type().scale()));
        return createCase(
                Comparisons.compareValues(Call.callFunction("abs", direct), "<", shortLimit), direct, converted);
    }

    private static Expr createDouble(double value) {
        return CastTranslator.castValue(Literals.createString(Double.toString(value)), DOUBLE);
    }

    private static Expr createCase(Expr condition, Expr result, Expr defaultResult) {
        List<Expr> operands = List.of(condition, result, defaultResult);
        return Expr.of(Expressions.createCase(Expr.getTrees(operands)), operands);
    }
}
