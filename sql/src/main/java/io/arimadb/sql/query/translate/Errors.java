package io.arimadb.sql.query.translate;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.util.List;

/** The errors that several translators raise. */
final class Errors {
    private Errors() {}

    static ArimadbException createUnsupportedError(String feature) {
        return new ArimadbException(ErrorCode.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    static ArimadbException createOperatorError(String operator, List<Expr> operands) {
        return new ArimadbException(
                ErrorCode.UNDEFINED_FUNCTION,
                "operator does not exist: %s%s %s"
                        .formatted(
                                operands.size() > 1 ? operands.getFirst().type() + " " : "",
                                operator.equals("//") ? "/" : operator,
                                operands.getLast().type()));
    }

    static void checkSyntax(boolean isValid, String message) {
        if (!isValid) {
            throw new ArimadbException(ErrorCode.SYNTAX_ERROR, message);
        }
    }
}
