package io.arimadb.sql.query.translate;

import com.google.common.collect.Lists;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A resolved call: a template in the notation of functions.txt, its converted arguments, and the type of its result. */
record Call(String template, List<Expr> arguments, int parameterCount, SqlType type) {
    private static final Pattern AGGREGATE = Pattern.compile("<<(\\w+)\\((.*?)\\)>>");
    private static final Pattern CHECKED_AGGREGATE = Pattern.compile("(<<[^<]+?>>)!");
    private static final Pattern ELEMENT = Pattern.compile(AGGREGATE + "|" + DuckDbPrinter.ARGUMENT);

    /**
     * The clauses of an aggregate or window call, each empty or DuckDB SQL.
     *
     * @param suffix FILTER and OVER
     */
    record Clauses(String distinct, String orderBy, String suffix) {
        static final Clauses NONE = new Clauses("", "", "");
    }

    Call(String template, List<Expr> arguments, SqlType type) {
        this(template, arguments, arguments.size(), type);
    }

    static Call resolveCall(String name, List<Expr> arguments) {
        Signature signature = BuiltInFunctions.resolveCall(name, arguments);
        return Decimals.findExactCall(signature, arguments).orElseGet(() -> {
            List<Expr> converted = signature.castArguments(arguments);
            SqlType type = signature.getResultType(arguments);
            return new Call(
                    FloatOperators.getTemplate(signature, converted, type),
                    converted,
                    signature.parameters().size(),
                    type);
        });
    }

    static Expr callFunction(String name, Expr... arguments) {
        return callFunction(name, List.of(arguments));
    }

    /** Translates a call without the clauses of an aggregate. */
    static Expr callFunction(String name, List<Expr> arguments) {
        Call call = resolveCall(name, arguments);
        return AGGREGATE.matcher(call.template).find() || BuiltInFunctions.isSetReturning(name)
                ? call.toExpr(Clauses.NONE)
                : Expr.of(
                        new BoundExpression.FunctionCall(
                                name, Expr.getTrees(call.arguments), call.type, call.template, call.parameterCount),
                        call.arguments);
    }

    Call withArguments(List<Expr> newArguments) {
        return new Call(template, newArguments, parameterCount, type);
    }

    Expr toExpr(Clauses clauses) {
        return Expr.createTyped(formatSql(clauses), type);
    }

    String formatSql(Clauses clauses) {
        long aggregateCount = AGGREGATE.matcher(template).results().count();
        Errors.checkSyntax(
                aggregateCount > 0 || clauses.equals(Clauses.NONE),
                "DISTINCT, ORDER BY, FILTER and OVER need an aggregate or window function");
        if (!clauses.distinct().isEmpty() && type.pgType() == PgType.INTERVAL && aggregateCount > 1) {
            throw Errors.createUnsupportedError("DISTINCT in a sum or average of intervals");
        }
        String finiteTest = arguments.size() == 1 ? "isfinite({0})" : "isfinite({0}) AND isfinite({1})";
        return formatTemplate(
                CHECKED_AGGREGATE
                        .matcher(template)
                        .replaceAll("java_check_overflow($1, <<bool_and(" + finiteTest + ")>>)"),
                clauses);
    }

    private String formatTemplate(String text, Clauses clauses) {
        return ELEMENT.matcher(text)
                .replaceAll(element -> Matcher.quoteReplacement(
                        switch (element.group(3)) {
                            case null ->
                                element.group(1) + "(" + clauses.distinct() + formatTemplate(element.group(2), clauses)
                                        + clauses.orderBy() + ")" + clauses.suffix();
                            default ->
                                DuckDbPrinter.formatArgument(
                                        element.group(3), Lists.transform(arguments, Expr::sql), parameterCount);
                        }));
    }
}
