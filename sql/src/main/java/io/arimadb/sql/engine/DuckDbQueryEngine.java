package io.arimadb.sql.engine;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.KeyedSemaphore;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.Coordinator;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.UpsertEditor;
import io.arimadb.expression.SqlLimits;
import io.arimadb.expression.copy.ColumnSelection;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.BoundQuery;
import io.arimadb.sql.query.PlanningMemory;
import io.arimadb.sql.query.PreparedQuery;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.SignalUse;
import io.arimadb.sql.query.plan.ParameterScales;
import io.arimadb.sql.query.plan.QueryPlan;
import io.arimadb.sql.query.process.QueryProcessPool;
import io.arimadb.sql.query.process.RemoteDatabase;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.storage.RowBatch;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs queries with DuckDB, in child processes, as their parser and last stage. DuckDB stores no rows and fits no models. */
public final class DuckDbQueryEngine implements QueryEngine {
    private final Coordinator coordinator;
    private final MemoryBudget budget;
    private final QueryProcessPool processes;
    private final KeyedSemaphore<UserIdentity> planningPermits = new KeyedSemaphore<>(SqlLimits.ADMISSION_PERMIT_COUNT);

    private final PlanCache plans;

    /** The key of a plan that all sessions share. */
    private record QueryText(String sql, List<PgType> parameterTypes) {}

    public DuckDbQueryEngine(Coordinator coordinator, MemoryBudget budget, Path dataDirectory) {
        processes = new QueryProcessPool(
                QueryProcessMain.class, Path.of(System.getProperty("java.io.tmpdir")), dataDirectory);
        this.budget = budget;
        plans = new PlanCache(budget);
        this.coordinator = coordinator;
    }

    @Override
    public PreparedQuery prepare(String sql, List<PgType> parameterTypes, QueryContext context) {
        QueryText text = new QueryText(sql, List.copyOf(parameterTypes));
        try (StatementScope scope = new StatementScope(coordinator, context)) {
            Optional<PlanCache.Entry> shared =
                    plans.findEntry(text).filter(entry -> entry.plan().isCurrent(scope));
            PlanCache.Entry entry = shared.orElseGet(() -> compilePlan(sql, parameterTypes, Map.of(), scope));
            PlannedQuery query = new PlannedQuery(text, entry.plan());
            if (!entry.plan().isPermanent()) {
                query.storePlan(entry);
            } else if (shared.isEmpty()) {
                plans.putEntry(text, entry);
            }
            return query;
        }
    }

    @Override
    public List<PgType> inferParameterTypes(
            String sql, List<PgType> declaredTypes, List<PgType> targetTypes, QueryContext context) {
        try (StatementScope scope = new StatementScope(coordinator, context)) {
            return runCompilation(
                    context,
                    (database, memory) ->
                            QueryPlan.inferParameterTypes(sql, declaredTypes, targetTypes, database, scope, memory));
        }
    }

    @Override
    public Optional<String> findFault() {
        return processes.findFault();
    }

    @Override
    public void close() {
        plans.close();
        processes.close();
    }

    private PlanCache.Entry compilePlan(
            String sql, List<PgType> parameterTypes, Map<Integer, Integer> scalesByParameter, StatementScope scope) {
        return runCompilation(
                scope.getContext(),
                (database, memory) -> new PlanCache.Entry(
                        new QueryPlan(sql, parameterTypes, scalesByParameter, database, scope, memory),
                        scalesByParameter));
    }

    private <T> T runCompilation(QueryContext context, BiFunction<RemoteDatabase, PlanningMemory, T> compilation) {
        return PlanningMemory.runCompilation(budget, context.getUserIdentity(), memory -> {
            try (var _ = planningPermits.acquireExpiringPermit(
                    context.getUserIdentity(), SqlLimits.ADMISSION_PERMIT_TIMEOUT)) {
                RemoteDatabase database =
                        new RemoteDatabase(processes, budget, context, /* readsTables= */ false, memory);
                return compilation.apply(database, memory);
            }
        });
    }

    /** Keeps only what the client has been told about the plan, which is in {@link #plans} unless it runs. */
    private final class PlannedQuery implements PreparedQuery {
        private final String sql;
        private final List<PgType> parameterTypes;
        private final ParameterScales parameterScales;
        private final SignalUse signalUse;
        private Object key;
        private List<ResultColumn> columns;
        private boolean callsFunctions;

        PlannedQuery(QueryText text, QueryPlan plan) {
            sql = text.sql();
            key = text;
            parameterTypes = plan.getParameterTypes();
            parameterScales = plan.getParameterScales();
            signalUse = plan.getSignalUse();
            columns = plan.getColumns();
            callsFunctions = plan.callsFunctions();
        }

        @Override
        public List<PgType> getParameterTypes() {
            return parameterTypes;
        }

        @Override
        public List<ResultColumn> getColumns() {
            return columns;
        }

        @Override
        public SignalUse getSignalUse() {
            return signalUse;
        }

        @Override
        public Map<String, List<String>> getColumnNamesByRelation(QueryContext context) {
            try (StatementScope scope = new StatementScope(coordinator, context)) {
                return acquirePlan(getCompiledScales(), scope).getColumnNamesByRelation();
            }
        }

        @Override
        public void refreshPlan(QueryContext context) {
            try (StatementScope scope = new StatementScope(coordinator, context)) {
                if (findCurrentEntry(scope).isEmpty()) {
                    storePlan(compilePlan(sql, parameterTypes, getCompiledScales(), scope));
                }
            }
        }

        @Override
        public BoundQuery bindParameters(List<@Nullable Object> parameters, QueryContext context) {
            // A function reads the rows that are committed when it runs, and the tables must agree with it.
            return callsFunctions
                    ? new DeferredQuery(() -> takeSnapshot(parameters, context))
                    : takeSnapshot(parameters, context);
        }

        @Override
        public OptionalLong insertOnWorkers(
                String tableName,
                ColumnSelection selection,
                @Nullable UpsertEditor upsert,
                List<@Nullable Object> parameters,
                QueryContext context) {
            if (plans.findEntry(key)
                    .filter(entry -> !entry.plan().canInsertOnWorkers(selection))
                    .isPresent()) {
                return OptionalLong.empty();
            }
            try (BoundPlan bound = takeSnapshot(parameters, context)) {
                return bound.plan()
                        .insertOnWorkers(tableName, selection, upsert, parameters, bound.database(), bound.scope());
            }
        }

        @Override
        public List<String> explainPlan(
                @Nullable String tableName, @Nullable ColumnSelection selection, QueryContext context) {
            try (StatementScope scope = new StatementScope(coordinator, context)) {
                return acquirePlan(getCompiledScales(), scope).explainPlan(tableName, selection);
            }
        }

        private BoundPlan takeSnapshot(List<@Nullable Object> parameters, QueryContext context) {
            StatementScope scope = new StatementScope(coordinator, context);
            try {
                QueryPlan plan = acquirePlan(parameterScales.findScales(parameterTypes, parameters), scope);
                return new BoundPlan(
                        plan, parameters, new RemoteDatabase(processes, budget, context, plan.readsTables()), scope);
            } catch (RuntimeException | Error e) {
                scope.close();
                throw e;
            }
        }

        /** Returns a current plan for {@code scales}, which is charged to the user until {@code scope} is closed. */
        private QueryPlan acquirePlan(Map<Integer, Integer> scales, StatementScope scope) {
            PlanCache.Entry entry = findCurrentEntry(scope)
                    .filter(found -> found.scalesByParameter().equals(scales))
                    .orElseGet(() -> recompilePlan(scales, scope));
            scope.chargeBytes(budget, "a running query's plan", entry.heapBytes());
            return entry.plan();
        }

        /** Another session may have replaced a shared plan by one for other names. */
        private Optional<PlanCache.Entry> findCurrentEntry(StatementScope scope) {
            return plans.findEntry(key)
                    .filter(entry -> entry.plan().isCurrent(scope)
                            && entry.plan().getColumns().equals(columns));
        }

        private Map<Integer, Integer> getCompiledScales() {
            return plans.findEntry(key).map(PlanCache.Entry::scalesByParameter).orElse(Map.of());
        }

        private PlanCache.Entry recompilePlan(Map<Integer, Integer> scales, StatementScope scope) {
            PlanCache.Entry entry = compilePlan(sql, parameterTypes, scales, scope);
            if (!entry.plan().getColumns().equals(columns)) {
                throw new ArimadbException(ErrorCode.RESULT_TYPE_CHANGED, "cached plan must not change result type");
            }
            storePlan(entry);
            return entry;
        }

        /** Makes {@code entry} the plan of only this query. */
        private void storePlan(PlanCache.Entry entry) {
            if (key instanceof QueryText) {
                key = plans.createKey(this);
            }
            plans.putEntry(key, entry);
            columns = entry.plan().getColumns();
            callsFunctions = entry.plan().callsFunctions();
        }
    }

    private record DeferredQuery(Supplier<BoundQuery> binder) implements BoundQuery {
        @Override
        public RowCursor execute() {
            return binder.get().execute();
        }

        @Override
        public void close() {}
    }

    private record BoundPlan(
            QueryPlan plan, List<@Nullable Object> parameters, RemoteDatabase database, StatementScope scope)
            implements BoundQuery {
        @Override
        public RowCursor execute() {
            try {
                return new ScopedCursor(plan.execute(parameters, database, scope), scope);
            } catch (RuntimeException | Error e) {
                scope.close();
                throw e;
            }
        }

        @Override
        public void close() {
            scope.close();
        }
    }

    private record ScopedCursor(RowCursor rows, StatementScope scope) implements RowCursor {
        @Override
        public boolean next() {
            return rows.next();
        }

        @Override
        public @Nullable Object getValue(int columnIndex) {
            return rows.getValue(columnIndex);
        }

        @Override
        public Optional<Iterator<RowBatch>> findBatches() {
            return rows.findBatches();
        }

        @Override
        public Set<PgType> getTimeTypes() {
            return scope.getTimeTypes();
        }

        @Override
        public void close() {
            try (scope) {
                rows.close();
            }
        }
    }
}
