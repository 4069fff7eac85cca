package io.arimadb.sql.query.translate;

import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.SqlParser;
import io.arimadb.sql.type.PgType;
import java.util.List;

/** Lets a constant of type text take the type of the value that it is compared with, as a string literal does. */
public final class ComparedConstants {
    /** The field of such a constant's node. */
    static final String IS_TEXT_UNTYPED = "is_text_untyped";

    private ComparedConstants() {}

    /** If {@code node} is a comparison, marks its constant operands, and their constant parts that have a parameter. */
    public static void markOperands(Node node) {
        for (Node operand : getOperands(node)) {
            // A literal with a written cast keeps that type.
            boolean isTypedLiteral =
                    operand.hasClass("CAST") && operand.getNode("child").hasClass("CONSTANT");
            if (!isTypedLiteral && isConstant(operand)) {
                operand.setField(IS_TEXT_UNTYPED, true);
            }
            operand.findAll(part -> part.hasValue("class")
                            && isConstant(part)
                            && part.containsMatch(leaf -> leaf.hasClass("PARAMETER")))
                    .forEach(part -> part.setField(IS_TEXT_UNTYPED, true));
        }
    }

    private static boolean isConstant(Node expression) {
        return !ExpressionTranslator.containsOutsideSubqueries(expression, part -> part.hasClass("COLUMN_REF"));
    }

    static Expr makeTextUntyped(Expr value) {
        PgType type = value.type().isArray() ? value.type().getElementType().pgType() : value.getPgType();
        return type == PgType.TEXT || type == PgType.VARCHAR
                ? Expr.createUntyped(value.sql(), null, target -> CastTranslator.castValue(value, target))
                : value;
    }

    private static List<Node> getOperands(Node node) {
        boolean isComparison = node.hasClass("COMPARISON")
                || node.hasClass("BETWEEN")
                || node.hasType("COMPARE_IN")
                || node.isCallOf("greatest")
                || node.isCallOf("least")
                || node.hasType(SqlParser.ARRAY_COMPARISON);
        return isComparison && node.containsMatch(part -> part.hasClass("COLUMN_REF")) ? node.getChildren() : List.of();
    }
}
