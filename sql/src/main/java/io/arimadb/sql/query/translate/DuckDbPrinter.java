package io.arimadb.sql.query.translate;

import static java.util.stream.Collectors.joining;

import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.And;
import io.arimadb.expression.bound.BoundExpression.Case;
import io.arimadb.expression.bound.BoundExpression.Cast;
import io.arimadb.expression.bound.BoundExpression.ColumnReference;
import io.arimadb.expression.bound.BoundExpression.Comparison;
import io.arimadb.expression.bound.BoundExpression.Constant;
import io.arimadb.expression.bound.BoundExpression.FunctionCall;
import io.arimadb.expression.bound.BoundExpression.In;
import io.arimadb.expression.bound.BoundExpression.InputColumn;
import io.arimadb.expression.bound.BoundExpression.IsNull;
import io.arimadb.expression.bound.BoundExpression.Not;
import io.arimadb.expression.bound.BoundExpression.Opaque;
import io.arimadb.expression.bound.BoundExpression.Or;
import io.arimadb.expression.bound.BoundExpression.Parameter;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.duckdb.DuckDbErrors;
import io.arimadb.sql.query.duckdb.DuckDbValues;
import java.math.BigDecimal;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Prints a {@link BoundExpression} as DuckDB SQL of exactly its type, which needs no parentheses as an operand. */
final class DuckDbPrinter {
    /** A placeholder in the template of a function. */
    static final Pattern ARGUMENT = Pattern.compile("\\{(\\d|\\*)}");

    private final IdentityHashMap<BoundExpression, String> sqlByExpression;

    /** {@code sqlByExpression} holds the subtrees that are already printed, so that building a tree prints each node once. */
    DuckDbPrinter(IdentityHashMap<BoundExpression, String> sqlByExpression) {
        this.sqlByExpression = sqlByExpression;
    }

    String formatExpression(BoundExpression expression) {
        String sql = sqlByExpression.get(expression);
        return sql != null ? sql : formatNode(expression);
    }

    static String formatType(SqlType type) {
        if (type.isArray()) {
            return formatType(type.getElementType()) + "[]";
        }
        return type.isDecimal()
                ? "DECIMAL(%d, %d)".formatted(SqlType.MAX_PRECISION, type.scale())
                : DuckDbValues.getTypeName(type.pgType() == PgType.NUMERIC ? PgType.FLOAT8 : type.pgType());
    }

    /** Gives {@code type} to {@code sql}, for which DuckDB may infer another one. */
    static String formatTyped(String sql, SqlType type) {
        return type.pgType() == PgType.RECORD ? "(" + sql + ")" : "CAST(" + sql + " AS " + formatType(type) + ")";
    }

    /** Returns the SQL for {@code placeholder}, the text between the braces of an {@link #ARGUMENT}. */
    static String formatArgument(String placeholder, List<String> arguments, int parameterCount) {
        return placeholder.equals("*")
                ? String.join(", ", arguments.subList(parameterCount - 1, arguments.size()))
                : arguments.get(Integer.parseInt(placeholder));
    }

    private String formatNode(BoundExpression expression) {
        return switch (expression) {
            case ColumnReference column -> column.relationAlias() + "." + SqlQuoting.quoteIdentifier(column.name());
            case InputColumn column -> "input_" + column.index();
            case Constant constant -> formatConstant(constant.value(), constant.type());
            case Parameter parameter -> formatParameter(parameter);
            case Cast cast ->
                DuckDbCasts.formatCast(
                        formatExpression(cast.operand()), cast.operand().type(), cast.type());
            case FunctionCall call -> formatCall(call);
            case Case choice ->
                choice.branches().stream()
                        .map(branch -> "WHEN " + formatExpression(branch.condition()) + " THEN "
                                + formatExpression(branch.result()))
                        .collect(joining(" ", "(CASE ", " ELSE " + formatExpression(choice.defaultResult()) + " END)"));
            case Opaque opaque -> opaque.sql();
            case Comparison comparison ->
                formatList(
                        List.of(comparison.left(), comparison.right()),
                        " " + comparison.operator().getSymbol() + " ");
            case And and -> and.operands().isEmpty() ? "true" : formatList(and.operands(), " AND ");
            case Or or -> formatList(or.operands(), " OR ");
            case Not not -> "(NOT " + formatExpression(not.operand()) + ")";
            case IsNull test ->
                "(" + formatExpression(test.operand()) + (test.isNegated() ? " IS NOT NULL)" : " IS NULL)");
            case In in -> "(" + formatExpression(in.operand()) + " IN " + formatList(in.candidates(), ", ") + ")";
        };
    }

    private String formatList(List<BoundExpression> expressions, String separator) {
        return expressions.stream().map(this::formatExpression).collect(joining(separator, "(", ")"));
    }

    private String formatCall(FunctionCall call) {
        List<String> arguments =
                call.arguments().stream().map(this::formatExpression).toList();
        return formatTyped(
                ARGUMENT.matcher(call.template())
                        .replaceAll(placeholder -> Matcher.quoteReplacement(
                                formatArgument(placeholder.group(1), arguments, call.parameterCount()))),
                call.type());
    }

    private static String formatConstant(@Nullable Object value, SqlType type) {
        if (value instanceof BigDecimal number && type.scale() < 0 && !Casts.fitsInDouble(number)) {
            // The error is deferred, since a cast to a floating-point type replaces this expression.
            String message = DuckDbErrors.encodeError(Casts.createPrecisionError(number));
            return "error(%s)::%s".formatted(SqlQuoting.quoteString(message), formatType(type));
        }
        return (value == null ? "NULL" : SqlQuoting.quoteString(DuckDbValues.formatValue(value, type.pgType()))) + "::"
                + formatType(type);
    }

    /** Values are bound as text, so the first cast spares DuckDB a second binding of the statement. */
    private static String formatParameter(Parameter parameter) {
        String text = "$" + parameter.name() + "::VARCHAR";
        return parameter.type().pgType() == PgType.INTERVAL
                ? DuckDbCasts.formatCast(text, SqlType.of(PgType.TEXT), parameter.type())
                : formatTyped(text, parameter.type());
    }
}
