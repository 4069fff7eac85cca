package io.arimadb.sql.query.plan;

import com.google.common.collect.ImmutableMap;
import io.arimadb.coordinator.table.UpsertEditor;
import io.arimadb.expression.bound.Value;
import io.arimadb.expression.copy.ColumnSelection;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.PlanningMemory;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.SignalUse;
import io.arimadb.sql.query.duckdb.Database;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.syntax.SqlParser;
import io.arimadb.storage.TableSchema;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A compiled statement. It is immutable, and independent of the session that compiled it. */
public final class QueryPlan {
    private final CompiledSelect select;
    private final ImmutableMap<String, Source> sources;
    private final List<PgType> parameterTypes;

    private final SignalUse signalUse;
    private final FragmentFallback fallback;
    private final ParameterScales parameterScales;
    private final List<TableSource> largeTables;
    private final NameResolver.Bindings bindings;

    /**
     * Compiles {@code sql} without side effects.
     *
     * @param scalesByParameter a result of {@link ParameterScales#findScales}, or empty if the parameter values are unknown
     */
    public QueryPlan(
            String sql,
            List<PgType> declaredTypes,
            Map<Integer, Integer> scalesByParameter,
            Database database,
            StatementScope scope,
            PlanningMemory memory) {
        Node query = new SqlParser(database, memory).parseQuery(sql);
        signalUse = SignalCalls.checkPositions(query);
        Compiler compiler = new Compiler(
                database,
                scope,
                memory,
                query,
                Compiler.inferParameterTypes(database, scope, memory, query, declaredTypes, List.of()),
                scalesByParameter);
        parameterScales = new ParameterScales(query);
        Analyzer.resolveQuery(query, compiler, /* pushesDown= */ true);
        fallback = FragmentFallback.forQuery(query);
        select = compiler.compileSelect(query);
        sources = compiler.getSources();
        parameterTypes = compiler.getParameterTypes();

        largeTables = listLargeTables(scope);
        bindings = compiler.getNames().getBindings();
    }

    /** See {@link io.arimadb.sql.query.QueryEngine#inferParameterTypes}. */
    public static List<PgType> inferParameterTypes(
            String sql,
            List<PgType> declaredTypes,
            List<PgType> targetTypes,
            Database database,
            StatementScope scope,
            PlanningMemory memory) {
        return Compiler.inferParameterTypes(
                database, scope, memory, new SqlParser(database, memory).parseQuery(sql), declaredTypes, targetTypes);
    }

    public ParameterScales getParameterScales() {
        return parameterScales;
    }

    public SignalUse getSignalUse() {
        return signalUse;
    }

    public List<ResultColumn> getColumns() {
        return select.columns();
    }

    public List<PgType> getParameterTypes() {
        return parameterTypes;
    }

    /** See {@link io.arimadb.sql.query.PreparedQuery#getColumnNamesByRelation}. */
    public Map<String, List<String>> getColumnNamesByRelation() {
        return bindings.columnNamesByRelation();
    }

    public boolean readsTables() {
        return getTableSources().findAny().isPresent();
    }

    public boolean callsFunctions() {
        return sources.values().stream().anyMatch(FunctionSource.class::isInstance);
    }

    /** Returns whether the plan stays valid whatever tables and fits exist. */
    public boolean isPermanent() {
        return !readsTables()
                && bindings.viewsByName().isEmpty()
                && sources.values().stream()
                        .noneMatch(source -> source instanceof InputSource
                                || (source instanceof FunctionSource<?> call
                                        && call.function().timeColumns() != null));
    }

    /** Returns whether each name means the same, and each table still has the schema that the plan was compiled for, and is still large or small. */
    public boolean isCurrent(StatementScope scope) {
        return bindings.isCurrent(scope)
                && getTableSources()
                        .allMatch(table ->
                                scope.getTables().findView(table.tableName()).isEmpty()
                                        && scope.getTables()
                                                .getTable(table.tableName())
                                                .schema()
                                                .equals(table.schema()))
                && listLargeTables(scope).equals(largeTables);
    }

    /** Runs the statement's functions and starts its query. {@code scope} must outlive the cursor. */
    public RowCursor execute(List<@Nullable Object> parameters, Database database, StatementScope scope) {
        Execution execution = createExecution(parameters, database, scope);
        try {
            execution.openSources();
            return execution.attachTo(select.executor().apply(execution));
        } catch (RuntimeException | Error e) {
            execution.close();
            throw e;
        }
    }

    /** A function must run once, but a statement whose broadcast turns out too large runs again on the coordinator. */
    public boolean canInsertOnWorkers(ColumnSelection selection) {
        return !callsFunctions()
                && select.wholeQuery()
                        .flatMap(source -> source.findInsertion(selection))
                        .isPresent();
    }

    /** See {@link io.arimadb.sql.query.PreparedQuery#insertOnWorkers}. */
    public OptionalLong insertOnWorkers(
            String tableName,
            ColumnSelection selection,
            @Nullable UpsertEditor upsert,
            List<@Nullable Object> parameters,
            Database database,
            StatementScope scope) {
        boolean removesRepeatedKeys = upsert != null && upsert.needsDistinctKeys();
        if (!canInsertOnWorkers(selection)) {
            return OptionalLong.empty();
        }
        try (Execution execution = createExecution(parameters, database, scope)) {
            execution.openSources();
            FragmentSource source = select.wholeQuery().orElseThrow();
            TableSchema schema = selection.schema();
            return removesRepeatedKeys
                    ? source.removeRepeatedKeys(selection)
                            .insertRows(
                                    tableName,
                                    new ColumnSelection(schema, schema.listColumnIndexes()),
                                    upsert,
                                    fallback,
                                    execution)
                    : source.insertRows(tableName, selection, upsert, fallback, execution);
        }
    }

    public List<String> explainPlan(@Nullable String tableName, @Nullable ColumnSelection selection) {
        return new PlanPrinter(sources)
                .describeStatement(select, tableName, selection != null && canInsertOnWorkers(selection));
    }

    private List<TableSource> listLargeTables(StatementScope scope) {
        return getTableSources()
                .filter(table -> FragmentPlanner.isLarge(table, scope))
                .toList();
    }

    private Execution createExecution(List<@Nullable Object> parameters, Database database, StatementScope scope) {
        bindings.searchedNames().forEach(scope.getContext()::checkUnqualifiedName);
        List<Value> values = IntStream.range(0, parameterTypes.size())
                .mapToObj(index -> new Value(parameterTypes.get(index), parameters.get(index)))
                .toList();
        // A call's table is known only when it runs, and the sources before it may take long.
        if (callsFunctions() && sources.size() > 1) {
            scope.pinAllTables();
        }
        return new Execution(database, scope, sources, values);
    }

    private Stream<TableSource> getTableSources() {
        return sources.values().stream()
                .map(source -> source instanceof AggregateSource aggregate ? aggregate.input() : source)
                .filter(TableSource.class::isInstance)
                .map(TableSource.class::cast);
    }
}
