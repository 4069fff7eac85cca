package io.arimadb.sql.query.translate;

import com.google.common.hash.Hashing;
import io.arimadb.sql.query.syntax.Node;
import java.util.Optional;

/**
 * PostgreSQL evaluates an uncorrelated subquery once. DuckDB repeats a volatile one for each evaluation of a correlated or
 * recursive query around it, unless it is a common table outside that query.
 */
final class VolatileSubqueries {
    private VolatileSubqueries() {}

    /** Returns {@code query}, which is the translation of {@code body}, in a form that is evaluated once. */
    static Query evaluateOnce(Node body, Query query, Scope scope) {
        return new Query(hoistQuery(body, query.sql(), scope).orElse(query.sql()), query.columns());
    }

    /** Makes {@code sql} such a common table and returns a query of it, if that is necessary and possible. */
    static Optional<String> hoistQuery(Node body, String sql, Scope scope) {
        if (scope.depth() <= scope.withClause().depth()
                || !body.containsMatch(BuiltInFunctions::isVolatile)
                || body.hasType("RECURSIVE_CTE_NODE")
                || SubqueryTranslator.isCorrelated(sql, scope)
                || body.containsMatch(node -> scope.isNestedCommonTable(node.getText("table_name")))) {
            return Optional.empty();
        }
        // The tree has positions in the text, so only the copies of one subquery, as in a simple CASE, share a
        // definition.
        String name = "volatile_" + Hashing.sha256().hashUnencodedChars(body + sql);
        scope.withClause().definitionsByName().putIfAbsent(name, "MATERIALIZED (" + sql + ")");
        return Optional.of("SELECT * FROM " + name);
    }
}
