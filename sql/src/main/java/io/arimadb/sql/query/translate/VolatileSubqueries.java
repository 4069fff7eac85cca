package io.arimadb.sql.query.translate;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.arimadb.sql.query.syntax.Node;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Supplier;

/**
 * PostgreSQL evaluates a subquery again only for a new row of a query whose columns it reads. DuckDB repeats a volatile one
 * for each evaluation of any correlated or recursive query around it. So it is hoisted to a common table outside those
 * queries, or refused if it would be repeated. One instance tracks the nested queries of one translation.
 */
final class VolatileSubqueries {
    private final IdentityHashMap<Query, Dependencies> dependenciesByQuery = new IdentityHashMap<>();

    /** Those of the innermost query that is being translated. */
    private Dependencies current = new Dependencies();

    private static final class Dependencies {
        /** The depths of the enclosing queries whose rows a query reads. The statement itself has depth 0. */
        final NavigableSet<Integer> outerDepths = new TreeSet<>(List.of(0));

        /** The least depth for each of whose rows a volatile part of the query must be evaluated only once. */
        int volatileDepth = Integer.MAX_VALUE;

        void addAll(Dependencies other) {
            outerDepths.addAll(other.outerDepths);
            volatileDepth = Math.min(volatileDepth, other.volatileDepth);
        }
    }

    /** Translates a query in {@code scope} that PostgreSQL evaluates as often as the query around it, as a FROM item. */
    Query translateRepeated(Scope scope, Supplier<Query> translator) {
        Dependencies parent = enterQuery();
        Query query = translator.get();
        checkRepetition(query, scope);
        return leaveQuery(query, parent);
    }

    /** Translates {@code body}, a subquery or common table in {@code scope}, whose result PostgreSQL reuses. */
    Query translateReused(Node body, Scope scope, Supplier<Query> translator) {
        Dependencies parent = enterQuery();
        Query query = translator.get();
        checkRepetition(query, scope);
        if (scope.depth() <= scope.withClause().depth() || !body.containsMatch(BuiltInFunctions::isVolatile)) {
            return leaveQuery(query, parent);
        }
        int outerDepth = current.outerDepths.last();
        if (outerDepth > 0
                || body.hasType("RECURSIVE_CTE_NODE")
                || body.containsMatch(node -> scope.isNestedCommonTable(node.getText("table_name")))) {
            current.volatileDepth = outerDepth;
            return leaveQuery(query, parent);
        }
        // The tree has positions in the text, so only the copies of one subquery, as in a simple CASE, share a
        // definition.
        String name = "volatile_" + Hashing.sha256().hashUnencodedChars(body + query.sql());
        scope.withClause().definitionsByName().putIfAbsent(name, "MATERIALIZED (" + query.sql() + ")");
        current = new Dependencies();
        return leaveQuery(new Query("SELECT * FROM " + name, query.columns()), parent);
    }

    /** Records that the current query reads {@code commonTable}. */
    void addReference(Query commonTable) {
        // DuckDB evaluates a correlated common table anew in each correlated query that reads it.
        if (isCorrelated(commonTable)) {
            current.addAll(requireNonNull(dependenciesByQuery.get(commonTable)));
        }
    }

    /** Returns whether this instance has translated {@code query}, and it depends on the row of an outer query. */
    boolean isCorrelated(Query query) {
        Dependencies dependencies = dependenciesByQuery.get(query);
        return dependencies != null && dependencies.outerDepths.last() > 0;
    }

    /** Records that the rows of {@code commonTable} change in each iteration of the recursion at {@code depth}. */
    void addRecursion(Query commonTable, int depth) {
        Dependencies dependencies = new Dependencies();
        dependencies.outerDepths.add(depth);
        dependenciesByQuery.put(commonTable, dependencies);
    }

    private Dependencies enterQuery() {
        Dependencies parent = current;
        current = new Dependencies();
        return parent;
    }

    private void checkRepetition(Query query, Scope scope) {
        SubqueryTranslator.streamRelationDepths(query.sql()).forEach(current.outerDepths::add);
        current.outerDepths.removeIf(depth -> depth > scope.depth());
        if (current.volatileDepth < current.outerDepths.last()) {
            throw Errors.createUnsupportedError(
                    "a subquery or WITH query with a volatile function such as random(), inside a correlated or recursive query"
                            + " on whose outer row it does not depend, unless it is moved out of that query,");
        }
    }

    private Query leaveQuery(Query query, Dependencies parent) {
        dependenciesByQuery.put(query, current);
        parent.addAll(current);
        current = parent;
        return query;
    }
}
