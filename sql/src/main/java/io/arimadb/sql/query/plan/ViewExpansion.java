package io.arimadb.sql.query.plan;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.sql.query.duckdb.Database;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.SqlParser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Replaces the references to users' views in one statement by their queries, and records what each name meant. */
final class ViewExpansion {
    /** A field of each node of a view's query: the number of its expansion, within which its location is unique. */
    static final String EXPANSION_NUMBER = "query_location_expansion";

    private static final int MAX_EXPANSION_COUNT = 100;

    private final Database database;
    private final StatementScope scope;
    private final Map<String, StoredView> viewsByName = new HashMap<>();
    private final Map<String, String> tableNamesByReference = new HashMap<>();
    private int expansionCount;

    /**
     * What the names of a statement have meant.
     *
     * @param tableNamesByReference the catalog's name for each name without a schema, which differs for a temporary table
     */
    record Bindings(ImmutableMap<String, StoredView> viewsByName, ImmutableMap<String, String> tableNamesByReference) {
        boolean isCurrent(StatementScope scope) {
            return tableNamesByReference.entrySet().stream()
                            .allMatch(entry -> scope.getContext()
                                    .resolveTableName(entry.getKey())
                                    .equals(entry.getValue()))
                    && viewsByName.values().stream()
                            .allMatch(view ->
                                    scope.getTables().findView(view.getName()).equals(Optional.of(view)));
        }
    }

    ViewExpansion(Database database, StatementScope scope) {
        this.database = database;
        this.scope = scope;
    }

    Bindings getBindings() {
        return new Bindings(ImmutableMap.copyOf(viewsByName), ImmutableMap.copyOf(tableNamesByReference));
    }

    /** Returns the catalog's name for a table reference without a schema. Other sessions read a view, so it cannot mean a temporary table. */
    String resolveName(Node table) {
        String name = table.getText("table_name");
        return table.hasValue(EXPANSION_NUMBER)
                ? name
                : tableNamesByReference.computeIfAbsent(name, scope.getContext()::resolveTableName);
    }

    /** Makes the table of {@code block} an unresolved subquery, if {@code name} is a view's. Returns whether it is. */
    boolean tryExpand(SelectBlock block, String name) {
        Node table = block.table();
        StoredView view = scope.getTables().findView(name).orElse(null);
        if (view == null) {
            return false;
        }
        if (++expansionCount > MAX_EXPANSION_COUNT) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "view \"%s\" refers to itself, or the statement uses views more than %d times"
                            .formatted(name, MAX_EXPANSION_COUNT));
        }
        viewsByName.put(name, view);
        Node subquery = new SqlParser(database)
                .parseQuery("SELECT * FROM (%s) AS v".formatted(formatQuery(view)))
                .getNode("from_table");
        if (subquery.containsMatch(node -> SignalCalls.isSignal(node)
                || Analyzer.findFunction(node)
                        .filter(function -> function.access().changesState())
                        .isPresent())) {
            // It would run with the privileges of whoever reads the view.
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "view \"%s\" cannot call a function that starts a search or changes anything".formatted(name));
        }
        subquery.findAll(Node::hasLocation)
                .forEach(node -> node.setField(EXPANSION_NUMBER, Integer.toString(expansionCount)));
        subquery.findAll(node -> node.hasType("BASE_TABLE"))
                .forEach(node -> node.setField(EXPANSION_NUMBER, Integer.toString(expansionCount)));
        if (hasDistinctNames(view)) {
            ViewConditions.copyConditions(block, view, getBody(getBody(subquery).getNode("from_table")));
        }
        table.replaceWith(subquery.setField("column_name_alias", table.getTexts("column_name_alias")));
        return true;
    }

    private static Node getBody(Node subquery) {
        return subquery.getNode("subquery").getNode("node");
    }

    private static boolean hasDistinctNames(StoredView view) {
        return view.getColumnsList().stream()
                        .map(StoredView.Column::getQueryName)
                        .distinct()
                        .count()
                == view.getColumnsCount();
    }

    /** Selects the columns by name, so that one that a table gains later does not shift them. Repeated names leave only the positions. */
    private static String formatQuery(StoredView view) {
        List<String> names =
                Lists.transform(view.getColumnsList(), column -> SqlQuoting.quoteIdentifier(column.getName()));
        List<String> queryNames =
                Lists.transform(view.getColumnsList(), column -> SqlQuoting.quoteIdentifier(column.getQueryName()));
        if (!hasDistinctNames(view)) {
            return "SELECT %1$s FROM (%2$s) AS v(%1$s)".formatted(String.join(", ", names), view.getQuery());
        }
        return "SELECT %s FROM (%s) AS v"
                .formatted(
                        Streams.zip(queryNames.stream(), names.stream(), (source, name) -> source + " AS " + name)
                                .collect(Collectors.joining(", ")),
                        view.getQuery());
    }
}
