package io.arimadb.sql.query.syntax;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.duckdb.DuckDbValues;
import io.arimadb.sql.type.PgType;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;

/** Translates casts and array literals. */
final class CastRewriter {
    private CastRewriter() {}

    static void rewriteCast(Node cast) {
        Node operand = cast.getNode("child");
        Node typeExpression = cast.getNode("type_expr");
        String typeName = TypeNames.getName(typeExpression);
        if (typeName.startsWith("reg") && PgCatalog.hasFunction("cast_" + typeName)) {
            cast.replaceWith(ExpressionRewriter.createMacroCall("cast_" + typeName, operand));
            return;
        }
        PgType type = TypeNames.findType(typeExpression)
                .filter(found -> found != PgType.JSON)
                .orElseThrow(() -> new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED, "type \"%s\" is not supported".formatted(typeName)));
        cast.replaceWith(createCast(operand, type, typeExpression.getNodes("children")));
    }

    private static Node createCast(Node operand, PgType type, List<Node> modifiers) {
        Optional<String> literal = operand.findLiteral("STRING");
        if (type.getElementType() != null && literal.isPresent()) {
            String list = DuckDbValues.formatValue(parseArray(literal.get()), PgType.TEXT_ARRAY);
            return Nodes.createCast(Nodes.createString(list), TypeNames.createType(type));
        }
        if (type == PgType.NUMERIC && !modifiers.isEmpty()) {
            return createDecimalCast(operand, modifiers);
        }
        if (type == PgType.NUMERIC && operand.findLiteral("NUMERIC").isPresent()) {
            return operand;
        }
        if (type == PgType.TEXT || type == PgType.VARCHAR) {
            Node text = ExpressionRewriter.createMacroCall("cast_text", operand);
            return modifiers.isEmpty() ? text : Nodes.createCall("left", List.of(text, modifiers.getFirst()));
        }
        return Nodes.createCast(operand, TypeNames.createType(type));
    }

    /** An integer literal beyond the range of bigint is numeric in PostgreSQL. */
    static void rewriteLargeInteger(Node constant) {
        if (constant.findLiteral("INTEGER")
                .filter(text -> Longs.tryParse(text) == null)
                .isPresent()) {
            constant.replaceWith(createDecimalCast(constant, List.of(Nodes.createLiteral("INTEGER", "38"))));
        }
    }

    /** Casts through text, so that a double is rounded from its shortest decimal form. */
    static Node createDecimalCast(Node operand, List<Node> precisionAndScale) {
        return Nodes.createCast(
                Nodes.createCast(operand, TypeNames.createType(PgType.TEXT)),
                Nodes.createType("DECIMAL", precisionAndScale));
    }

    /** Rewrites {@code x = ANY('{1,2}')} to {@code x IN ('1', '2')}, whose literals take the type of {@code x}. */
    static void rewriteArrayLiteralComparison(Node subquery) {
        List<Node> columns = subquery.getNode("subquery").getNode("node").getNodes("select_list");
        if (!subquery.getText("comparison_type").equals("COMPARE_EQUAL")
                || columns.size() != 1
                || !columns.getFirst().isCallOf("unnest")) {
            return;
        }
        columns.getFirst().getArguments().stream()
                .findFirst()
                .flatMap(array -> array.findLiteral("STRING"))
                .ifPresent(literal -> {
                    List<Node> operands = Lists.newArrayList(subquery.getNode("child"));
                    for (Object element : parseArray(literal)) {
                        operands.add(
                                element == null
                                        ? Nodes.createLiteral("NULL_LITERAL", "")
                                        : Nodes.createString((String) element));
                    }
                    subquery.replaceWith(
                            operands.size() == 1
                                    ? Nodes.createLiteral("BOOLEAN", "false")
                                    : Nodes.createExpression("OPERATOR", "COMPARE_IN")
                                            .setField("children", operands));
                });
    }

    private static List<?> parseArray(String literal) {
        return (List<?>) PgType.TEXT_ARRAY.parseText(literal, ZoneOffset.UTC);
    }
}
