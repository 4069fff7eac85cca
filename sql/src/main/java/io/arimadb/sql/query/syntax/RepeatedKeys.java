package io.arimadb.sql.query.syntax;

import java.util.ArrayList;
import java.util.List;

/**
 * As in PostgreSQL, a grouping, sort or DISTINCT ON key that repeats an item of the select list is that item. DuckDB matches
 * them by their SQL, which differs between the copies of a subquery that reads a table or is volatile.
 */
public final class RepeatedKeys {
    private RepeatedKeys() {}

    /** Replaces each such key that has a subquery with its position. The tables of {@code select} must be unresolved. */
    public static void replaceWithPositions(Node select) {
        List<Node> keys = new ArrayList<>(select.getNodes("group_expressions"));
        for (Node modifier : select.getNodes("modifiers")) {
            keys.addAll(modifier.getNodes("distinct_on_targets"));
            modifier.getNodes("orders").forEach(order -> keys.add(order.getNode("expression")));
        }
        keys.removeIf(key -> !key.containsMatch(Node::isQuery));
        if (keys.isEmpty()) {
            return;
        }
        // The positions after a star are not known yet.
        List<List<String>> items = select.getNodes("select_list").stream()
                .takeWhile(item -> !item.hasClass("STAR"))
                .map(RepeatedKeys::describeExpression)
                .toList();
        for (Node key : keys) {
            int index = items.indexOf(describeExpression(key));
            if (index >= 0) {
                key.replaceWith(Nodes.createInteger(index + 1));
            }
        }
    }

    /** Returns the inner aliases and the structure of {@code expression}. */
    private static List<String> describeExpression(Node expression) {
        List<String> parts = new ArrayList<>();
        expression.getChildren().forEach(child -> child.visitPostOrder(node -> parts.add(node.getText("alias"))));
        parts.add(expression.formatStructure());
        return parts;
    }
}
