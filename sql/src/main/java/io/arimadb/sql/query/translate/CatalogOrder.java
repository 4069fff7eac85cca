package io.arimadb.sql.query.translate;

import static java.util.stream.Collectors.joining;

import io.arimadb.sql.query.syntax.Node;
import java.util.List;
import java.util.stream.Stream;

/**
 * The default row order of a query of pg_attribute. PostgreSQL reads that table through its index on (attrelid,
 * attnum), and clients such as the ADBC driver rely on this order without an ORDER BY clause.
 */
final class CatalogOrder {
    private static final String ATTRIBUTE_VIEW = "pg_catalog.pg_attribute";
    private static final List<String> INDEX_COLUMNS = List.of("attrelid", "attnum");

    private CatalogOrder() {}

    /** Returns the ORDER BY clause to add to {@code select}, or an empty string if the default order does not apply. */
    static String formatDefaultOrder(Node select, Scope scope) {
        List<String> aliases =
                streamAttributeAliases(select.getNode("from_table")).toList();
        if (scope.depth() != 1 || aliases.isEmpty() || !isPlainSelect(select)) {
            return "";
        }
        return aliases.stream()
                .flatMap(alias -> INDEX_COLUMNS.stream().map(column -> scope.resolveColumn(List.of(alias, column))))
                .map(Expr::sql)
                .collect(joining(", ", " ORDER BY ", ""));
    }

    /** Returns whether {@code select} neither sorts, merges nor expands the rows of its FROM clause. */
    private static boolean isPlainSelect(Node select) {
        return select.getNodes("modifiers").stream().allMatch(modifier -> modifier.hasType("LIMIT_MODIFIER"))
                && select.getIntegerLists("group_sets").isEmpty()
                && !select.hasValue("having")
                && select.getNodes("select_list").stream()
                        .noneMatch(item -> item.containsMatch(node -> node.hasClass("WINDOW")
                                || BuiltInFunctions.isAggregate(node)
                                || BuiltInFunctions.isSetReturning(node)));
    }

    /** Omits a reference with column aliases, which can hide the index columns. */
    private static Stream<String> streamAttributeAliases(Node table) {
        if (table.hasType("JOIN")) {
            return Stream.of(table.getNode("left"), table.getNode("right"))
                    .flatMap(CatalogOrder::streamAttributeAliases);
        }
        return table.getText("table_name").equals(ATTRIBUTE_VIEW) && !table.hasValue("column_name_alias")
                ? Stream.of(table.getText("alias"))
                : Stream.empty();
    }
}
