package io.arimadb.sql.query;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.Coordinator;
import io.arimadb.sql.pgcatalog.PgCatalog;
import io.arimadb.sql.query.builtin.JavaFunctions;
import io.arimadb.sql.query.duckdb.Database;
import io.arimadb.sql.query.plan.QueryPlan;
import io.arimadb.sql.query.relation.StatementScope;
import io.arimadb.sql.type.PgType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs queries with an embedded DuckDB as their parser and last stage. DuckDB stores no rows and fits no models. */
public final class DuckDbQueryEngine implements QueryEngine {
    private static final int PLAN_CACHE_CHARS = 4 << 20;
    private static final int PLAN_OVERHEAD_CHARS = 2_000;

    private final Coordinator coordinator;
    private final Database database = openDatabase();
    /** Queries of tables have their own memory limit, so that they cannot make a fit or a status query fail. */
    private final Database scanDatabase = openDatabase();

    private final Cache<QueryText, QueryPlan> permanentPlans = CacheBuilder.newBuilder()
            .maximumWeight(PLAN_CACHE_CHARS)
            .<QueryText, QueryPlan>weigher(
                    (text, _) -> PLAN_OVERHEAD_CHARS + text.sql().length())
            .build();

    private record QueryText(String sql, List<PgType> parameterTypes) {}

    public DuckDbQueryEngine(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    private static Database openDatabase() {
        return new Database(JavaFunctions.createFunctions(), PgCatalog.getSetupScript(), PgCatalog::describeBaseView);
    }

    @Override
    public PreparedQuery prepare(String sql, List<PgType> parameterTypes, QueryContext context) {
        QueryText text = new QueryText(sql, List.copyOf(parameterTypes));
        QueryPlan plan = permanentPlans.getIfPresent(text);
        if (plan == null) {
            try (StatementScope scope = new StatementScope(coordinator, context)) {
                plan = new QueryPlan(sql, parameterTypes, database, scope);
            }
            if (plan.isPermanent()) {
                permanentPlans.put(text, plan);
            }
        }
        return new PlannedQuery(sql, plan);
    }

    @Override
    public void close() {
        database.close();
        scanDatabase.close();
    }

    private final class PlannedQuery implements PreparedQuery {
        private final String sql;
        private QueryPlan plan;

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
        public RowCursor execute(List<@Nullable Object> parameters, QueryContext context) {
            StatementScope scope = new StatementScope(coordinator, context);
            try {
                if (!plan.isCurrent(scope)) {
                    recompilePlan(scope);
                }
                return new ScopedCursor(
                        plan.execute(parameters, plan.readsTables() ? scanDatabase : database, scope), scope);
            } catch (RuntimeException | Error e) {
                scope.close();
                throw e;
            }
        }

        private void recompilePlan(StatementScope scope) {
            QueryPlan newPlan = new QueryPlan(sql, getParameterTypes(), database, scope);
            if (!newPlan.getColumns().equals(getColumns())) {
                throw new ArimadbException(ErrorCode.FEATURE_NOT_SUPPORTED, "cached plan must not change result type");
            }
            plan = newPlan;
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
        public void close() {
            try (scope) {
                rows.close();
            }
        }
    }
}
