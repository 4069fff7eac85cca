package io.arimadb.sql.query.plan;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.SqlParser;
import io.arimadb.sql.query.syntax.TypeNames;
import io.arimadb.sql.query.syntax.ViewLiterals;
import io.arimadb.sql.query.translate.FromTranslator;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Replaces the references to users' views in one statement by their queries. */
final class ViewExpansion {
    /** A field of each node of a view's query: the number of its expansion, within which its location is unique. */
    static final String EXPANSION_NUMBER = "query_location_expansion";

    private static final int MAX_EXPANSION_COUNT = 100;

    /** A quoted or an unquoted identifier. A number is an oid. */
    private static final Pattern UNQUALIFIED_NAME =
            Pattern.compile("\\s*+(?:\"((?:[^\"]|\"\")++)\"|([^\".\\s\\d][^\".\\s]*+))\\s*+");

    private final SqlParser parser;
    private final List<StoredView> expandedViews = new ArrayList<>();

    ViewExpansion(SqlParser parser) {
        this.parser = parser;
    }

    /** Returns whether {@code node}, a table reference or a call, is part of a view's query. */
    static boolean isInView(Node node) {
        return node.hasValue(EXPANSION_NUMBER);
    }

    /** Returns the zone of the CREATE VIEW that {@code node} is part of, if any. */
    Optional<ZoneId> findTimeZone(Node node) {
        return findView(node).flatMap(ViewExpansion::findTimeZone);
    }

    /**
     * If the FROM item {@code table} is in a view, lets it have only those of {@code columnNames} that the relation {@code
     * catalogName} had at CREATE VIEW, in their order of that time.
     */
    void restrictColumns(Node table, String catalogName, List<String> columnNames) {
        findView(table).stream()
                .flatMap(view -> view.getRelationsList().stream())
                .filter(relation -> relation.getName().equals(catalogName))
                .map(relation -> listRemainingColumns(table, relation, Set.copyOf(columnNames)))
                .filter(visibleNames -> !visibleNames.equals(columnNames))
                .forEach(visibleNames -> table.setField(FromTranslator.VISIBLE_COLUMNS, visibleNames));
    }

    /** Throws if no column of {@code relation} remains, or if an alias of {@code table} would name another column than at CREATE VIEW. */
    private static List<String> listRemainingColumns(
            Node table, StoredView.Relation relation, Set<String> columnNames) {
        List<String> boundNames = relation.getColumnNamesList();
        List<String> remainingNames =
                boundNames.stream().filter(columnNames::contains).toList();
        int requiredCount = remainingNames.isEmpty()
                ? 1
                : table.getTexts("column_name_alias").size();
        for (String name : Iterables.limit(boundNames, requiredCount)) {
            if (!columnNames.contains(name)) {
                throw new ArimadbException(
                        ErrorCode.UNDEFINED_COLUMN,
                        "a view reads column \"%s\" of relation \"%s\", which no longer has it"
                                .formatted(name, relation.getName()));
            }
        }
        return remainingNames;
    }

    private Optional<StoredView> findView(Node node) {
        return Optional.ofNullable(Ints.tryParse(node.getText(EXPANSION_NUMBER)))
                .map(number -> expandedViews.get(number - 1));
    }

    private static Optional<ZoneId> findTimeZone(StoredView view) {
        return Optional.of(view.getTimeZone()).filter(id -> !id.isEmpty()).map(ZoneId::of);
    }

    /** Makes the table of {@code block}, which names {@code view}, an unresolved subquery. */
    void expandView(SelectBlock block, StoredView view) {
        Node table = block.table();
        String name = view.getName();
        expandedViews.add(view);
        if (expandedViews.size() > MAX_EXPANSION_COUNT) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "view \"%s\" refers to itself, or the statement uses views more than %d times"
                            .formatted(name, MAX_EXPANSION_COUNT));
        }

        Node subquery = parser.parseQuery("SELECT * FROM (%s) AS v".formatted(formatQuery(view)))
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
        findTimeZone(view)
                .ifPresent(
                        zone -> ViewLiterals.markLiterals(subquery, zone, LocalDate.ofEpochDay(view.getCreationDay())));
        subquery.visitPostOrder(ViewExpansion::qualifyRelationName);
        String expansionNumber = Integer.toString(expandedViews.size());
        subquery.findAll(node -> node.hasLocation() || node.hasType("BASE_TABLE") || node.hasClass("FUNCTION"))
                .forEach(node -> node.setField(EXPANSION_NUMBER, expansionNumber));
        if (hasDistinctNames(view)) {
            ViewConditions.copyConditions(block, view, getBody(getBody(subquery).getNode("from_table")));
        }
        table.replaceWith(
                subquery.setField(FromTranslator.VISIBLE_COLUMNS, table.getTexts(FromTranslator.VISIBLE_COLUMNS))
                        .setField("column_name_alias", table.getTexts("column_name_alias")));
    }

    /** Adds the schema to a literal that {@code node} reads as a {@code regclass}, so that neither a temporary table nor the search path changes it. */
    private static void qualifyRelationName(Node node) {
        List<Node> operands = node.hasClass("CAST")
                        && TypeNames.getName(node.getNode("type_expr")).equals("regclass")
                ? List.of(node.getNode("child"))
                : PgCatalog.takesRegclass(node.getFunctionName()) ? node.getArguments() : List.of();
        for (Node operand : operands) {
            operand.findLiteral("STRING")
                    .filter(ViewExpansion::isUnqualifiedTableName)
                    .ifPresent(text -> operand.getNode("literal").setField("text", "public." + text));
        }
    }

    private static boolean isUnqualifiedTableName(String text) {
        Matcher name = UNQUALIFIED_NAME.matcher(text);
        return name.matches()
                && PgCatalog.findView("", name.group(1) != null ? name.group(1) : Ascii.toLowerCase(name.group(2)))
                        .isEmpty();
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

    /** Selects the columns by name, since a table of the query may have been replaced. Repeated names leave only the positions. */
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
