package io.arimadb.expression.evaluator;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.function.FunctionErrors;
import io.arimadb.expression.type.PgType;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's operators on integers of any width, which are held in longs. */
enum IntegerArithmetic {
    ADD("+"),
    SUBTRACT("-"),
    MULTIPLY("*"),
    DIVIDE("//"),
    REMAINDER("%");

    private final String symbol;

    IntegerArithmetic(String symbol) {
        this.symbol = symbol;
    }

    /** Returns the operator of {@code call}, if its arguments and its result are integers. */
    static Optional<IntegerArithmetic> findOperator(BoundExpression.FunctionCall call) {
        String symbol = call.name().equals("mod") ? "%" : call.name();
        return Arrays.stream(values())
                .filter(operator -> operator.symbol.equals(symbol))
                .filter(_ -> call.arguments().size() == 2
                        && call.arguments().stream()
                                .allMatch(argument -> argument.type().isInteger()))
                .findFirst();
    }

    /** Throws if the result is undefined or outside the range of {@code type}. */
    long computeResult(long left, long right, PgType type) {
        if (right == 0 && (this == DIVIDE || this == REMAINDER)) {
            throw FunctionErrors.createDivisionError();
        }
        try {
            long result = switch (this) {
                case ADD -> Math.addExact(left, right);
                case SUBTRACT -> Math.subtractExact(left, right);
                case MULTIPLY -> Math.multiplyExact(left, right);
                case DIVIDE -> Math.divideExact(left, right);
                case REMAINDER -> left % right;
            };
            if (type == PgType.INT8 || result == (type == PgType.INT4 ? (int) result : (short) result)) {
                return result;
            }
        } catch (ArithmeticException e) {
            throw createRangeError(type, e);
        }
        throw createRangeError(type, null);
    }

    private static ArimadbException createRangeError(PgType type, @Nullable Throwable cause) {
        return new ArimadbException(ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE, type.getSqlName() + " out of range", cause);
    }
}
