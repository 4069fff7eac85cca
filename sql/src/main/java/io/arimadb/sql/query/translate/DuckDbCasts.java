package io.arimadb.sql.query.translate;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.function.JavaFunctions;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;

/** The DuckDB SQL of each {@link BoundExpression.Cast}. */
final class DuckDbCasts {
    private DuckDbCasts() {}

    /** Converts {@code sql} as PostgreSQL does, or throws if there is no cast from {@code source} to {@code target}. */
    static String formatCast(String sql, SqlType source, SqlType target) {
        if (target.isString()) {
            return formatCastToString(sql, source);
        }
        if (source.isString()) {
            return target.isDecimal()
                    ? DuckDbPrinter.formatTyped("java_normalize_decimal(" + sql + ")", target)
                    : JavaFunctions.getParserName(target.pgType()) + "(" + sql + ")";
        }
        String template = source.isNumber() && target.isNumber()
                ? getNumberTemplate(source, target)
                : getOtherTemplate(source, target);
        return DuckDbPrinter.formatTyped(template.formatted(sql), target);
    }

    private static String formatCastToString(String sql, SqlType source) {
        if (source.isString()) {
            return source.pgType() == PgType.BPCHAR ? "rtrim(" + sql + ", ' ')" : sql;
        }
        return source.pgType() == PgType.BOOL || source.isInteger() || source.isDecimal()
                ? DuckDbPrinter.formatTyped(sql, SqlType.of(PgType.TEXT))
                : JavaFunctions.getFormatterName(source.pgType()) + "(" + sql + ")";
    }

    /** DuckDB rounds a float's ties to even and a DECIMAL's away from zero, as PostgreSQL does. */
    private static String getNumberTemplate(SqlType source, SqlType target) {
        if (target.isFloat() && source.pgType() == PgType.NUMERIC && !source.isDecimal()) {
            // A numeric has no negative zero, which adding zero removes.
            return target.pgType() == PgType.FLOAT4 ? "java_round_to_real(%s + 0::DOUBLE)" : "%s + 0::DOUBLE";
        }
        if (target.pgType() == PgType.FLOAT4 && !source.isInteger() && !source.isDecimal()) {
            return "java_round_to_real(%s)";
        }
        String operand = source.isFloat() && target.pgType() == PgType.NUMERIC
                ? "java_round_digits(%s, " + Casts.getNumericDigitCount(source.pgType()) + ")"
                : "%s";
        boolean isInexactNumeric = !source.isDecimal() && (source.pgType() == PgType.NUMERIC || !operand.equals("%s"));
        if (isInexactNumeric && target.isDecimal()) {
            return "java_format_rounded(" + operand + ", " + target.scale() + ", 'HALF_UP')";
        }
        return isInexactNumeric && target.isInteger() ? "java_round_numeric(%s, 0, 'HALF_UP')" : operand;
    }

    private static String getOtherTemplate(SqlType source, SqlType target) {
        return switch (source.pgType().getCatalogName() + " " + target.pgType().getCatalogName()) {
            case "int4 bool", "bool int4", "date timestamp", "timestamp date", "timestamp time" -> "%s";
            case "date timestamptz", "timestamp timestamptz" -> "java_to_instant(%s::TIMESTAMP)";
            case "timestamptz date", "timestamptz timestamp", "timestamptz time" -> "java_to_local(%s)";
            case "time interval" -> "to_microseconds(epoch_us(%s))";
            case "interval time" -> "TIME '00:00' + %s";
            default ->
                throw new ArimadbException(
                        ErrorCode.DATATYPE_MISMATCH, "cannot cast type %s to %s".formatted(source, target));
        };
    }
}
