package io.arimadb.sql.query.syntax;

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

    private static Node createExpression(String expressionClass, String type) {
        return Node.create().setField("class", expressionClass).setField("type", type);
    }
}
