package io.arimadb.sql.query.translate;

import com.google.common.collect.ImmutableSet;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.function.ExactNumbers;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Keeps an exact number from being rounded where it meets a stored numeric. The stored double stands for its shortest decimal, so a
 * number of more than 15 digits can lie between two stored values. A comparison replaces it by a double that gives the same result.
 */
final class StoredNumerics {
    private static final SqlType DOUBLE = SqlType.of(PgType.FLOAT8);
    private static final SqlType NUMERIC = SqlType.of(PgType.NUMERIC);

    /** The operators whose result can depend on the last digits of a long operand. */
    private static final ImmutableSet<String> CANCELING_OPERATORS = ImmutableSet.of("+", "-", "%", "mod", "div");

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

    /** Returns the call of the operator {@code name} if it has a stored numeric and a long integer as {@code operands}, and needs all their digits. */
    static Optional<Expr> findArithmetic(String name, List<Expr> operands) {
        if (!CANCELING_OPERATORS.contains(name) || operands.size() != 2) {
            return Optional.empty();
        }
        int storedIndex = isStored(operands.getFirst()) ? 0 : 1;
        Expr stored = operands.get(storedIndex);
        Expr integer = operands.get(1 - storedIndex);
        return isStored(stored) && isLongInteger(integer)
                ? Optional.of(createCall(
                        "java_compute_with_integer({0}, '%s', {1}::VARCHAR, %d)".formatted(name, storedIndex),
                        NUMERIC,
                        stored,
                        integer))
                : Optional.empty();
    }

    /** Converts {@code value} to the common {@code type} of {@code values}. If one of those is stored, an integer that would be rounded fails. */
    static Expr castToCommonType(Expr value, SqlType type, List<Expr> values) {
        if (value.type().isArray()
                && type.pgType().getElementType() == PgType.NUMERIC
                && values.stream().anyMatch(other -> isStored(getElement(other)))) {
            return CastTranslator.mapElements(
                    value, element -> castToCommonType(element, type.getElementType(), values));
        }
        return type.pgType() == PgType.NUMERIC
                        && !type.isDecimal()
                        && isLongInteger(value)
                        && values.stream().anyMatch(other -> isStored(getElement(other)))
                ? convertNumber(value, "java_convert_without_rounding({0}::VARCHAR)", type)
                : CastTranslator.castValue(value, type);
    }

    /** Returns whether {@code first} and {@code other} are a stored numeric and a long integer, in either order. */
    static boolean isMixedWithInteger(Expr first, Expr other) {
        return (isStored(first) && isLongInteger(other)) || (isStored(other) && isLongInteger(first));
    }

    /** Converts one of two operands that are {@link #isMixedWithInteger} to the type of the other. It becomes NULL if no value of that type equals it. */
    static Expr convertIfRepresentable(Expr value) {
        if (isStored(value)) {
            return Expr.createTyped("java_find_integer_text(%s)".formatted(value.sql()), SqlType.ofDecimal(0));
        }
        return Expr.createTyped(
                "nullif(%s, %s)"
                        .formatted(
                                convertExactNumber(value, ComparisonOperator.EQUAL)
                                        .sql(),
                                createDouble(ExactNumbers.UNSTORABLE_KEY).sql()),
                SqlType.STORED_NUMERIC);
    }

    /** Returns which key is the USING column of a join that is not full. Those of an inner join are equal, and a stored one needs no conversion. */
    static int findMergedKeyIndex(Expr leftKey, Expr rightKey, String joinType) {
        return joinType.equals("RIGHT") || (joinType.equals("INNER") && isLongInteger(leftKey) && isStored(rightKey))
                ? 1
                : 0;
    }

    /** Converts the two {@code operands}, each an array or an element, of a function that only tests their elements for equality. */
    static List<Expr> convertToEqualityKeys(List<Expr> operands) {
        if (operands.size() != 2 || operands.stream().anyMatch(Expr::isUntyped)) {
            return operands;
        }
        return List.of(
                convertToEqualityKeys(operands.getFirst(), operands.getLast()),
                convertToEqualityKeys(operands.getLast(), operands.getFirst()));
    }

    private static Expr convertToEqualityKeys(Expr value, Expr other) {
        UnaryOperator<Expr> converter = element -> convertOperand(element, ComparisonOperator.EQUAL, getElement(other));
        return value.type().isArray() ? CastTranslator.mapElements(value, converter) : converter.apply(value);
    }

    /** Returns {@code value} unless it is an array, and otherwise a placeholder for its elements. */
    private static Expr getElement(Expr value) {
        return value.type().isArray() ? Expr.of("", value.type().getElementType()) : value;
    }

    private static boolean isLongInteger(Expr value) {
        return (value.getPgType() == PgType.INT8 || value.type().equals(SqlType.ofDecimal(0))) && mayRound(value);
    }

    /** Converts {@code value} for the comparison {@code value operator other}. */
    private static Expr convertOperand(Expr value, ComparisonOperator operator, Expr other) {
        if (!needsConversion(value, other)) {
            return ComputedNumerics.convertOperand(value, operator, other);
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
                Comparisons.compareValues(value, "=", createDouble(ExactNumbers.UNSTORABLE_KEY)),
                createDouble(2 * ExactNumbers.UNSTORABLE_KEY),
                value);
    }

    private static Expr convertExactNumber(Expr value, ComparisonOperator operator) {
        int direction = switch (operator) {
            case LESS, GREATER_OR_EQUAL -> -1;
            case GREATER, LESS_OR_EQUAL -> 1;
            case EQUAL, NOT_EQUAL, DISTINCT, NOT_DISTINCT -> 0;
        };
        return value.getPgType() == PgType.INT8
                ? convertNumber(value, "java_find_integer_comparison_key({0}, %d)".formatted(direction), DOUBLE)
                : convertNumber(
                        CastTranslator.castToNumeric(value),
                        "java_find_comparison_key({0}::VARCHAR, %d)".formatted(direction),
                        DOUBLE);
    }

    /** Applies {@code template} to {@code number}. A call of Java is slow, so the short values of a column are cast instead. */
    static Expr convertNumber(Expr number, String template, SqlType type) {
        Expr converted = createCall(template, type, number);
        if (!(number.tree() instanceof BoundExpression.ColumnReference
                || number.tree() instanceof BoundExpression.InputColumn)) {
            return converted;
        }
        Expr magnitude = Call.callFunction("abs", CastTranslator.castValue(number, DOUBLE));
        Expr shortLimit = createDouble(Math.pow(
                10, Casts.DOUBLE_DIGIT_COUNT - Math.max(0, number.type().scale())));
        return createCase(
                Comparisons.compareValues(magnitude, "<", shortLimit),
                CastTranslator.castValue(number, type),
                converted);
    }

    static Expr createCall(String template, SqlType type, Expr... arguments) {
        List<Expr> operands = List.of(arguments);
        return Expr.of(
                new BoundExpression.FunctionCall(
                        ExactNumbers.CALL_NAME, Expr.getTrees(operands), type, template, operands.size()),
                operands);
    }

    private static Expr createDouble(double value) {
        return CastTranslator.castValue(Literals.createString(Double.toString(value)), DOUBLE);
    }

    static Expr createCase(Expr condition, Expr result, Expr defaultResult) {
        List<Expr> operands = List.of(condition, result, defaultResult);
        return Expr.of(Expressions.createCase(Expr.getTrees(operands)), operands);
    }
}
