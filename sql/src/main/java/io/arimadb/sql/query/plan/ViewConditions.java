package io.arimadb.sql.query.plan;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Iterables;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.Nodes;
import io.arimadb.sql.query.syntax.SqlParser;
import io.arimadb.sql.query.translate.BuiltInFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Copies the conditions that a SELECT has on a view's columns into the view's query, where they can narrow its scans. */
final class ViewConditions {
    /** These reject NULL, and so also the rows that an outer join pads in place of the removed ones. */
    private static final ImmutableSet<String> CONDITION_TYPES = ImmutableSet.of(
            "COMPARE_EQUAL",
            "COMPARE_LESSTHAN",
            "COMPARE_LESSTHANOREQUALTO",
            "COMPARE_GREATERTHAN",
            "COMPARE_GREATERTHANOREQUALTO",
            "COMPARE_BETWEEN",
            "COMPARE_IN",
            SqlParser.ARRAY_COMPARISON);

    private ViewConditions() {}

    /** {@code query} is the unresolved query of {@code view}, whose columns have distinct names in it. */
    static void copyConditions(SelectBlock block, StoredView view, Node query) {
        if (!canFilterFirst(query)) {
            return;
        }
        List<Node> terms = new ArrayList<>(query.findNode("where_clause").stream()
                .flatMap(SelectBlock::getConjuncts)
                .toList());
        int ownTermCount = terms.size();
        block.select().findNode("where_clause").stream()
                .flatMap(SelectBlock::getConjuncts)
                .forEach(term ->
                        translateTerm(term.copyTree(), block, view, query).ifPresent(terms::add));
        if (terms.size() > ownTermCount) {
            query.setField("where_clause", terms.size() == 1 ? terms.getFirst() : Nodes.createConjunction(terms));
        }
    }

    /** Returns whether removing rows by a selected column before the select list leaves the other results as they are. */
    private static boolean canFilterFirst(Node query) {
        return query.hasType("SELECT_NODE")
                && query.getIntegerLists("group_sets").size() <= 1
                && query.getNodes("modifiers").stream().allMatch(modifier -> modifier.hasType("ORDER_MODIFIER"))
                && !query.containsMatch(node -> node.hasClass("WINDOW"));
    }

    /** Changes {@code term} to refer to the query's own column, if it compares one column of the view with constants. */
    private static Optional<Node> translateTerm(Node term, SelectBlock block, StoredView view, Node query) {
        if (!CONDITION_TYPES.contains(term.getText("type"))
                || term.containsMatch(Node::isQuery)
                || term.getComparisonOperator().equals("<>")) {
            return Optional.empty();
        }
        List<Node> operands = term.getChildren();
        List<Node> variables =
                operands.stream().filter(ViewConditions::isVariable).toList();
        // A comparison can have its column on either side, and the other forms only before their lists.
        if (variables.size() != 1
                || !(term.hasClass("COMPARISON")
                        || variables.getFirst().equals(term.findNode("input").orElse(operands.getFirst())))) {
            return Optional.empty();
        }
        Node variable = variables.getFirst();
        return view.getColumnsList().stream()
                .filter(column -> block.isColumn(variable, column.getName()))
                .findFirst()
                .flatMap(column -> findSourceNames(query, column.getQueryName()))
                .map(names -> {
                    variable.setField("column_names", names);
                    return term;
                });
    }

    private static boolean isVariable(Node expression) {
        return BuiltInFunctions.dependsOnRow(expression)
                || expression.containsMatch(
                        node -> node.hasClass("COLUMN_REF") && !BuiltInFunctions.isKeywordFunction(node));
    }

    /** Returns the reference to the column of the FROM clause that {@code query} returns unchanged as {@code name}. */
    private static Optional<List<String>> findSourceNames(Node query, String name) {
        List<Node> items = query.getNodes("select_list");
        List<Node> stars = items.stream().filter(item -> item.hasClass("STAR")).toList();
        for (Node item : items) {
            List<String> names = item.getTexts("column_names");
            if (item.hasValue("alias")
                    ? item.getText("alias").equals(name)
                    : name.equals(Iterables.getLast(names, null))) {
                return item.hasClass("COLUMN_REF") ? Optional.of(names) : Optional.empty();
            }
        }
        // An expression without an alias could have the name too.
        if (stars.size() != 1
                || items.stream()
                        .anyMatch(item ->
                                !item.hasClass("STAR") && !item.hasClass("COLUMN_REF") && !item.hasValue("alias"))) {
            return Optional.empty();
        }
        return Optional.of(
                stars.getFirst().hasValue("relation_name")
                        ? List.of(stars.getFirst().getText("relation_name"), name)
                        : List.of(name));
    }
}
