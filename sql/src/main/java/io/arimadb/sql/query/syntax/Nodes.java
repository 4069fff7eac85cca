package io.arimadb.sql.query.syntax;

import java.util.List;
import java.util.stream.IntStream;

/** Creates syntax tree nodes. */
public final class Nodes {
    private Nodes() {}

    public static Node createLiteral(String kind, String text) {
        return createExpression("CONSTANT", "VALUE_CONSTANT")
                .setField("literal", Node.create().setField("kind", kind).setField("text", text));
    }

    public static Node createString(String text) {
        return createLiteral("STRING", text);
    }

    public static Node createColumnReference(String name) {
        return createExpression("COLUMN_REF", "COLUMN_REF").setField("column_names", List.of(name));
    }

    public static Node createStar() {
        return createExpression("STAR", "STAR");
    }

    static Node createParameter(String name) {
        return createExpression("PARAMETER", "VALUE_PARAMETER").setField("identifier", name);
    }

    public static Node createCall(String functionName, List<Node> arguments) {
        Node call = createExpression("FUNCTION", "FUNCTION")
                .setField("order_bys", Node.create().setField("type", "ORDER_MODIFIER"))
                .setField(
                        "arguments",
                        arguments.stream()
                                .map(argument -> Node.create()
                                        .setField("name", "")
                                        .setField("expression", copyWithoutAlias(argument)))
                                .toList());
        renameFunction(call, functionName);
        return call;
    }

    public static void renameFunction(Node call, String functionName) {
        call.setField("function_name", functionName)
                .setField("schema", "")
                .setField("catalog", "")
                .setField("qualified_name", createName(functionName));
    }

    public static void renameTable(Node table, String tableName) {
        table.setField("table_name", tableName)
                .setField("schema_name", "")
                .setField("catalog_name", "")
                .setField("qualified_name", createName(tableName));
    }

    public static Node createCast(Node operand, Node type) {
        return createExpression("CAST", "OPERATOR_CAST")
                .setField("child", copyWithoutAlias(operand))
                .setField("type_expr", type);
    }

    public static Node createType(String typeName, List<Node> modifiers) {
        return createExpression("TYPE", "TYPE")
                .setField("type_name", typeName)
                .setField("children", modifiers)
                .setField("qualified_name", createName(typeName));
    }

    /** Returns {@code SELECT expression}, in the scope of {@code commonTables}, which are listed outermost first. */
    public static Node createSelect(Node expression, List<Node> commonTables) {
        Node select = createSelect(copyWithoutAlias(expression), Node.create().setField("type", "EMPTY"), List.of());
        for (Node commonTable : commonTables.reversed()) {
            select = createSelect(createStar(), createSubquery(select), List.of(commonTable));
        }
        return select;
    }

    /** Wraps a VALUES list in a subquery that has PostgreSQL's column names. */
    public static Node createValuesSubquery(Node values) {
        List<String> names = IntStream.rangeClosed(1, values.getChildren().size() / values.getElementCount("values"))
                .mapToObj(number -> "column" + number)
                .toList();
        return createSubquery(createSelect(createStar(), values, List.of())).setField("column_name_alias", names);
    }

    private static Node createSubquery(Node select) {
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

    static Node createExpression(String expressionClass, String type) {
        return Node.create().setField("class", expressionClass).setField("type", type);
    }

    private static Node createName(String name) {
        return Node.create().setField("path", List.of(name));
    }

    private static Node copyWithoutAlias(Node expression) {
        return expression.copyTree().setField("alias", "");
    }
}
