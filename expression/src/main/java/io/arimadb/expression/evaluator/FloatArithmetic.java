package io.arimadb.expression.evaluator;

import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.function.FloatFunctions;
import io.arimadb.expression.type.PgType;
import java.util.Arrays;
import java.util.Optional;

/** PostgreSQL's operators on floating-point values. */
enum FloatArithmetic {
    ADD("+"),
    SUBTRACT("-"),
    MULTIPLY("*"),
    DIVIDE("//");

    private final String symbol;

    FloatArithmetic(String symbol) {
        this.symbol = symbol;
    }

    /** Returns the operator of {@code call}, if its result is a real or a double precision. */
    static Optional<FloatArithmetic> findOperator(BoundExpression.FunctionCall call) {
        return Arrays.stream(values())
                .filter(operator -> operator.symbol.equals(call.name()))
                .filter(_ -> call.arguments().size() == 2 && call.type().isFloat())
                .findFirst();
    }

    double computeResult(double left, double right, PgType type) {
        double result = switch (this) {
            case ADD -> FloatFunctions.addDoubles(left, right);
            case SUBTRACT -> FloatFunctions.subtractDoubles(left, right);
            case MULTIPLY -> FloatFunctions.multiplyDoubles(left, right);
            case DIVIDE -> FloatFunctions.divideDoubles(left, right);
        };
        return type == PgType.FLOAT4 ? FloatFunctions.roundToReal(result) : result;
    }
}
