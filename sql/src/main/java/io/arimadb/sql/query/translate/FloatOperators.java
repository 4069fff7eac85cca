package io.arimadb.sql.query.translate;

import com.google.common.collect.ImmutableMap;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import java.util.List;

/** The arithmetic operators on floats and inexact numerics. DuckDB's own return infinity or zero for a result out of range. */
final class FloatOperators {
    private static final ImmutableMap<String, String> FUNCTIONS_BY_OPERATOR =
            ImmutableMap.of("+", "add", "-", "subtract", "*", "multiply", "//", "divide");

    /** Bounds the growth of nested operators, each of which would repeat its operands. */
    private static final int MAX_REPEATED_SQL_LENGTH = 400;

    private FloatOperators() {}

    /** Returns the template for a call of {@code signature} with the converted {@code arguments}. */
    static String getTemplate(Signature signature, List<Expr> arguments, SqlType resultType) {
        String function = FUNCTIONS_BY_OPERATOR.get(signature.name());
        if (function == null
                || arguments.size() != 2
                || !(resultType.isFloat() || resultType.pgType() == PgType.NUMERIC)) {
            return signature.template();
        }
        if (resultType.pgType() == PgType.NUMERIC) {
            return "java_%s_decimals({0}, {1})".formatted(function);
        }
        String checked = "java_%s_doubles({0}, {1})".formatted(function);
        if (resultType.pgType() == PgType.FLOAT4) {
            return "java_round_to_real(" + checked + ")";
        }
        String operands = Expr.joinSql(arguments, "");
        if (operands.length() > MAX_REPEATED_SQL_LENGTH || operands.contains("SELECT")) {
            return checked;
        }
        // Java decides on a zero divisor, which is valid for NaN.
        String rightOperand = function.equals("divide") ? "nullif({1}::DOUBLE, 0)" : "{1}::DOUBLE";
        // A call of Java costs as much as scanning the row, so it is made only for a result that may be out of range.
        return "CASE WHEN abs(%1$s) BETWEEN 1e-300 AND 1e300 THEN %1$s ELSE %2$s END"
                .formatted("{0}::DOUBLE " + signature.name() + " " + rightOperand, checked);
    }
}
