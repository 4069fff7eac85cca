package io.arimadb.sql.query.translate;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Strings;
import io.arimadb.expression.SqlLimits;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.Nodes;
import io.arimadb.sql.query.syntax.SqlParser;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a query so that DuckDB evaluates an expression only for the rows that pass its {@link Guards}. The result is the
 * same, but needs more time and memory, so it runs only after a data error or a failure to plan. See journal/bugs/sql/guarded-errors.md.
 */
public final class GuardRewriter {
    /** A field of an aggregate call, whose arguments must be guarded although that repeats a subquery of its FILTER. */
    static final String REPEATS_FILTER = "repeats_filter";

    /** It is longer than any name of a user. */
    private static final String FLAG_NAME = Strings.padEnd("is_reached", SqlLimits.MAX_IDENTIFIER_BYTES + 1, '_');

    /** A guard contains copies of its own guards, so their size can grow exponentially. */
    private static final int MAX_COPIED_NODE_COUNT = 10_000;

    private final Predicate<Node> uncorrelatedQueryTest;

    private final boolean defersErrors;

    private int copiedNodeCount;
    private boolean isChanged;

    /** With deferred errors, each term gets a CASE of the earlier ones, and is then no valid guard for a subquery. */
    private boolean hasGuardedSubquery;

    /**
     * The position of an expression.
     *
     * @param groupKeyNames the columns that are grouping keys, or null if the expression is evaluated before any grouping
     * @param isInSubquery whether it can refer to an outer query
     */
    private record Context(Guards guards, @Nullable Set<String> groupKeyNames, boolean isInSubquery) {
        Context withGuards(Guards newGuards) {
            return new Context(newGuards, groupKeyNames, isInSubquery);
        }
    }

    private GuardRewriter(Predicate<Node> uncorrelatedQueryTest, boolean defersErrors) {
        this.defersErrors = defersErrors;
        this.uncorrelatedQueryTest = uncorrelatedQueryTest;
    }

    /** Returns whether {@code query} has a subquery in FROM or WITH whose errors can be {@link DeferredColumns deferred}. */
    public static boolean canDeferErrors(Node query) {
        return query.getChildren().stream().anyMatch(GuardRewriter::hasComputingProjection);
    }

    private static boolean hasComputingProjection(Node node) {
        return !node.hasClass("SUBQUERY")
                && ((isProjection(node) && node.getNodes("select_list").stream().anyMatch(GuardRewriter::hasOperation))
                        || canDeferErrors(node));
    }

    /**
     * Returns a rewritten copy of the resolved {@code query}, or empty if it has no guard that DuckDB may ignore.
     *
     * @param defersErrors if true, the result is also empty if a subquery needs a guard, and its translation fails if a subquery reads a
     *     deferred column of an outer query
     */
    public static Optional<Node> rewriteStatement(
            Node query, Predicate<Node> uncorrelatedQueryTest, boolean defersErrors) {
        GuardRewriter rewriter = new GuardRewriter(uncorrelatedQueryTest, defersErrors);
        Node copy = query.copyTree();
        if (defersErrors && copy.containsMatch(node -> node.hasClass("SUBQUERY"))) {
            copy.findAll(node -> node.hasType("BASE_TABLE") || (node.hasType("SUBQUERY") && !node.hasClass("SUBQUERY")))
                    .forEach(table -> table.setField(DeferredColumns.FORBIDS_CORRELATION, true));
        }
        rewriter.rewriteNode(copy, new Context(Guards.NONE, null, /* isInSubquery= */ false));
        return rewriter.isChanged && !(defersErrors && rewriter.hasGuardedSubquery)
                ? Optional.of(copy)
                : Optional.empty();
    }

    private void rewriteNode(Node node, Context outerContext) {
        Context context = node.isTrue(Guards.IS_GROUP_KEY) ? outerContext.withGuards(Guards.NONE) : outerContext;
        List<Node> children = node.getChildren();
        if (node.isQuery()) {
            rewriteQuery(node, context.isInSubquery());
        } else if (node.hasType("JOIN")) {
            node.getChildren("condition").forEach(side -> rewriteNode(side, context));
            rewriteFilter(node, "condition", context);
        } else if (node.hasClass("SUBQUERY")) {
            rewriteSubquery(node, node, context);
        } else if (node.hasType("SUBQUERY") || node.hasValue("query_node")) {
            rewriteDerivedTable(
                    node.findNode("query_node")
                            .orElseGet(() -> node.getNode("subquery").getNode("node")),
                    context);
        } else if (node.isCallOf("array")
                && node.getArguments().size() == 1
                && node.getArguments().getFirst().hasClass("SUBQUERY")) {
            rewriteSubquery(node, node.getArguments().getFirst(), context);
        } else if (node.hasClass("WINDOW") || BuiltInFunctions.isAggregate(node)) {
            rewriteAggregate(node, context);
        } else if (node.hasClass("CASE")) {
            rewriteCase(node, context);
        } else if (node.hasType("OPERATOR_COALESCE")) {
            Guards guards = context.guards();
            for (Node value : children) {
                rewriteNode(value, context.withGuards(guards));
                guards = guards.skipIfTrue(Nodes.createOperator("OPERATOR_IS_NOT_NULL", List.of(value)));
            }
        } else if (node.hasType("CONJUNCTION_OR")) {
            rewriteOperands(children, context, Guards::skipIfTrue, this::guardValue);
        } else if (node.hasType("CONJUNCTION_AND")) {
            rewriteOperands(
                    children,
                    context,
                    (guards, term) -> guards.skipIfTrue(Nodes.createOperator("OPERATOR_NOT", List.of(term))),
                    this::guardValue);
        } else if (node.hasClass("BETWEEN")) {
            rewriteComparands(
                    node.getNode("input"),
                    "COMPARE_LESSTHAN",
                    List.of(node.getNode("lower"), node.getNode("upper")),
                    context);
        } else if (node.hasType("COMPARE_IN")
                && children.stream().skip(1).anyMatch(ExpressionTranslator::readsColumn)) {
            rewriteComparands(children.getFirst(), "COMPARE_EQUAL", children.subList(1, children.size()), context);
        } else if (node.hasType(SqlParser.ARRAY_COMPARISON)) {
            children.forEach(child -> rewriteNode(child, context));
            children.forEach(child -> guardJoinOperand(child, context));
        } else {
            children.forEach(child -> rewriteNode(child, context));
        }
    }

    private void rewriteQuery(Node query, boolean isInSubquery) {
        Context rowContext = new Context(Guards.NONE, null, isInSubquery);
        Context groupContext = query.hasValue("group_expressions")
                ? new Context(Guards.NONE, SelectTranslator.getGroupKeyNames(query), isInSubquery)
                : rowContext;
        markGroupKeys(query);
        // The filters come last, since a long one can reach MAX_COPIED_NODE_COUNT.
        query.getChildren("from_table", "where_clause", "having").forEach(clause -> rewriteNode(clause, groupContext));
        query.findNode("from_table").ifPresent(table -> rewriteNode(table, rowContext));
        rewriteFilter(query, "where_clause", rowContext);
        rewriteFilter(query, "having", groupContext);
    }

    /** DuckDB matches an expression with a grouping key by its text, so all copies of a key must be rewritten alike. */
    private static void markGroupKeys(Node query) {
        Set<String> keys = SelectTranslator.streamGroupKeys(query, Namespace.EMPTY)
                .filter(key -> key.containsMatch(node -> node.isQuery() || node.hasType(SqlParser.ARRAY_COMPARISON)))
                .map(Node::formatStructure)
                .collect(toSet());
        if (!keys.isEmpty()) {
            query.getChildren("cte_map", "from_table", "where_clause").stream()
                    .flatMap(clause -> clause.findAll(node -> keys.contains(node.formatStructure())).stream())
                    .forEach(node -> node.setField(Guards.IS_GROUP_KEY, true));
        }
    }

    /** An OFFSET keeps DuckDB from mixing the conditions of the outer query with those of {@code query}, and from moving them below a window, which it can then fail to plan. */
    private void rewriteDerivedTable(Node query, Context context) {
        if (defersErrors && !context.isInSubquery() && isProjection(query)) {
            query.setField(DeferredColumns.DEFERS_ERRORS, true);
            isChanged = true;
        }
        if (query.containsMatch(node -> node.hasValue("where_clause") || node.hasClass("WINDOW"))
                && !query.hasType("RECURSIVE_CTE_NODE")) {
            isChanged |= Nodes.addZeroOffset(query);
        }
        rewriteQuery(query, context.isInSubquery());
    }

    /** Returns whether PostgreSQL merges the subquery {@code query} into its parent, where it evaluates each column at its uses. */
    private static boolean isProjection(Node query) {
        return query.hasType("SELECT_NODE")
                && !query.hasValue("modifiers")
                && !query.hasValue("group_sets")
                && !query.hasValue("having")
                && query.getNodes("select_list").stream().noneMatch(BuiltInFunctions::dependsOnRow);
    }

    private void rewriteCase(Node node, Context context) {
        Guards guards = context.guards();
        for (Node check : node.getNodes("case_checks")) {
            Node condition = check.getNode("when_expr");
            // The copies of a simple CASE's volatile operand must stay equal, so that it is evaluated once.
            rewriteNode(condition, context.withGuards(isRepeatable(condition) ? guards : context.guards()));
            rewriteNode(check.getNode("then_expr"), context.withGuards(guards.skipUnlessTrue(condition)));
            guards = guards.skipIfTrue(condition);
        }
        rewriteNode(node.getNode("else_expr"), context.withGuards(guards));
    }

    /** A CASE around an aggregate does not select its input rows, and a FILTER does not guard a percentile's fraction. */
    private void rewriteAggregate(Node call, Context context) {
        boolean isWindow = call.hasClass("WINDOW");
        Context input = new Context(Guards.NONE, isWindow ? context.groupKeyNames() : null, context.isInSubquery());
        String filterField = isWindow ? "filter_expr" : "filter";
        Optional<Node> filter = call.findNode(filterField);
        filter.ifPresent(condition -> rewriteNode(condition, input));
        Context filtered =
                input.withGuards(filter.map(Guards.NONE::skipUnlessTrue).orElse(Guards.NONE));
        for (Node argument : call.getArguments()) {
            rewriteNode(argument, call.getFunctionName().startsWith("quantile_") ? input : filtered);
        }
        call.findNode("order_bys").ifPresent(keys -> rewriteNode(keys, filtered));
        call.getChildren(filterField, "arguments", "order_bys").forEach(clause -> rewriteNode(clause, input));
        if (filter.isPresent() && filter.get().containsMatch(Node::isQuery)) {
            call.setField(REPEATS_FILTER, true);
            isChanged = true;
        }
    }

    /** The terms that cannot fail come first, as PostgreSQL evaluates the cheapest terms first. */
    private void rewriteFilter(Node owner, String field, Context context) {
        owner.findNode(field).ifPresent(condition -> {
            List<Node> terms = Guards.getTerms(condition, "CONJUNCTION_AND").stream()
                    .sorted(Comparator.comparing(GuardRewriter::canFail))
                    .toList();
            if (context.isInSubquery() && owner.getChildren().stream().anyMatch(GuardRewriter::hasOperation)) {
                terms.forEach(this::keepCorrelation);
            }
            rewriteOperands(terms, context, Guards::skipUnlessTrue, this::guardTerm);
            owner.setField(field, Nodes.createConjunction(terms));
        });
    }

    /** DuckDB evaluates a subquery for all its rows if it is correlated only by equalities of plain columns. */
    private void keepCorrelation(Node term) {
        if (term.hasType("COMPARE_EQUAL") && isJoinCondition(term)) {
            for (Node operand : term.getChildren()) {
                if (operand.hasClass("COLUMN_REF")) {
                    operand.replaceWith(Nodes.createOperator("OPERATOR_COALESCE", List.of(operand, operand)));
                    isChanged = true;
                }
            }
        }
    }

    /** Each of {@code comparands} is skipped if a comparison of {@code value} with an earlier one is true. */
    private void rewriteComparands(Node value, String comparisonType, List<Node> comparands, Context context) {
        rewriteNode(value, context);
        rewriteOperands(
                comparands,
                context,
                (guards, comparand) -> guards.skipIfTrue(Nodes.createComparison(comparisonType, value, comparand)),
                this::guardValue);
    }

    /** Rewrites operands that DuckDB evaluates for all rows, but PostgreSQL only until one decides the result. */
    private void rewriteOperands(
            List<Node> operands,
            Context context,
            BiFunction<Guards, Node, Guards> guardAdder,
            BiConsumer<Node, List<Node>> guarder) {
        List<Guards> guardsByIndex = new ArrayList<>(List.of(Guards.NONE));
        Guards allGuards = context.guards();
        for (Node operand : operands) {
            rewriteNode(operand, context.withGuards(allGuards));
            allGuards = guardAdder.apply(allGuards, operand);
            guardsByIndex.add(guardAdder.apply(guardsByIndex.getLast(), operand));
        }
        // In reverse order, each guard is copied before it gets its own CASE.
        for (int index = operands.size() - 1; index > 0; index--) {
            if (needsGuard(operands.get(index))) {
                guarder.accept(operands.get(index), copyConditions(guardsByIndex.get(index)));
            }
        }
    }

    /** A join condition stays a comparison of one relation with another, since a CASE around it would need a nested loop. */
    private void guardTerm(Node term, List<Node> conditions) {
        if (!isJoinCondition(term)) {
            guardValue(term, conditions);
            return;
        }
        for (Node operand : term.getChildren()) {
            Set<List<String>> qualifiers = getQualifiers(operand);
            guardValue(
                    operand,
                    conditions.stream()
                            .filter(condition -> qualifiers.containsAll(getQualifiers(condition)))
                            .toList());
        }
    }

    private void guardValue(Node value, List<Node> conditions) {
        if (value.isCallOf("row")) {
            value.getArguments().forEach(field -> guardValue(field, conditions));
        } else if (!conditions.isEmpty()
                && needsGuard(value)
                && !value.containsMatch(BuiltInFunctions::isSetReturning)) {
            value.replaceWith(Nodes.createCase(conditions, Nodes.createNull(), value));
            isChanged = true;
        }
    }

    /**
     * Makes {@code expression} the select list of a query that has a row only where it is reached, because DuckDB evaluates
     * a subquery for all rows of the query that contains it. An uncorrelated subquery is also filtered by that row.
     */
    private void rewriteSubquery(Node expression, Node subquery, Context context) {
        Node body = subquery.getNode("subquery").getNode("node");
        Optional<Node> operand = subquery.findNode("child");
        operand.ifPresent(value -> rewriteNode(value, context));
        boolean needsGuard = canHaveSeveralRows(subquery)
                || hasOperation(body)
                || body.containsMatch(node -> node.hasClass("SUBQUERY"));
        hasGuardedSubquery |= needsGuard && !context.guards().getConditions().isEmpty();
        // A nested volatile subquery may not be hoisted, and would then be repeated for each value of the guards.
        List<Node> conditions = needsGuard && (!context.isInSubquery() || isRepeatable(body))
                ? copyConditions(context.guards()).stream()
                        .filter(condition -> isValidInSubquery(condition, subquery, context))
                        .toList()
                : List.of();
        boolean isMovable =
                operand.stream().allMatch(value -> isRepeatable(value) && isValidInSubquery(value, subquery, context));
        if (conditions.isEmpty() || !isMovable) {
            if (conditions.isEmpty() || operand.orElseThrow().isCallOf("row")) {
                rewriteQuery(body, /* isInSubquery= */ true);
            } else {
                // The operand stays in its query, and is compared with the elements of a guarded array.
                Node array = Nodes.createArray(body);
                rewriteNode(array, context);
                subquery.getNode("subquery")
                        .setField("node", Nodes.createSelect(Nodes.createCall("unnest", array), List.of()));
            }
            operand.ifPresent(value -> guardJoinOperand(value, context));
            return;
        }
        Node flag = Nodes.createColumnReference(FLAG_NAME);
        // A scan may provide the order for an array or a LIMIT, and a correlated query does not keep it.
        // It would also repeat a volatile call for each outer row.
        if (expression.hasClass("SUBQUERY")
                && body.hasType("SELECT_NODE")
                && !body.containsMatch(node -> node.hasType("LIMIT_MODIFIER") || BuiltInFunctions.isVolatile(node))
                && uncorrelatedQueryTest.test(body)) {
            body.setField(
                    "where_clause",
                    Nodes.createConjunction(Stream.concat(Stream.of(flag), body.findNode("where_clause").stream())
                            .toList()));
        }
        rewriteQuery(body, /* isInSubquery= */ true);
        Node flagValue = Nodes.createCase(conditions, Nodes.createBoolean(false), Nodes.createBoolean(true));
        expression.replaceWith(Nodes.createScalarSubquery(expression, flagValue.setField("alias", FLAG_NAME), flag));
        isChanged = true;
    }

    /** The operands of ANY become those of a join, which precedes a CASE around it. */
    private void guardJoinOperand(Node operand, Context context) {
        if (canFail(operand)) {
            guardValue(operand, copyConditions(context.guards()));
        }
    }

    private static boolean canHaveSeveralRows(Node subquery) {
        Node body = subquery.getNode("subquery").getNode("node");
        return subquery.getText("subquery_type").equals("SCALAR")
                && (body.hasValue("group_expressions")
                        || body.getNodes("select_list").stream()
                                .noneMatch(item -> item.containsMatch(BuiltInFunctions::isAggregate)));
    }

    /** Returns the conditions of which a second evaluation has the same value, or none beyond {@link #MAX_COPIED_NODE_COUNT}. */
    private List<Node> copyConditions(Guards guards) {
        List<Node> conditions = copiedNodeCount > MAX_COPIED_NODE_COUNT ? List.of() : guards.getConditions();
        for (Node condition : conditions) {
            copiedNodeCount += condition.findAll(_ -> true).size();
            if (copiedNodeCount > MAX_COPIED_NODE_COUNT) {
                return List.of();
            }
        }
        return conditions.stream().filter(GuardRewriter::isRepeatable).toList();
    }

    /** Returns whether {@code node} has the same meaning one query level further in, beside {@code subquery}. */
    private static boolean isValidInSubquery(Node node, Node subquery, Context context) {
        if (node.isQuery()) {
            return true;
        }
        if (node.hasClass("WINDOW") || node.hasType("GROUPING_FUNCTION")) {
            return false;
        }
        if (BuiltInFunctions.isAggregate(node)) {
            // An aggregate belongs to the query of its columns, and count(*) to the innermost one.
            return node.getArguments().stream().anyMatch(ExpressionTranslator::readsColumn);
        }
        Set<String> keyNames = context.groupKeyNames();
        if (node.hasClass("COLUMN_REF") && keyNames != null) {
            // DuckDB does not match a grouping expression in a subquery.
            List<String> names = node.getTexts("column_names");
            return keyNames.contains(names.getLast())
                    || subquery.getNode("subquery")
                            .containsMatch(
                                    other -> other.getTexts("column_names").equals(names));
        }
        return node.getChildren().stream().allMatch(child -> isValidInSubquery(child, subquery, context));
    }

    private static boolean isRepeatable(Node expression) {
        return !expression.containsMatch(BuiltInFunctions::isVolatile)
                && !ExpressionTranslator.containsOutsideSubqueries(expression, BuiltInFunctions::isSetReturning);
    }

    /** Any column may be a deferred one. */
    private boolean needsGuard(Node expression) {
        return canFail(expression) || (defersErrors && ExpressionTranslator.readsColumn(expression));
    }

    private static boolean canFail(Node expression) {
        return expression.containsMatch(Node::isQuery) || hasOperation(expression);
    }

    /** Returns whether {@code tree} applies a function, operator or cast to a column or an aggregate. */
    private static boolean hasOperation(Node tree) {
        boolean isOperation =
                (tree.hasClass("FUNCTION") && !BuiltInFunctions.isAggregate(tree)) || tree.hasClass("CAST");
        return isOperation
                ? tree.containsMatch(node -> node.hasClass("COLUMN_REF")
                        || node.hasClass("WINDOW")
                        || node.isQuery()
                        || BuiltInFunctions.isAggregate(node))
                : tree.getChildren().stream().anyMatch(GuardRewriter::hasOperation);
    }

    private static boolean isJoinCondition(Node term) {
        return (term.hasClass("COMPARISON") || term.hasClass("BETWEEN"))
                && term.getChildren().stream()
                                .filter(ExpressionTranslator::readsColumn)
                                .count()
                        > 1;
    }

    /** Returns the table names of the columns outside subqueries, with an empty list for a column without one. */
    private static Set<List<String>> getQualifiers(Node expression) {
        List<String> names = expression.getTexts("column_names");
        return expression.hasClass("COLUMN_REF")
                ? Set.of(names.subList(0, names.size() - 1))
                : expression.getChildren().stream()
                        .filter(child -> !child.isQuery())
                        .flatMap(child -> getQualifiers(child).stream())
                        .collect(toSet());
    }
}
