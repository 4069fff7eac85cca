package io.arimadb.sql.query.syntax;

import com.google.common.hash.Hashing;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * As in PostgreSQL, a grouping, sort or DISTINCT ON key that repeats an item of the select list is that item. DuckDB matches
 * them by their SQL, which differs between the copies of a subquery that reads a table or is volatile.
 */
public final class RepeatedKeys {
    /** A field of a subquery: a hash of its description before its tables were resolved. */
    private static final String UNRESOLVED_HASH = "unresolved_hash";

    private RepeatedKeys() {}

    /** Prepares {@code select}, whose tables must be unresolved, for {@link #replaceCopies}. */
    public static void hashSubqueries(Node select) {
        if (select.hasValue("group_expressions")) {
            for (Node query : findOutermost(select, Node::isQuery, _ -> false)) {
                query.setField(
                        UNRESOLVED_HASH,
                        Hashing.sha256()
                                .hashUnencodedChars(String.join("\0", describeExpression(query)))
                                .toString());
            }
        }
    }

    /** Makes each copy of the grouping key {@code key} identical to it, except in subqueries and aggregates. */
    public static void replaceCopies(Node select, Node key, Predicate<Node> aggregateTest) {
        String description = describeUnresolved(key);
        findOutermost(
                        select,
                        node -> node.hasType(key.getText("type"))
                                && describeUnresolved(node).equals(description),
                        aggregateTest)
                .forEach(copy -> copy.replaceWith(key));
    }

    /** Searches the clauses that follow the grouping, but neither subqueries nor the nodes that pass {@code exclusionTest}. */
    private static List<Node> findOutermost(Node parent, Predicate<Node> matchTest, Predicate<Node> exclusionTest) {
        List<Node> matches = new ArrayList<>();
        for (Node child : parent.getChildren("cte_map", "from_table", "where_clause")) {
            if (matchTest.test(child)) {
                matches.add(child);
            } else if (!child.isQuery() && !exclusionTest.test(child)) {
                matches.addAll(findOutermost(child, matchTest, exclusionTest));
            }
        }
        return matches;
    }

    private static String describeUnresolved(Node expression) {
        Node copy = expression.copyTree();
        for (Node query : copy.findAll(node -> node.hasValue(UNRESOLVED_HASH))) {
            query.replaceWith(Node.create().setField(UNRESOLVED_HASH, query.getText(UNRESOLVED_HASH)));
        }
        return copy.formatStructure();
    }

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
