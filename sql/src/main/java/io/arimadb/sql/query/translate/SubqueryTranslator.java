package io.arimadb.sql.query.translate;

import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.syntax.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Translates subqueries in expressions, and comparisons with the elements of an array. */
final class SubqueryTranslator {
    /** It also matches quoted text, so that no alias is found inside that. */
    private static final Pattern RELATION_DEPTH = Pattern.compile("'[^']*+'|\"[^\"]*+\"|relation_(\\d{1,9})_");

    /** Catalog functions and views can expand to a scalar subquery. Quoted text matches outside group 1, so that no call is found inside it. */
    private static final Pattern VOLATILE_SQL = Pattern.compile("(\\b(?:random|sleep_ms|error|" + PgCatalog.PREFIX
            + "\\w+)\\(|\"(?:pg_catalog|information_schema)\\.)|'[^']*+'|\"[^\"]*+\"");

    private SubqueryTranslator() {}

    static Expr translateSubquery(Node subquery, Scope scope) {
        return switch (subquery.getText("subquery_type")) {
            case "EXISTS" -> {
                getBody(subquery).findNode("from_table").ifPresent(FromTranslator::markJoinInputs);
                yield Expr.createPredicate(
                        "EXISTS (" + translateBody(subquery, scope).sql() + ")");
            }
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
        Node body = getBody(subquery);
        Query array = scope.volatileSubqueries().translateReused(body, scope, () -> {
            Query rows = QueryTranslator.translateQuery(body, scope.withRepetition());
            Expr value = Expr.createTyped(
                    "ARRAY(" + rows.sql() + ")", getSingleType(rows).getArrayType());
            return new Query("SELECT " + value.sql(), List.of(new Query.Column("", value)));
        });
        Expr value = array.columns().getFirst().value();
        return array.sql().equals("SELECT " + value.sql()) ? value : Expr.of("(" + array.sql() + ")", value.type());
    }

    static Node getBody(Node subquery) {
        return subquery.getNode("subquery").getNode("node");
    }

    private static Query translateBody(Node subquery, Scope scope) {
        Node body = getBody(subquery);
        return scope.volatileSubqueries()
                .translateReused(body, scope, () -> QueryTranslator.translateQuery(body, scope.withRepetition()));
    }

    /** Returns false only if {@code sql} has no subquery, and no catalog function, which can expand to one. */
    static boolean mayContainSubquery(String sql) {
        return sql.contains("SELECT ") || sql.contains(PgCatalog.PREFIX);
    }

    /** Returns false only if {@code sql} reads no column that is visible in {@code scope}. */
    static boolean isCorrelated(String sql, Scope scope) {
        return streamRelationDepths(sql).anyMatch(depth -> depth <= scope.depth());
    }

    /** Returns the depth of the query of each FROM item that {@code sql} defines or reads. */
    static IntStream streamRelationDepths(String sql) {
        return RELATION_DEPTH
                .matcher(sql)
                .results()
                .filter(match -> match.group(1) != null)
                .mapToInt(match -> Integer.parseInt(match.group(1)));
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
        Query query = translateBody(subquery, scope);
        List<Expr> operands = left.fields().isEmpty() ? List.of(left) : left.fields();
        Errors.checkSyntax(
                operands.size() == query.columns().size(),
                "the subquery must have %d columns".formatted(operands.size()));
        if (operands.size() > 1 && !operator.equals("=")) {
            throw Errors.createUnsupportedError("a row comparison with ANY or ALL other than IN and NOT IN");
        }
        List<SqlType> types = new ArrayList<>();
        List<Expr> converted = new ArrayList<>();
        for (Expr operand : operands) {
            Expr column = Expr.of("", query.getTypes().get(types.size()));
            Expr value = StoredNumerics.convertLeftOperand(operand, operator, column);
            types.add(Coercions.getComparisonType(
                    value, operator, StoredNumerics.convertRightOperand(operand, operator, column)));
            converted.add(Coercions.castForComparison(value, types.getLast()));
        }
        String rowsSql = query.convertColumns((column, index) -> Coercions.castForComparison(
                        StoredNumerics.convertRightOperand(operands.get(index), operator, column), types.get(index)))
                .sql();
        // For a volatile correlated subquery, DuckDB decides between NULL and false by its rows for all outer rows
        // together. It refuses a correlated subquery of several columns.
        return converted.size() == 1 && isCorrelated(rowsSql, scope) && isVolatileInDuckDb(getBody(subquery), rowsSql)
                ? ArrayComparisons.compareWithElements(converted.getFirst(), operator, "ARRAY(" + rowsSql + ")")
                : Expr.createPredicate("(%s) %s ANY (%s)".formatted(Expr.joinSql(converted, ", "), operator, rowsSql));
    }

    /** A scalar subquery is volatile to DuckDB, because of the call that raises the error for a second row. */
    private static boolean isVolatileInDuckDb(Node query, String sql) {
        return query.containsMatch(node -> node.getText("subquery_type").equals("SCALAR")) || mayBeVolatile(sql);
    }

    static boolean mayBeVolatile(String sql) {
        return VOLATILE_SQL.matcher(sql).results().anyMatch(match -> match.group(1) != null);
    }
}
