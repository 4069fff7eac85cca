package io.arimadb.expression.evaluator;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Lists;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.InputColumn;
import io.arimadb.expression.copy.RowAssembler;
import io.arimadb.expression.function.DateTimeFields;
import io.arimadb.expression.function.FunctionErrors;
import io.arimadb.expression.function.IntervalFunctions;
import io.arimadb.expression.function.ScalarFunction;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgInterval;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.storage.Column;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.function.DoubleUnaryOperator;
import org.jspecify.annotations.Nullable;

/** Implements the functions and operators whose result is NULL if an argument is. The caller converts the result to its type. */
public final class StrictFunctions {
    private static final String ASSIGNMENT_NAME = "assign";

    private StrictFunctions() {}

    /** Returns {@code value} as it is stored in {@code column}, after an assignment cast. */
    public static BoundExpression createAssignment(BoundExpression value, Column column) {
        SqlType text = SqlType.of(PgType.TEXT);
        // A computed time may lie outside the years that can be stored, and a computed numeric may be a negative zero.
        if (value.type().pgType() == ColumnTypes.getDeclaredType(column)
                && !value.type().isDecimal()
                && (value instanceof InputColumn || !(column.type().isTemporal() || column.declaredNumeric()))) {
            return value;
        }
        return new BoundExpression.FunctionCall(
                ASSIGNMENT_NAME,
                List.of(value, new BoundExpression.Constant(column.name(), text)),
                SqlType.of(ColumnTypes.getDeclaredType(column)),
                "",
                2);
    }

    static Optional<ScalarFunction.Body> findBody(BoundExpression.FunctionCall call) {
        if (call.name().equals(ASSIGNMENT_NAME)) {
            PgType sourceType = call.arguments().getFirst().type().pgType();
            return Optional.of((values, timeZone) -> RowAssembler.convertValue(
                    values[0],
                    sourceType,
                    ColumnTypes.createColumn((String) values[1], call.type().pgType(), false),
                    timeZone));
        }
        PgType type = call.type().pgType();
        return IntegerArithmetic.findOperator(call)
                .<ScalarFunction.Body>map(
                        operator -> (values, _) -> operator.computeResult(toLong(values[0]), toLong(values[1]), type))
                .or(() -> FloatArithmetic.findOperator(call)
                        .map(operator ->
                                (values, _) -> operator.computeResult(toDouble(values[0]), toDouble(values[1]), type)))
                .or(() -> TemplateFunctions.findBody(call.template()))
                .or(() -> Optional.ofNullable(findBuiltInBody(call)));
    }

    /** Returns the equivalent of a template that calls DuckDB's own function. */
    private static ScalarFunction.@Nullable Body findBuiltInBody(BoundExpression.FunctionCall call) {
        List<SqlType> types = Lists.transform(call.arguments(), BoundExpression::type);
        String signature = call.name() + "/" + types.size();
        if (types.isEmpty()) {
            return null;
        }
        SqlType first = types.getFirst();
        if (first.isDecimal()) {
            return findDecimalBody(signature);
        }
        if (first.isInteger() && types.size() == 1) {
            return findIntegerBody(signature, first.pgType());
        }
        if (first.isNumber() && types.size() == 1) {
            return findFloatBody(signature);
        }
        if (call.name().equals("date_part")) {
            return createDatePart(call.template());
        }
        return types.stream().allMatch(SqlType::isString) ? findTextBody(signature) : findDateBody(signature, types);
    }

    private static ScalarFunction.@Nullable Body findIntegerBody(String signature, PgType type) {
        return switch (signature) {
            case "+/1" -> (values, _) -> values[0];
            case "-/1" -> (values, _) -> IntegerArithmetic.SUBTRACT.computeResult(0, toLong(values[0]), type);
            case "abs/1", "@/1" ->
                (values, _) -> IntegerArithmetic.MULTIPLY.computeResult(
                        toLong(values[0]), Long.signum(toLong(values[0])), type);
            default -> null;
        };
    }

    private static ScalarFunction.@Nullable Body findFloatBody(String signature) {
        DoubleUnaryOperator function = findFloatFunction(signature);
        return function == null ? null : (values, _) -> function.applyAsDouble(toDouble(values[0]));
    }

    /** Returns a function of one floating-point value, whose result needs no rounding to the type of its argument. */
    static @Nullable DoubleUnaryOperator findFloatFunction(String signature) {
        return switch (signature) {
            case "+/1" -> value -> value;
            case "-/1" -> value -> -value;
            case "abs/1", "@/1" -> Math::abs;
            case "floor/1" -> Math::floor;
            case "ceil/1", "ceiling/1" -> Math::ceil;
            case "trunc/1" -> value -> value < 0 ? Math.ceil(value) : Math.floor(value);
            case "sqrt/1" -> value -> Math.sqrt(checkDomain(value, value < 0, "square root"));
            case "ln/1" -> value -> Math.log(checkDomain(value, value <= 0, "logarithm"));
            default -> null;
        };
    }

    private static double checkDomain(double value, boolean isUndefined, String functionName) {
        if (isUndefined) {
            throw FunctionErrors.createDomainError(functionName, value);
        }
        return value;
    }

    private static ScalarFunction.@Nullable Body findDecimalBody(String signature) {
        return switch (signature) {
            case "+/2" -> (values, _) -> toDecimal(values[0]).add(toDecimal(values[1]));
            case "-/2" -> (values, _) -> toDecimal(values[0]).subtract(toDecimal(values[1]));
            case "*/2" -> (values, _) -> toDecimal(values[0]).multiply(toDecimal(values[1]));
            case "%/2", "mod/2" ->
                (values, _) -> {
                    if (toDecimal(values[1]).signum() == 0) {
                        throw FunctionErrors.createDivisionError();
                    }
                    return toDecimal(values[0]).remainder(toDecimal(values[1]));
                };
            case "+/1" -> (values, _) -> values[0];
            case "-/1" -> (values, _) -> toDecimal(values[0]).negate();
            case "abs/1", "@/1" -> (values, _) -> toDecimal(values[0]).abs();
            case "sign/1" -> (values, _) -> toDecimal(values[0]).signum();
            case "floor/1" -> createRounding(RoundingMode.FLOOR);
            case "ceil/1", "ceiling/1" -> createRounding(RoundingMode.CEILING);
            case "round/1", "round/2" -> createRounding(RoundingMode.HALF_UP);
            case "trunc/1", "trunc/2" -> createRounding(RoundingMode.DOWN);
            default -> null;
        };
    }

    private static ScalarFunction.Body createRounding(RoundingMode mode) {
        return (values, _) -> toDecimal(values[0]).setScale(values.length == 1 ? 0 : (Integer) values[1], mode);
    }

    /** The template divides the count of a {@link DateTimeFields} function by a power of ten. */
    private static ScalarFunction.@Nullable Body createDatePart(String template) {
        return TemplateFunctions.findBody(template.substring(0, template.indexOf(" / ")))
                .<ScalarFunction.Body>map(extraction ->
                        (values, timeZone) -> toDouble(requireNonNull(extraction.apply(values, timeZone)))
                                / Math.pow(10, DateTimeFields.getFieldScale((String) values[0])))
                .orElse(null);
    }

    private static ScalarFunction.@Nullable Body findDateBody(String signature, List<SqlType> types) {
        return switch (signature + " " + types.getFirst().pgType() + " "
                + types.getLast().pgType()) {
            case "+/2 DATE INT4" -> (values, _) -> ((LocalDate) values[0]).plusDays(toLong(values[1]));
            case "+/2 INT4 DATE" -> (values, _) -> ((LocalDate) values[1]).plusDays(toLong(values[0]));
            case "-/2 DATE INT4" -> (values, _) -> ((LocalDate) values[0]).minusDays(toLong(values[1]));
            case "-/2 DATE DATE" -> (values, _) -> ColumnTypes.toKey(values[0]) - ColumnTypes.toKey(values[1]);
            case "-/2 TIMESTAMP TIMESTAMP", "-/2 TIMESTAMPTZ TIMESTAMPTZ" ->
                (values, _) -> IntervalFunctions.justifyHours(new PgInterval(
                        0, 0, Math.subtractExact(ColumnTypes.toKey(values[0]), ColumnTypes.toKey(values[1]))));
            default -> null;
        };
    }

    private static ScalarFunction.@Nullable Body findTextBody(String signature) {
        return switch (signature) {
            case "||/2" -> (values, _) -> values[0] + (String) values[1];
            case "length/1", "char_length/1", "character_length/1" ->
                (values, _) -> ((String) values[0]).codePoints().count();
            case "lower/1" ->
                (values, _) -> {
                    int[] codePoints = ((String) values[0])
                            .codePoints()
                            .map(Character::toLowerCase)
                            .toArray();
                    return new String(codePoints, 0, codePoints.length);
                };
            case "trim/1", "btrim/1" -> (values, _) -> CharMatcher.is(' ').trimFrom((String) values[0]);
            case "starts_with/2", "^@/2" -> (values, _) -> ((String) values[0]).startsWith((String) values[1]);
            case "~~/2" -> (values, _) -> LikePatterns.matchesPattern((String) values[0], (String) values[1]);
            case "!~~/2" -> (values, _) -> !LikePatterns.matchesPattern((String) values[0], (String) values[1]);
            default -> null;
        };
    }

    private static long toLong(Object value) {
        return ((Number) value).longValue();
    }

    private static double toDouble(Object value) {
        return ((Number) value).doubleValue();
    }

    private static BigDecimal toDecimal(Object value) {
        return (BigDecimal) value;
    }
}
