package io.arimadb.sql.query.translate;

import com.google.common.collect.Streams;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.TokenRewriter;
import io.arimadb.sql.type.PgType;
import java.util.List;
import java.util.regex.Pattern;

/** Translates subqueries in expressions, and comparisons with the elements of an array. */
final class SubqueryTranslator {
    private static final Pattern RELATION_DEPTH = Pattern.compile("relation_(\\d{1,9})_");

    /** A scalar subquery is volatile to DuckDB, because of the call that raises the error for a second row. One in FROM is not. */
    private static final Pattern VOLATILE_SQL =
            Pattern.compile("(?<!(?<!DISTINCT) FROM )\\((SELECT|WITH) |random|sleep_ms|error\\(|" + PgCatalog.PREFIX);

    private SubqueryTranslator() {}

    static Expr translateSubquery(Node subquery, Scope scope) {
        return switch (subquery.getText("subquery_type")) {
            case "EXISTS" ->
                Expr.createPredicate("EXISTS (" + translateBody(subquery, scope).sql() + ")");
            case "SCALAR" -> {
                Query query = translateBody(subquery, scope);
                yield Expr.of("(" + query.sql() + ")", getSingleType(query));
            }
            case "ANY" -> translateAny(subquery, scope);
            default -> throw Errors.createUnsupportedError("this kind of subquery");
        };
    }

    /** Translates {@code ARRAY(query)}. */
    static Expr translateArray(Node subquery, Scope scope) {
        Query query = translateBody(subquery, scope);
        return Expr.createTyped(
                "ARRAY(" + query.sql() + ")", getSingleType(query).getArrayType());
    }

    /** Translates {@code text LIKE ANY (patterns)} and its variants. */
    static Expr translateLikeArray(Node call, Scope scope) {
        Node quantifier = call.getArguments().getLast();
        Errors.checkSyntax(quantifier.getArguments().size() == 1, "ANY and ALL take one array");
        Expr text = ExpressionTranslator.translateExpression(call.getArguments().getFirst(), scope);
        Expr patterns = Coercions.coerceValue(
                ExpressionTranslator.translateExpression(
                        quantifier.getArguments().getFirst(), scope),
                PgType.TEXT_ARRAY,
                "LIKE");
        Expr matches = CastTranslator.mapElements(
                patterns, pattern -> Call.callFunction(call.getFunctionName(), text, pattern));
        boolean isAny = quantifier.isCallOf(TokenRewriter.LIKE_ANY);
        return Expr.createPredicate((isAny ? "" : "NOT ")
                + compareWithElements(Expr.createPredicate(Boolean.toString(isAny)), "=", matches, scope)
                        .sql());
    }

    static Query translateBody(Node subquery, Scope scope) {
        return QueryTranslator.translateQuery(subquery.getNode("subquery").getNode("node"), scope);
    }

    /** The parser expands ANY (array) to a subquery, whose call of unnest has no position in the text. */
    static boolean isArrayComparison(Node subquery) {
        List<Node> selectList = getSelectList(subquery);
        return selectList.size() == 1
                && selectList.getFirst().isCallOf("unnest")
                && !selectList.getFirst().hasLocation();
    }

    private static List<Node> getSelectList(Node subquery) {
        return subquery.getNode("subquery").getNode("node").getNodes("select_list");
    }

    private static SqlType getSingleType(Query query) {
        if (query.columns().size() != 1) {
            throw Errors.createUnsupportedError("a subquery of several columns as a value");
        }
        return query.getTypes().getFirst();
    }

    private static Expr translateAny(Node subquery, Scope scope) {
        Expr left = ExpressionTranslator.translateExpression(subquery.getNode("child"), scope);
        String operator = subquery.getComparisonOperator();
        if (isArrayComparison(subquery)) {
            Node array = getSelectList(subquery).getFirst().getArguments().getFirst();
            return compareWithElements(left, operator, ExpressionTranslator.translateExpression(array, scope), scope);
        }
        Query query = translateBody(subquery, scope);
        List<Expr> operands = left.fields().isEmpty() ? List.of(left) : left.fields();
        Errors.checkSyntax(
                operands.size() == query.columns().size(),
                "the subquery must have %d columns".formatted(operands.size()));
        if (operands.size() > 1 && !operator.equals("=")) {
            throw Errors.createUnsupportedError("a row comparison with ANY or ALL other than IN and NOT IN");
        }
        List<SqlType> types = Streams.zip(
                        operands.stream(),
                        query.getTypes().stream(),
                        (operand, type) -> Coercions.getComparisonType(operand, operator, Expr.of("", type)))
                .toList();
        List<Expr> converted = Streams.zip(operands.stream(), types.stream(), Coercions::castForComparison)
                .toList();
        String rowsSql = query.convertColumns((column, index) -> Coercions.castForComparison(column, types.get(index)))
                .sql();
        return Expr.createPredicate(formatAny(converted, operator, rowsSql, scope));
    }

    /**
     * If a correlated subquery is volatile, DuckDB decides between NULL and false by its rows for all outer rows together. The
     * operand is then compared only with the values that are not NULL. An aggregate lists the results for the three outcomes
     * of that comparison: false, true and NULL. DuckDB refuses a correlated subquery for several {@code operands}.
     */
    private static String formatAny(List<Expr> operands, String operator, String rowsSql, Scope scope) {
        String comparison = "(%s) %s ANY".formatted(Expr.joinSql(operands, ", "), operator);
        boolean isCorrelated = RELATION_DEPTH
                .matcher(rowsSql)
                .results()
                .anyMatch(match -> Integer.parseInt(match.group(1)) <= scope.depth());
        if (operands.size() > 1 || !isCorrelated || !VOLATILE_SQL.matcher(rowsSql).find()) {
            return "%s (%s)".formatted(comparison, rowsSql);
        }
        return """
                list_extract((SELECT [nullif(count(*) > count(candidate), true), true, nullif(count(*) > 0, true)] FROM %2$s), \
                coalesce((%1$s (SELECT candidate FROM %2$s WHERE candidate IS NOT NULL))::INTEGER + 1, 3))"""
                .formatted(comparison, "(" + rowsSql + ") AS candidates(candidate)");
    }

    private static Expr compareWithElements(Expr left, String operator, Expr right, Scope scope) {
        SqlType leftType = left.isUntyped() ? SqlType.of(PgType.TEXT) : SqlType.of(left.getPgType());
        Expr array = right.isUntyped() ? CastTranslator.castValue(right, leftType.getArrayType()) : right;
        if (!array.type().isArray()) {
            throw new ArimadbException(
                    ErrorCode.DATATYPE_MISMATCH, "ANY and ALL require an array, not type " + array.type());
        }
        SqlType type = Coercions.getComparisonType(
                left, operator, Expr.of("", array.type().getElementType()));
        String elementsSql = CastTranslator.mapElements(array, element -> Coercions.castForComparison(element, type))
                .sql();
        return Expr.createPredicate("CASE WHEN %s IS NOT NULL THEN %s END"
                .formatted(
                        array.sql(),
                        formatAny(
                                List.of(Coercions.castForComparison(left, type)),
                                operator,
                                "SELECT unnest(" + elementsSql + ")",
                                scope)));
    }
}
