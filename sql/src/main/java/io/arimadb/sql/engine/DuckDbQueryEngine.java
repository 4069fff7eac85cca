package io.arimadb.sql.engine;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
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
import io.arimadb.sql.query.PreparedQuery;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.query.SignalUse;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs queries with DuckDB, in child processes, as their parser and last stage. DuckDB stores no rows and fits no models. */
public final class DuckDbQueryEngine implements QueryEngine {
    private static final int PLAN_CACHE_CHARS = 4 << 20;
    private static final int PLAN_OVERHEAD_CHARS = 2_000;

    /** A token's syntax tree takes about 2 KiB. A longer query than this has long tokens, or is refused for their number. */
    private static final int MAX_TREE_CHARS = 100_000;

    private static final int TREE_BYTES_PER_CHAR = 1 << 10;
    private static final int MAX_UNRESERVED_CHARS = 1_000;

    private final Coordinator coordinator;
    private final MemoryBudget budget;
    private final QueryProcessPool processes;
    private final KeyedSemaphore<UserIdentity> planningPermits = new KeyedSemaphore<>(SqlLimits.ADMISSION_PERMIT_COUNT);

    private final Cache<QueryText, QueryPlan> permanentPlans = CacheBuilder.newBuilder()
            .maximumWeight(PLAN_CACHE_CHARS)
            .<QueryText, QueryPlan>weigher(
                    (text, _) -> PLAN_OVERHEAD_CHARS + text.sql().length())
            .build();

    private record QueryText(String sql, List<PgType> parameterTypes) {}

    public DuckDbQueryEngine(Coordinator coordinator, MemoryBudget budget, Path dataDirectory) {
        processes = new QueryProcessPool(
                QueryProcessMain.class, Path.of(System.getProperty("java.io.tmpdir")), dataDirectory);
        this.budget = budget;
        this.coordinator = coordinator;
    }

    @Override
    public PreparedQuery prepare(String sql, List<PgType> parameterTypes, QueryContext context) {
        QueryText text = new QueryText(sql, List.copyOf(parameterTypes));
        QueryPlan plan = permanentPlans.getIfPresent(text);
        try (StatementScope scope = new StatementScope(coordinator, context)) {
            if (plan == null || !plan.isCurrent(scope)) {
                plan = compilePlan(sql, parameterTypes, Map.of(), scope);
                if (plan.isPermanent()) {
                    permanentPlans.put(text, plan);
                }
            }
        }
        return new PlannedQuery(sql, plan);
    }

    @Override
    public Optional<String> findFault() {
        return processes.findFault();
    }

    @Override
    public void close() {
        processes.close();
    }

    private QueryPlan compilePlan(
            String sql, List<PgType> parameterTypes, Map<Integer, Integer> scalesByParameter, StatementScope scope) {
        QueryContext context = scope.getContext();
        long treeBytes = sql.length() <= MAX_UNRESERVED_CHARS
                ? 0
                : (long) Math.min(sql.length(), MAX_TREE_CHARS) * TREE_BYTES_PER_CHAR;
        try (var _ = budget.reserveBytes(
                        context.getUserIdentity(),
                        "planning a query",
                        Math.min(treeBytes, budget.getMaxShareBytes() / 4),
                        SqlLimits.MEMORY_TIMEOUT);
                var _ = planningPermits.acquireExpiringPermit(
                        context.getUserIdentity(), SqlLimits.ADMISSION_PERMIT_TIMEOUT)) {
            return new QueryPlan(
                    sql,
                    parameterTypes,
                    scalesByParameter,
                    new RemoteDatabase(processes, budget, context, false),
                    scope);
        }
    }

    private final class PlannedQuery implements PreparedQuery {
        private final String sql;
        private QueryPlan plan;
        private Map<Integer, Integer> compiledScales = Map.of();

        PlannedQuery(String sql, QueryPlan plan) {
            this.sql = sql;
            this.plan = plan;
        }

        @Override
        public List<PgType> getParameterTypes() {
            return plan.getParameterTypes();
        }

        @Override
        public List<ResultColumn> getColumns() {
            return plan.getColumns();
        }

        @Override
        public SignalUse getSignalUse() {
            return plan.getSignalUse();
        }

        @Override
        public Map<String, List<String>> getColumnNamesByRelation() {
            return plan.getColumnNamesByRelation();
        }

        @Override
        public void refreshPlan(QueryContext context) {
            try (StatementScope scope = new StatementScope(coordinator, context)) {
                if (!plan.isCurrent(scope)) {
                    plan = compilePlan(sql, getParameterTypes(), compiledScales, scope);
                }
            }
        }

        @Override
        public BoundQuery bindParameters(List<@Nullable Object> parameters, QueryContext context) {
            // A function reads the rows that are committed when it runs, and the tables must agree with it.
            return plan.callsFunctions()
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
            if (!plan.canInsertOnWorkers(selection)) {
                return OptionalLong.empty();
            }
            try (BoundPlan bound = takeSnapshot(parameters, context)) {
                return bound.plan()
                        .insertOnWorkers(tableName, selection, upsert, parameters, bound.database(), bound.scope());
            }
        }

        @Override
        public List<String> explainPlan(@Nullable String tableName, @Nullable ColumnSelection selection) {
            return plan.explainPlan(tableName, selection);
        }

        private BoundPlan takeSnapshot(List<@Nullable Object> parameters, QueryContext context) {
            StatementScope scope = new StatementScope(coordinator, context);
            try {
                Map<Integer, Integer> scales = plan.findParameterScales(parameters);
                if (!plan.isCurrent(scope) || !scales.equals(compiledScales)) {
                    recompilePlan(scales, scope);
                }
                return new BoundPlan(
                        plan, parameters, new RemoteDatabase(processes, budget, context, plan.readsTables()), scope);
            } catch (RuntimeException | Error e) {
                scope.close();
                throw e;
            }
        }

        private void recompilePlan(Map<Integer, Integer> scales, StatementScope scope) {
            QueryPlan newPlan = compilePlan(sql, getParameterTypes(), scales, scope);
            if (!newPlan.getColumns().equals(getColumns())) {
                throw new ArimadbException(ErrorCode.RESULT_TYPE_CHANGED, "cached plan must not change result type");
            }
            plan = newPlan;
            compiledScales = scales;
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
