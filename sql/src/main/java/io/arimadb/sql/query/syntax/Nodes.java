package io.arimadb.sql.query.syntax;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.List;

/** Creates syntax tree nodes. */
public final class Nodes {
    private Nodes() {}

    public static Node createColumnReference(String name) {
        return createExpression("COLUMN_REF", "COLUMN_REF").setField("column_names", List.of(name));
    }

    public static Node createStar() {
        return createExpression("STAR", "STAR");
    }

    public static Node createNull() {
        return createLiteral("NULL_LITERAL", "");
    }

    public static Node createBoolean(boolean value) {
        return createLiteral("BOOLEAN", Boolean.toString(value));
    }

    public static Node createInteger(int value) {
        return createLiteral("INTEGER", Integer.toString(value));
    }

    /** Adds {@code OFFSET 0} to {@code query}, unless it has a LIMIT or an OFFSET. Returns whether it has added one. */
    @CanIgnoreReturnValue
    public static boolean addZeroOffset(Node query) {
        List<Node> modifiers = new ArrayList<>(query.getNodes("modifiers"));
        if (modifiers.stream().anyMatch(modifier -> modifier.hasType("LIMIT_MODIFIER"))) {
            return false;
        }
        modifiers.add(Node.create()
                .setField("type", "LIMIT_MODIFIER")
                .setField("limit_type", "ROW_COUNT")
                .setField("offset", createInteger(0)));
        query.setField("modifiers", modifiers);
        return true;
    }

    public static Node createComparison(String type, Node left, Node right) {
        return createExpression("COMPARISON", type).setField("left", left).setField("right", right);
    }

    public static Node createOperator(String type, List<Node> operands) {
        return createExpression("OPERATOR", type).setField("children", operands);
    }

    public static Node createConjunction(List<Node> terms) {
        return createExpression("CONJUNCTION", "CONJUNCTION_AND").setField("children", terms);
    }

    /** Returns a CASE that gives {@code result} for each of {@code conditions}. */
    public static Node createCase(List<Node> conditions, Node result, Node defaultResult) {
        return createExpression("CASE", "CASE_EXPR")
                .setField(
                        "case_checks",
                        conditions.stream()
                                .map(condition -> Node.create()
                                        .setField("when_expr", condition)
                                        .setField("then_expr", result))
                                .toList())
                .setField("else_expr", defaultResult);
    }

    /** Returns {@code (SELECT value FROM (SELECT inputColumn) WHERE condition)}. */
    public static Node createScalarSubquery(Node value, Node inputColumn, Node condition) {
        Node input = createSubquery(createSelect(inputColumn, Node.create().setField("type", "EMPTY"), List.of()));
        return createSubquery(createSelect(value, input, List.of()).setField("where_clause", condition))
                .setField("class", "SUBQUERY")
                .setField("subquery_type", "SCALAR");
    }

    /** Returns {@code ARRAY(query)}. */
    public static Node createArray(Node query) {
        return createCall(
                "array", createSubquery(query).setField("class", "SUBQUERY").setField("subquery_type", "SCALAR"));
    }

    public static Node createCall(String functionName, Node argument) {
        return createExpression("FUNCTION", "FUNCTION")
                .setField("function_name", functionName)
                .setField("arguments", List.of(Node.create().setField("expression", argument)));
    }

    /** Returns {@code SELECT expression}, in the scope of {@code commonTables}, which are listed outermost first. */
    public static Node createSelect(Node expression, List<Node> commonTables) {
        Node select = createSelect(
                expression.copyTree().setField("alias", "constant"),
                Node.create().setField("type", "EMPTY"),
                List.of());
        for (Node commonTable : commonTables.reversed()) {
            select = createSelect(createStar(), createSubquery(select), List.of(commonTable));
        }
        return select;
    }

    /** Returns {@code SELECT * FROM table}. */
    public static Node createSelectAll(Node table) {
        return createSelect(createStar(), table, List.of());
    }

    /** Returns the modifier {@code ORDER BY key}. */
    public static Node createOrder(Node key, boolean isDescending) {
        Node term = Node.create()
                .setField("type", isDescending ? "DESCENDING" : "ASCENDING")
                .setField("expression", key);
        return Node.create().setField("type", "ORDER_MODIFIER").setField("orders", List.of(term));
    }

    public static Node createSubquery(Node select) {
        return Node.create()
                .setField("type", "SUBQUERY")
                .setField("subquery", Node.create().setField("node", select));
    }

    private static Node createSelect(Node expression, Node fromTable, List<Node> commonTables) {
        return Node.create()
                .setField("type", "SELECT_NODE")
                .setField("cte_map", Node.create().setField("map", commonTables))
                .setField("select_list", List.of(expression))
                .setField("from_table", fromTable)
                .setField("aggregate_handling", "STANDARD_HANDLING");
    }

    private static Node createLiteral(String kind, String text) {
        return createExpression("CONSTANT", "VALUE_CONSTANT")
                .setField("literal", Node.create().setField("kind", kind).setField("text", text));
    }

    private static Node createExpression(String expressionClass, String type) {
        return Node.create().setField("class", expressionClass).setField("type", type);
    }
}
