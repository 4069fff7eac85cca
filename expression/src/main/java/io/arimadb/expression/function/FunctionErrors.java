package io.arimadb.expression.function;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.time.DateTimeException;

/** The errors of scalar functions, which DuckDB's callbacks and the workers' evaluator share. */
public final class FunctionErrors {
    private FunctionErrors() {}

    /** Returns the error that a client sees when a {@link ScalarFunction} throws {@code failure}. */
    public static ArimadbException translateFailure(Throwable failure) {
        return switch (failure) {
            case ArimadbException error -> error;
            case ArithmeticException _, DateTimeException _ ->
                new ArimadbException(
                        ErrorCode.DATETIME_FIELD_OVERFLOW, "value out of range: " + failure.getMessage(), failure);
            case StackOverflowError _ ->
                new ArimadbException(ErrorCode.LIMIT_EXCEEDED, "the text is too long for its regular expression");
            default -> new ArimadbException(ErrorCode.INTERNAL_ERROR, failure.toString(), failure);
        };
    }

    public static ArimadbException createDivisionError() {
        return new ArimadbException(ErrorCode.DIVISION_BY_ZERO, NumericFunctions.DIVISION_BY_ZERO_MESSAGE);
    }

    public static ArimadbException createDomainError(String functionName, double argument) {
        return new ArimadbException(
                ErrorCode.NUMERIC_VALUE_OUT_OF_RANGE,
                "the %s of %s is undefined; %s".formatted(functionName, argument, NumericFunctions.DOMAIN_HINT));
    }
}
