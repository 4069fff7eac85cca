package io.arimadb.sql.query.translate;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.hash.Hashing;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.PlanningMemory;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.SqlParser;
import io.arimadb.sql.query.syntax.TypeNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Gives each expression PostgreSQL's type, and DuckDB SQL that computes PostgreSQL's value. */
final class ExpressionTranslator {
    private ExpressionTranslator() {}

    static Expr translateExpression(Node node, Scope scope) {
        PlanningMemory memory = scope.environment().getMemory();
        long precedingLength = memory.getTranslatedLength();
        Expr value = translateNode(node, scope);
        memory.setTranslatedLength(precedingLength + value.sql().length());
        // A cast has no interval constant of its own, and must give the same text as an untyped literal.
        return value.type().hasIntervals() && !node.hasClass("COLUMN_REF") && !node.hasClass("CAST")
                ? tagIntervals(value).withTree(value.tree())
                : value;
    }

    /**
     * DuckDB merges expressions that differ only in equal constants, such as 1 day and 24 hours. The tag keeps them
     * distinct, unless the whole expression is folded to a constant, whose parent is then tagged or packs it.
     */
    private static Expr tagIntervals(Expr value) {
        return Expr.of(
                "list_value({'value': %s, 'tag': '%s'})[1]['value']"
                        .formatted(value.sql(), Hashing.farmHashFingerprint64().hashUnencodedChars(value.sql())),
                value.type());
    }

    private static Expr translateNode(Node node, Scope scope) {
        if (PredicateTranslator.isPredicate(node)) {
            return PredicateTranslator.translatePredicate(node, operand -> translateExpression(operand, scope));
        }
        return switch (node.getText("class")) {
            case "CONSTANT" -> Literals.translateLiteral(node.getNode("literal"));
            case "PARAMETER" -> Literals.translateParameter(node, scope.environment());
            case "COLUMN_REF" -> translateReference(node, scope);
            case "CAST" -> translateCast(node, scope);
            case "FUNCTION", "WINDOW" -> CallTranslator.translateCall(node, scope);
            case "SUBQUERY" -> SubqueryTranslator.translateSubquery(node, scope);
            case "CASE" -> translateCase(node, scope);
            case "OPERATOR" -> translateOperator(node, scope);
            case "STAR" -> throw Errors.createUnsupportedError("a whole row as a value");
            case "LAMBDA" -> throw Errors.createUnsupportedError("the operator ->");
            default -> throw Errors.createUnsupportedError("this kind of expression");
        };
    }

    static List<Expr> translateAll(List<Node> nodes, Scope scope) {
        return nodes.stream().map(node -> translateExpression(node, scope)).toList();
    }

    /** Translates a Boolean operand of {@code construct}. */
    static Expr translateCondition(Node condition, String construct, Scope scope) {
        return Coercions.coerceValue(translateExpression(condition, scope), PgType.BOOL, construct);
    }

    /** Returns the SQL of a count or index for {@code construct}, which rounds any number. */
    static String castToRowCount(Expr value, String construct) {
        return (value.type().isNumber()
                        ? CastTranslator.castValue(value, SqlType.of(PgType.INT8))
                        : Coercions.coerceValue(value, PgType.INT8, construct))
                .sql();
    }

    private static Expr translateReference(Node reference, Scope scope) {
        List<String> names = reference.getTexts("column_names");
        return BuiltInFunctions.isKeywordFunction(reference) && !scope.names().hasColumn(names.getFirst())
                ? CallTranslator.translateKeyword(names.getFirst(), scope)
                : scope.resolveColumn(names);
    }

    private static Expr translateCast(Node cast, Scope scope) {
        Expr operand = translateExpression(cast.getNode("child"), scope);
        // The parser expands IS TRUE and IS FALSE to a cast that has no position in the text.
        if (!cast.hasLocation() && TypeNames.findType(cast.getNode("type_expr")).orElse(null) == PgType.BOOL) {
            return Coercions.coerceValue(operand, PgType.BOOL, "IS TRUE or IS FALSE");
        }
        String macroName = "cast_" + TypeNames.getName(cast.getNode("type_expr"));
        return PgCatalog.hasFunction(macroName)
                ? CallTranslator.callCatalogMacro(macroName, List.of(operand), scope)
                : CastTranslator.translateCast(operand, cast.getNode("type_expr"));
    }

    private static Expr translateCase(Node node, Scope scope) {
        checkNoSetReturningCall(node, "CASE");
        List<Node> conditions = Lists.transform(node.getNodes("case_checks"), check -> check.getNode("when_expr"));
        // The parser copies the operand of a simple CASE into each condition, with its position in the text.
        Optional<Node> operand = conditions
                .getFirst()
                .findNode("left")
                .filter(first -> conditions.stream()
                        .allMatch(condition -> condition.hasType("COMPARE_EQUAL")
                                && condition.getNode("left").toString().equals(first.toString())));
        if (operand.isEmpty()) {
            return translateBranches(
                    node,
                    Lists.transform(conditions, condition -> translateCondition(condition, "CASE", scope)),
                    scope);
        }
        return Comparisons.evaluateOnce(
                operand.get(),
                translateExpression(operand.get(), scope),
                value -> translateBranches(
                        node,
                        Lists.transform(
                                conditions,
                                condition -> Comparisons.compareValues(
                                        value, "=", translateExpression(condition.getNode("right"), scope))),
                        scope));
    }

    /** Translates each of the lazy {@code conditionView} before its result, the order in which parameters get their types. */
    private static Expr translateBranches(Node node, List<Expr> conditionView, Scope scope) {
        List<Expr> conditions = new ArrayList<>();
        List<Expr> branches = new ArrayList<>();
        for (Node check : node.getNodes("case_checks")) {
            conditions.add(conditionView.get(conditions.size()));
            branches.add(translateExpression(check.getNode("then_expr"), scope));
        }
        branches.add(translateExpression(node.getNode("else_expr"), scope));
        List<Expr> results = Coercions.unifyValues(branches, "CASE");
        return Expr.of(
                new BoundExpression.Case(
                        Streams.zip(
                                        conditions.stream(),
                                        results.stream(),
                                        (condition, result) ->
                                                new BoundExpression.Case.Branch(condition.tree(), result.tree()))
                                .toList(),
                        results.getLast().tree()),
                Stream.concat(conditions.stream(), results.stream()).toList());
    }

    private static Expr translateOperator(Node node, Scope scope) {
        List<Node> children = node.getNodes("children");
        return switch (node.getText("type")) {
            case SqlParser.ARRAY_COMPARISON -> ArrayComparisons.translateAny(node, scope);
            case "OPERATOR_COALESCE" -> {
                checkNoSetReturningCall(node, "COALESCE");
                List<Expr> values = Coercions.unifyValues(translateAll(children, scope), "COALESCE");
                SqlType type = values.getFirst().type();
                yield Expr.of("coalesce(" + Expr.joinSql(values, ", ") + ")", type)
                        .withTree(new BoundExpression.FunctionCall(
                                "coalesce", Expr.getTrees(values), type, "coalesce({*})", 1));
            }
            case "GROUPING_FUNCTION" ->
                Expr.createTyped(
                        "grouping(" + Expr.joinSql(translateAll(children, scope), ", ") + ")", SqlType.of(PgType.INT4));
            case "ARRAY_CONSTRUCTOR" -> createArray(translateAll(children, scope));
            case "ARRAY_EXTRACT", "ARRAY_SLICE" -> translateSubscript(children, scope);
            case "STRUCT_EXTRACT" -> translateField(translateAll(children, scope));
            default -> throw Errors.createUnsupportedError("this operator");
        };
    }

    static boolean readsColumn(Node expression) {
        return containsOutsideSubqueries(
                expression, node -> node.hasClass("COLUMN_REF") && !BuiltInFunctions.isKeywordFunction(node));
    }

    static boolean containsOutsideSubqueries(Node node, Predicate<Node> predicate) {
        return !node.isQuery()
                && (predicate.test(node)
                        || node.getChildren().stream().anyMatch(child -> containsOutsideSubqueries(child, predicate)));
    }

    private static void checkNoSetReturningCall(Node expression, String construct) {
        if (containsOutsideSubqueries(expression, BuiltInFunctions::isSetReturning)) {
            throw Errors.createUnsupportedError("a set-returning function in " + construct);
        }
    }

    private static Expr createArray(List<Expr> values) {
        if (values.isEmpty()) {
            return Literals.createString("{}");
        }
        List<Expr> elements = Coercions.unifyValues(values, "ARRAY");
        return Expr.of(
                "list_value(" + Expr.joinSql(elements, ", ") + ")",
                elements.getFirst().type().getArrayType());
    }

    /** In DuckDB a negative subscript counts from the end. The parser gives an omitted bound as an empty list. */
    private static Expr translateSubscript(List<Node> operands, Scope scope) {
        Expr array = translateExpression(operands.getFirst(), scope);
        if (!array.type().isArray()) {
            throw new ArimadbException(ErrorCode.DATATYPE_MISMATCH, "cannot subscript type " + array.type());
        }
        Errors.checkSyntax(operands.size() <= 3, "an array slice has two bounds");
        List<String> bounds = new ArrayList<>();
        for (Node bound : operands.subList(1, operands.size())) {
            bounds.add(
                    bound.isCallOf("list_value")
                            ? bounds.isEmpty() ? "1" : "-1"
                            : "CASE WHEN %1$s < 0 THEN 0 ELSE %1$s END"
                                    .formatted(castToRowCount(translateExpression(bound, scope), "a subscript")));
        }
        return Expr.of(
                "%s(%s, %s)"
                        .formatted(
                                bounds.size() == 1 ? "list_extract" : "list_slice",
                                array.sql(),
                                String.join(", ", bounds)),
                bounds.size() == 1 ? array.type().getElementType() : array.type());
    }

    /** The only records with named fields are those of {@code _pg_expandarray}, which drivers apply to integer arrays. */
    private static Expr translateField(List<Expr> operands) {
        if (operands.getFirst().getPgType() != PgType.RECORD) {
            throw new ArimadbException(
                    ErrorCode.DATATYPE_MISMATCH,
                    "type %s has no fields".formatted(operands.getFirst().type()));
        }
        return Expr.createTyped("struct_extract(" + Expr.joinSql(operands, ", ") + ")", SqlType.of(PgType.INT4));
    }
}
