package io.arimadb.sql.query.plan;

import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.Nodes;
import io.arimadb.sql.query.translate.BuiltInFunctions;
import io.arimadb.sql.query.translate.QueryTranslator;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Moves work from a resolved query to the workers, by replacing FROM clauses with {@link FragmentSource}s. */
final class FragmentPlanner {
    private final Compiler compiler;
    private final List<FragmentSource> sources = new ArrayList<>();
    private @Nullable FragmentSource wholeQuery;
    private int subqueryDepth;

    private FragmentPlanner(Compiler compiler) {
        this.compiler = compiler;
    }

    /** Returns whether the table has enough rows for fragments, by the session's {@code min_fragment_rows}. */
    static boolean isLarge(TableSource scan, StatementScope scope) {
        long minRowCount =
                Long.parseLong(scope.getContext().getSettings().getOrDefault(QueryEngine.MIN_FRAGMENT_ROWS, "-1"));
        return minRowCount >= 0 && scope.getTables().getTable(scan.tableName()).storedRowCount() >= minRowCount;
    }

    /**
     * Returns a plan with the same result as {@code plain}, in which the workers do what they can.
     *
     * @param plainQuery the query of {@code plain}
     * @param plainVariants empty if {@code plain} only selects columns
     */
    static CompiledSelect moveWork(
            Node plainQuery, CompiledSelect plain, Optional<QueryVariants> plainVariants, Compiler compiler) {
        if (!plainQuery.containsMatch(
                node -> compiler.findTableSource(node).filter(compiler::isLarge).isPresent())) {
            return plain;
        }
        Node query = plainQuery.copyTree();
        FragmentPlanner planner = new FragmentPlanner(compiler);
        inlineCommonTables(query);
        // Inlining a subquery's columns can exceed a limit that the query itself does not.
        if (Compiler.tryCompile(() -> planner.rewriteStatement(query)).isEmpty()) {
            return plain;
        }
        CompiledSelect select = plainVariants
                .filter(_ -> !planner.sources.isEmpty())
                .flatMap(variants -> Compiler.tryCompile(
                        () -> planner.compileRemainder(query, plain, variants, FragmentFallback.forQuery(plainQuery))))
                .filter(rewritten -> rewritten.columns().equals(plain.columns()))
                .orElse(plain);
        return new CompiledSelect(
                select.outline(), select.columns(), select.executor(), Optional.ofNullable(planner.wholeQuery));
    }

    private CompiledSelect compileRemainder(
            Node query, CompiledSelect plain, QueryVariants plainVariants, FragmentFallback fallback) {
        QueryTranslator.Translation translation = QueryVariants.translateWithTextTimes(query, compiler);
        // A condition can guard a subquery, but not the fragments inside it. So a data error repeats the query without
        // them.
        QueryVariants variants = query.containsMatch(node -> node.hasClass("SUBQUERY") || node.isCallOf("lateral"))
                ? new QueryVariants(
                        translation.sql(), plainVariants.guardedSql().or(() -> Optional.of(plainVariants.sql())))
                : QueryVariants.translateVariants(query, translation, compiler);
        List<FragmentSource> usedSources = List.copyOf(sources);
        return new CompiledSelect(
                query,
                translation.columns(),
                execution -> fallback.executeQuery(
                        execution,
                        usedSources,
                        () -> variants.executeQuery(execution),
                        () -> plain.executor().apply(execution)));
    }

    private Node rewriteStatement(Node query) {
        rewriteTree(query, /* isRoot= */ true);
        return query;
    }

    private void rewriteTree(Node node, boolean isRoot) {
        if (node.hasClass("SUBQUERY") || node.isCallOf("lateral")) {
            subqueryDepth++;
            node.getChildren().forEach(child -> rewriteTree(child, /* isRoot= */ false));
            subqueryDepth--;
            return;
        }
        if (node.hasType("SELECT_NODE")) {
            Optional<WorkerSelect> select = Compiler.tryCompile(() -> WorkerSelect.planSelect(node, compiler))
                    .flatMap(found -> found);
            if (isRoot) {
                wholeQuery = select.flatMap(WorkerSelect::findResults)
                        .filter(results -> results.stream()
                                .allMatch(result -> WorkerRelation.toVectorForm(result.expression())
                                        .isPresent()))
                        .map(results -> select.orElseThrow().getRelation().createSource(results, compiler))
                        .map(source -> select.orElseThrow().isOrdered() ? source.withDroppedOrder() : source)
                        .filter(compiler::canRunOnWorkers)
                        .orElse(null);
            }
            // A source that depends on sizes starts before the query, where no condition can guard it.
            Optional<FragmentSource> source = select.flatMap(WorkerSelect::replaceInput)
                    .filter(compiler::canRunOnWorkers)
                    .filter(found -> subqueryDepth == 0 || !found.dependsOnSizes());
            if (source.isPresent()) {
                sources.add(source.get());
                node.replaceWith(select.orElseThrow().getSelect());
                return;
            }
            WorkerSelect.filterTable(node, compiler).ifPresent(sources::add);
        }
        node.getChildren().forEach(child -> rewriteTree(child, /* isRoot= */ false));
    }

    /** Makes a subquery of each common table of the statement that one FROM item reads, as PostgreSQL does. */
    private static void inlineCommonTables(Node query) {
        List<Node> definitions = new ArrayList<>(query.getNode("cte_map").getNodes("map"));
        for (Node definition : List.copyOf(definitions)) {
            String name = definition.getText("key");
            Node value = definition.getNode("value");
            List<Node> readers = query.findAll(node ->
                    node.hasType("BASE_TABLE") && node.getText("table_name").equals(name));
            boolean isPlain = !value.getText("materialized").endsWith("ALWAYS")
                    && !value.hasValue("aliases")
                    && !query.containsMatch(
                            node -> node.hasType("RECURSIVE_CTE_NODE") || BuiltInFunctions.isVolatile(node))
                    && query.findAll(node -> node.getNodes("map").size() > 0).size() == 1;
            // A subquery in an expression or a lateral one may run for each row.
            boolean isRepeated = query.containsMatch(node ->
                    (node.hasClass("SUBQUERY") || node.isCallOf("lateral")) && node.containsMatch(readers::contains));
            if (readers.size() == 1 && isPlain && !isRepeated) {
                Node reader = readers.getFirst();
                reader.replaceWith(Nodes.createSubquery(value.getNode("query_node"))
                        .setField("column_name_alias", reader.getTexts("column_name_alias")));
                definitions.remove(definition);
                query.getNode("cte_map").setField("map", definitions);
            }
        }
    }
}
