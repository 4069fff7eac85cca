package io.arimadb.sql.query.plan;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.sql.query.duckdb.Database;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.SqlParser;
import java.util.List;
import java.util.stream.Collectors;

/** Replaces the references to users' views in one statement by their queries. */
final class ViewExpansion {
    /** A field of each node of a view's query: the number of its expansion, within which its location is unique. */
    static final String EXPANSION_NUMBER = "query_location_expansion";

    private static final int MAX_EXPANSION_COUNT = 100;

    private final Database database;
    private int expansionCount;

    ViewExpansion(Database database) {
        this.database = database;
    }

    /** Returns whether {@code node}, a table reference or a call, is part of a view's query. */
    static boolean isInView(Node node) {
        return node.hasValue(EXPANSION_NUMBER);
    }

    /** Makes the table of {@code block}, which names {@code view}, an unresolved subquery. */
    void expandView(SelectBlock block, StoredView view) {
        Node table = block.table();
        String name = view.getName();
        if (++expansionCount > MAX_EXPANSION_COUNT) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "view \"%s\" refers to itself, or the statement uses views more than %d times"
                            .formatted(name, MAX_EXPANSION_COUNT));
        }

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
        subquery.findAll(node -> node.hasLocation() || node.hasType("BASE_TABLE") || node.hasClass("FUNCTION"))
                .forEach(node -> node.setField(EXPANSION_NUMBER, Integer.toString(expansionCount)));
        if (hasDistinctNames(view)) {
            ViewConditions.copyConditions(block, view, getBody(getBody(subquery).getNode("from_table")));
        }
        table.replaceWith(subquery.setField("column_name_alias", table.getTexts("column_name_alias")));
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
