package io.arimadb.sql.query.plan;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.translate.BuiltInFunctions;
import java.util.List;
import java.util.function.Predicate;

/**
 * What a plan keeps of its syntax tree, which is many times larger than the rest of it.
 *
 * @param steps the kinds of work that the coordinator does on the rows of the sources, as EXPLAIN names them
 */
record SelectOutline(List<String> sourceNames, List<String> steps) {

    private static final ImmutableMap<String, Predicate<Node>> TESTS_BY_STEP = ImmutableMap.of(
            "join",
            node -> node.hasType("JOIN"),
            "filter",
            node -> node.hasValue("where_clause") || node.hasValue("having"),
            "subquery",
            node -> node.hasClass("SUBQUERY"),
            "aggregate",
            node -> node.hasValue("group_sets") || BuiltInFunctions.isAggregate(node),
            "window",
            node -> node.hasClass("WINDOW"),
            "distinct",
            node -> node.hasType("DISTINCT_MODIFIER"),
            "set operation",
            node -> node.hasValue("setop_type"),
            "sort",
            node -> node.hasType("ORDER_MODIFIER") && node.hasValue("orders"),
            "limit",
            node -> node.hasType("LIMIT_MODIFIER"));

    static SelectOutline describeQuery(Node query) {
        List<Node> nodes = query.findAll(_ -> true);
        return new SelectOutline(
                nodes.stream()
                        .map(node -> node.getText("source_name"))
                        .filter(name -> !name.isEmpty())
                        .distinct()
                        .toList(),
                List.copyOf(
                        Maps.filterValues(TESTS_BY_STEP, test -> nodes.stream().anyMatch(test))
                                .keySet()));
    }
}
