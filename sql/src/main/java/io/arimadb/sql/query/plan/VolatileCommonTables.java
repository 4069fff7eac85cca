package io.arimadb.sql.query.plan;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.translate.BuiltInFunctions;
import java.util.HashSet;
import java.util.Set;

/**
 * Each argument of a function is a query of its own, which evaluates the common tables that it reads. A volatile one would
 * have other rows in each, so only one of a statement's queries may read it.
 */
final class VolatileCommonTables {
    /** A field of a common table's node, which the queries of a statement share. */
    private static final String HAS_READER = "has_reader";

    private VolatileCommonTables() {}

    /** Records the volatile common tables that the resolved {@code query} reads, and throws if another query reads one. */
    static void registerReader(Node query) {
        var _ = collectTableNames(query);
    }

    /** Returns the names that {@code node} reads but does not define. */
    private static Set<String> collectTableNames(Node node) {
        Set<String> names = new HashSet<>();
        if (node.hasType("BASE_TABLE")) {
            names.add(node.getText("table_name"));
        }
        node.getChildren("cte_map").forEach(child -> names.addAll(collectTableNames(child)));
        if (node.isQuery()) {
            names.remove(node.getText("cte_name"));
            for (Node commonTable : node.getNode("cte_map").getNodes("map").reversed()) {
                if (names.remove(commonTable.getText("key"))) {
                    markAsRead(commonTable);
                    names.addAll(collectTableNames(commonTable));
                }
            }
        }
        return names;
    }

    private static void markAsRead(Node commonTable) {
        if (commonTable.isTrue(HAS_READER)) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "reading a WITH query with a volatile function, such as random(), both in a function's argument and"
                            + " elsewhere is not supported; store its rows in a table first");
        }
        if (commonTable.containsMatch(BuiltInFunctions::isVolatile)) {
            commonTable.setField(HAS_READER, true);
        }
    }
}
