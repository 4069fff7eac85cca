package io.arimadb.sql.query.translate;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.TokenRewriter;
import java.util.List;
import java.util.function.BinaryOperator;

/**
 * Translates comparisons with the elements of an array. DuckDB's own ANY evaluates the array in a subquery, so it is used
 * only if the array is the same for all rows.
 */
final class ArrayComparisons {
    private ArrayComparisons() {}

    /** Translates {@code operand op ANY (array)}. */
    static Expr translateAny(Node comparison, Scope scope) {
        List<Node> children = comparison.getNodes("children");
        String operator = comparison.getComparisonOperator();
        Expr left = ExpressionTranslator.translateExpression(children.getFirst(), scope);
        Expr right = ExpressionTranslator.translateExpression(children.getLast(), scope);
        SqlType leftType = left.isUntyped() ? SqlType.of(PgType.TEXT) : SqlType.of(left.getPgType());
        Expr array = right.isUntyped() ? CastTranslator.castValue(right, leftType.getArrayType()) : right;
        if (!array.type().isArray()) {
            throw new ArimadbException(
                    ErrorCode.DATATYPE_MISMATCH, "ANY and ALL require an array, not type " + array.type());
        }
        Expr element = Expr.of("", array.type().getElementType());
        Expr leftValue = StoredNumerics.convertLeftOperand(left, operator, element);
        SqlType type = Coercions.getComparisonType(
                leftValue, operator, StoredNumerics.convertRightOperand(left, operator, element));
        Expr operand = Coercions.castForComparison(leftValue, type);
        Expr elements = CastTranslator.mapElements(
                array,
                value -> Coercions.castForComparison(StoredNumerics.convertRightOperand(left, operator, value), type));
        if (SubqueryTranslator.isCorrelated(array.sql(), scope) || BuiltInFunctions.dependsOnRow(children.getLast())) {
            return compareWithElements(operand, operator, elements.sql());
        }
        return Expr.createPredicate("CASE WHEN %s IS NOT NULL THEN %s %s ANY (SELECT unnest(%s)) END"
                .formatted(array.sql(), operand.sql(), operator, elements.sql()));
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
        String negation = quantifier.isCallOf(TokenRewriter.LIKE_ANY) ? "" : "NOT ";
        Expr hasMatch = matchAnyElement(
                text.isUntyped() ? CastTranslator.castValue(text, SqlType.of(PgType.TEXT)) : text,
                patterns.sql(),
                SqlType.of(PgType.TEXT),
                (value, pattern) -> Expr.createPredicate(negation
                        + Call.callFunction(call.getFunctionName(), value, pattern)
                                .sql()));
        return Expr.createPredicate(negation + hasMatch.sql());
    }

    /** Returns {@code operand op ANY (array)} for an array of the operand's type, without a join. */
    static Expr compareWithElements(Expr operand, String operator, String arraySql) {
        return matchAnyElement(
                operand,
                arraySql,
                operand.type(),
                (value, element) -> Comparisons.compareValues(value, operator, element));
    }

    /** Evaluates the operand and the array once for each row, and outside the lambdas, which cannot have a subquery. */
    private static Expr matchAnyElement(
            Expr operand, String arraySql, SqlType elementType, BinaryOperator<Expr> matcher) {
        Expr isMatch = matcher.apply(
                Expr.of("struct_extract(operands, 'value')", operand.type()), Expr.of("element", elementType));
        return Expr.createPredicate("""
                list_reduce(list_extract(list_transform([{'value': %s, 'elements': %s}], \
                lambda operands: list_transform(struct_extract(operands, 'elements'), lambda element: %s)), 1), \
                lambda has_match, is_match: has_match OR is_match, false)""".formatted(operand.sql(), arraySql, isMatch.sql()));
    }
}
