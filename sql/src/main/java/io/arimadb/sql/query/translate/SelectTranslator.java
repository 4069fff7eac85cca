package io.arimadb.sql.query.translate;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.MoreCollectors;
import com.google.common.primitives.Ints;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.RepeatedKeys;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Translates the clauses of one SELECT. */
final class SelectTranslator {
    private SelectTranslator() {}

    static Query translateSelect(Node select, Scope scope) {
        List<List<Integer>> sets = select.getIntegerLists("group_sets");
        if (sets.size() < 2 || !sets.contains(List.<Integer>of())) {
            return translateClauses(select, scope);
        }
        Scope parent = requireNonNull(scope.parent());
        Query query = scope.volatileSubqueries().translateRepeated(parent, () -> translateClauses(select, scope));
        // For an outer row without input rows, DuckDB does not compute the group of the empty set.
        if (scope.volatileSubqueries().isCorrelated(query)) {
            throw Errors.createUnsupportedError(
                    "a grand total of ROLLUP, CUBE or GROUPING SETS in a query that reads a column of an outer query, unless UNION ALL adds that total,");
        }
        return query;
    }

    private static Query translateClauses(Node select, Scope outerScope) {
        Errors.checkSyntax(
                select.getText("aggregate_handling").equals("STANDARD_HANDLING"),
                "GROUP BY ALL needs a list of expressions");
        Node table = select.getNode("from_table");
        FromTranslator fromTranslator = new FromTranslator(outerScope);
        FromTranslator.Item from = table.hasType("EMPTY") ? null : fromTranslator.translateItem(table, Namespace.EMPTY);
        FrameBounds frameBounds = new FrameBounds(select, outerScope.depth());
        Scope rowScope = (from == null ? outerScope : outerScope.withNames(from.names())).withFrameBounds(frameBounds);
        replaceKeyCopies(select, rowScope.names());
        // A parameter takes its type from its first typed use, so the clauses are translated in PostgreSQL's order.
        Scope scope = restrictToGroups(select, rowScope);
        List<Query.Column> items = new ArrayList<>();
        List<Query.Column> columns = new ArrayList<>();
        for (Node item : select.getNodes("select_list")) {
            // An object's name is looked up in a subquery, into which a window function cannot move.
            boolean isDisplayed = scope.depth() == 1
                    && !ExpressionTranslator.containsOutsideSubqueries(item, node -> node.hasClass("WINDOW"));
            for (Query.Column column : translateItem(item, scope)) {
                items.add(column);
                columns.add(
                        isDisplayed
                                ? new Query.Column(column.name(), CastTranslator.castForDisplay(column.value()))
                                : column);
            }
        }
        String where = translateClause(select, "where_clause", "WHERE", rowScope);
        String having = translateClause(select, "having", "HAVING", scope);
        String distinct = findModifier(select, "DISTINCT_MODIFIER")
                .map(modifier -> translateDistinct(select, modifier, columns, scope))
                .orElse("");
        String laterClauses = translateGroups(select, items, scope)
                + having
                + CatalogOrder.formatDefaultOrder(select, scope)
                + translateOrderAndLimit(select, columns, scope, !distinct.equals("DISTINCT "));
        if (select.isTrue(DeferredColumns.DEFERS_ERRORS)) {
            columns.replaceAll(DeferredColumns::deferError);
        }
        String input = frameBounds.extendInput(
                (from == null ? "" : " FROM " + from.sql()) + where, fromTranslator.getRelationAliases());
        return new Query(
                "SELECT " + distinct + QueryTranslator.formatSelectList(keepEmptyAggregates(select, columns, scope))
                        + input + laterClauses,
                columns);
    }

    /**
     * PostgreSQL 15 evaluates each copy of a key's subquery anew. So a copy stays if that shows in other grouping sets, or if it is
     * volatile and needs no ungrouped column.
     */
    private static void replaceKeyCopies(Node select, Namespace names) {
        if (select.getIntegerLists("group_sets").size() != 1) {
            return;
        }
        Set<String> keyNames = getGroupKeyNames(select);
        Predicate<Node> ungroupedColumnTest = node -> node.hasClass("COLUMN_REF")
                && names.hasColumn(node.getTexts("column_names").getLast())
                && !keyNames.contains(node.getTexts("column_names").getLast());
        for (Node key : streamGroupKeys(select, names).toList()) {
            if (key.containsMatch(Node::isQuery)
                    && (!key.containsMatch(BuiltInFunctions::isVolatile)
                            || ExpressionTranslator.containsOutsideSubqueries(key, ungroupedColumnTest))) {
                RepeatedKeys.replaceCopies(select, key, BuiltInFunctions::isAggregate);
            }
        }
    }

    /**
     * DuckDB omits the row of a correlated aggregate of no rows unless its select list can turn NULL into a value, as a coalesce can.
     * The omission saves memory, and is right for a plain aggregate directly below the outer query.
     */
    private static List<Query.Column> keepEmptyAggregates(Node select, List<Query.Column> columns, Scope scope) {
        if (!scope.isRepeated()
                || select.hasValue("group_expressions")
                || !select.containsMatch(BuiltInFunctions::isAggregate)) {
            return columns;
        }
        if (!scope.isInRepeatedQuery()
                && !select.hasValue("modifiers")
                && !select.hasValue("having")
                && !select.containsMatch(node -> node.hasClass("WINDOW") || BuiltInFunctions.isSetReturning(node))
                && !SubqueryTranslator.mayContainSubquery(QueryTranslator.formatSelectList(columns))) {
            return columns;
        }
        List<Query.Column> result = new ArrayList<>(columns);
        Expr first = columns.getFirst().value();
        result.set(0, new Query.Column("", Expr.of("coalesce(" + first.sql() + ", NULL)", first.type())));
        return result;
    }

    /** The text of an interval is not grouped with it. It is not needed for the only key, whose groups all differ. */
    private static Scope restrictToGroups(Node select, Scope scope) {
        List<Node> keys = select.getNodes("group_expressions");
        Set<String> keyNames = getGroupKeyNames(select);
        // Inside an aggregate, a subquery sees the rows of a group, whose intervals are equal but can differ.
        boolean hasDistinctValues = keys.size() == 1
                && select.getChildren("cte_map", "from_table", "where_clause").stream()
                        .noneMatch(clause -> ExpressionTranslator.containsOutsideSubqueries(
                                clause,
                                node -> BuiltInFunctions.isAggregate(node)
                                        && node.containsMatch(
                                                query -> query.isQuery() && mayReadColumn(query, keyNames))));
        return keys.isEmpty()
                ? scope
                : scope.withNames(scope.names()
                        .mapColumns(column -> column.value().type().hasIntervals() && keyNames.contains(column.name())
                                ? new Query.Column(
                                        column.name(), column.value(), hasDistinctValues ? column.value() : null)
                                : column));
    }

    /** Returns the names of the columns that are grouping keys themselves, also by position or alias. */
    static Set<String> getGroupKeyNames(Node select) {
        return streamGroupKeys(select, Namespace.EMPTY)
                .map(key -> Iterables.getLast(key.getTexts("column_names"), ""))
                .collect(Collectors.toSet());
    }

    /** Returns the grouping keys, and the items of the select list that they name by position, or by an alias that is none of {@code inputNames}. */
    static Stream<Node> streamGroupKeys(Node select, Namespace inputNames) {
        List<Node> items = select.getNodes("select_list");
        return select.getNodes("group_expressions").stream()
                .map(key -> key.findLiteral("INTEGER")
                        .map(Ints::tryParse)
                        .filter(position -> position >= 1 && position <= items.size())
                        .map(position -> items.get(position - 1))
                        .orElse(key))
                .flatMap(key -> Stream.concat(
                        Stream.of(key),
                        items.stream()
                                .filter(item -> key.getTexts("column_names").equals(List.of(item.getText("alias")))
                                        && !inputNames.hasColumn(item.getText("alias")))));
    }

    private static boolean mayReadColumn(Node query, Set<String> columnNames) {
        return query.containsMatch(node ->
                node.hasClass("STAR") || node.getTexts("column_names").stream().anyMatch(columnNames::contains));
    }

    /** Without {@code allowsExpressions}, each sort key must be one of {@code columns}. */
    static String translateOrderAndLimit(
            Node query, List<Query.Column> columns, Scope scope, boolean allowsExpressions) {
        StringJoiner keys = new StringJoiner(", ", " ORDER BY ", "").setEmptyValue("");
        for (Node order : getSortKeys(query)) {
            String key = resolveKey(order.getNode("expression"), columns, scope).sql();
            int position =
                    Lists.transform(columns, column -> column.value().sql()).indexOf(key) + 1;
            Errors.checkSyntax(
                    position > 0 || allowsExpressions,
                    "with DISTINCT or a set operation, ORDER BY expressions must appear in the select list");
            keys.add(WindowTranslator.formatSortKey(position > 0 ? Integer.toString(position) : key, order));
        }
        StringBuilder sql = new StringBuilder(keys.toString());
        findModifier(query, "LIMIT_MODIFIER").ifPresent(modifier -> {
            Errors.checkSyntax(modifier.getText("limit_type").equals("ROW_COUNT"), "LIMIT takes a row count");
            for (String clause : List.of("LIMIT", "OFFSET")) {
                modifier.findNode(Ascii.toLowerCase(clause))
                        .ifPresent(count -> sql.append(' ')
                                .append(clause)
                                .append(' ')
                                .append(ExpressionTranslator.castToRowCount(
                                        ExpressionTranslator.translateExpression(
                                                count, scope.withNames(Namespace.EMPTY)),
                                        clause)));
            }
        });
        return sql.toString();
    }

    private static List<Query.Column> translateItem(Node item, Scope scope) {
        if (!item.hasClass("STAR")) {
            return List.of(
                    new Query.Column(item.getText("alias"), ExpressionTranslator.translateExpression(item, scope)));
        }
        Errors.checkSyntax(item.getChildren().isEmpty() && !item.hasValue("exclude_list"), "* takes no modifiers");
        List<Query.Column> columns = item.hasValue("relation_name")
                ? scope.resolveStar(item.getText("relation_name"))
                : scope.names().columns();
        Errors.checkSyntax(!columns.isEmpty(), "SELECT * with no tables specified is not valid");
        return columns;
    }

    private static String translateClause(Node select, String field, String keyword, Scope scope) {
        return select.findNode(field)
                .map(condition -> " " + keyword + " "
                        + ExpressionTranslator.translateCondition(condition, keyword, scope)
                                .sql())
                .orElse("");
    }

    private static String translateDistinct(Node select, Node modifier, List<Query.Column> columns, Scope scope) {
        List<Expr> keys =
                Lists.transform(modifier.getNodes("distinct_on_targets"), key -> resolveKey(key, columns, scope));
        Set<String> unsortedKeys = new HashSet<>(Lists.transform(keys, Expr::sql));
        for (Node order : keys.isEmpty() ? List.<Node>of() : getSortKeys(select)) {
            String key = resolveKey(order.getNode("expression"), columns, scope).sql();
            unsortedKeys.remove(key);
            Errors.checkSyntax(
                    unsortedKeys.isEmpty() || Lists.transform(keys, Expr::sql).contains(key),
                    "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
        }
        if (!keys.isEmpty()) {
            checkSetReturningCallsAreKeys(select, modifier.getNodes("distinct_on_targets"), columns, scope);
        }
        return keys.isEmpty() ? "DISTINCT " : "DISTINCT ON (" + Expr.joinSql(keys, ", ") + ") ";
    }

    /** If a sorted query has no such call in a key, PostgreSQL expands the calls after DISTINCT ON, and DuckDB before it. */
    private static void checkSetReturningCallsAreKeys(
            Node select, List<Node> distinctKeys, List<Query.Column> columns, Scope scope) {
        Predicate<Node> setReturningTest =
                node -> ExpressionTranslator.containsOutsideSubqueries(node, BuiltInFunctions::isSetReturning);
        List<String> items = select.getNodes("select_list").stream()
                .filter(setReturningTest)
                .map(item ->
                        ExpressionTranslator.translateExpression(item, scope).sql())
                .toList();
        List<Node> sortKeys = Lists.transform(getSortKeys(select), order -> order.getNode("expression"));
        if (!items.isEmpty()
                && !sortKeys.isEmpty()
                && Stream.concat(distinctKeys.stream(), sortKeys.stream())
                        .noneMatch(setReturningTest.or(key ->
                                items.contains(resolveKey(key, columns, scope).sql())))) {
            throw Errors.createUnsupportedError(
                    "DISTINCT ON beside a set-returning function that is no sort key, unless DISTINCT ON is moved to a subquery,");
        }
    }

    /** Unlike a sort key, a grouping key names an input column in preference to a result column. */
    private static String translateGroups(Node select, List<Query.Column> columns, Scope scope) {
        List<String> keys = select.getNodes("group_expressions").stream()
                .map(key -> translateGroupKey(key, columns, scope))
                .toList();
        List<String> sets = select.getIntegerLists("group_sets").stream()
                .map(set -> "(" + String.join(", ", Lists.transform(set, keys::get)) + ")")
                .toList();
        // DuckDB returns one row for all of them if the query uses no aggregate.
        if (keys.isEmpty() && sets.size() > 1) {
            throw Errors.createUnsupportedError("more than one grouping set, all of them empty,");
        }
        return sets.isEmpty() ? "" : " GROUP BY GROUPING SETS (" + String.join(", ", sets) + ")";
    }

    /** An object's oid is grouped together with its name, which is what the select list shows. */
    private static String translateGroupKey(Node key, List<Query.Column> columns, Scope scope) {
        if (key.hasClass("COLUMN_REF")
                && scope.names().hasColumn(key.getTexts("column_names").getFirst())) {
            return ExpressionTranslator.translateExpression(key, scope).sql();
        }
        Expr value = resolveKey(key, columns, scope);
        return SqlType.OID_ALIASES.containsValue(value.type())
                ? value.sql() + ", " + CastTranslator.castForDisplay(value).sql()
                : value.sql();
    }

    /** A number is a position in the select list, and a result column's name takes precedence over an input column's. */
    private static Expr resolveKey(Node key, List<Query.Column> columns, Scope scope) {
        if (key.hasClass("CONSTANT")) {
            Integer position = key.findLiteral("INTEGER").map(Ints::tryParse).orElse(null);
            if (position == null || position < 1 || position > columns.size()) {
                throw new ArimadbException(
                        ErrorCode.SYNTAX_ERROR,
                        "a constant sort or grouping key must be a position from 1 to " + columns.size());
            }
            return columns.get(position - 1).value();
        }
        List<String> names = key.getTexts("column_names");
        return (names.size() == 1 ? Namespace.findColumn(columns, names.getFirst()) : Optional.<Expr>empty())
                .orElseGet(() -> ExpressionTranslator.translateExpression(key, scope));
    }

    private static List<Node> getSortKeys(Node query) {
        return findModifier(query, "ORDER_MODIFIER")
                .map(modifier -> modifier.getNodes("orders"))
                .orElse(List.of());
    }

    private static Optional<Node> findModifier(Node query, String type) {
        return query.getNodes("modifiers").stream()
                .filter(modifier -> modifier.hasType(type))
                .collect(MoreCollectors.toOptional());
    }
}
