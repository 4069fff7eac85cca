package io.arimadb.sql.query;

import io.arimadb.coordinator.table.UpsertEditor;
import io.arimadb.expression.copy.ColumnSelection;
import io.arimadb.expression.type.PgType;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** An analyzed query. It holds no resources and can be executed any number of times, in any transaction. */
public interface PreparedQuery {
    /** Returns the type of each parameter, never {@link PgType#UNKNOWN}. */
    List<PgType> getParameterTypes();

    List<ResultColumn> getColumns();

    SignalUse getSignalUse();

    /**
     * Returns the tables and views that the query's own text names, by their names in the catalog. Each has the names of its
     * columns, or none if it is only a function's argument.
     */
    Map<String, List<String>> getColumnNamesByRelation(QueryContext context);

    /** Plans the query again if one of its tables was replaced. Unlike an execution, this may change its columns. */
    void refreshPlan(QueryContext context);

    /**
     * Starts the query. Each function with side effects has run exactly once when this returns. Interrupting the
     * thread cancels the query.
     *
     * @param parameters one value for each of {@link #getParameterTypes}, of the Java class that the type names
     */
    default RowCursor execute(List<@Nullable Object> parameters, QueryContext context) {
        return bindParameters(parameters, context).execute();
    }

    /** The first step of {@link #execute}, which takes the snapshot if the query reads tables and calls no function. */
    BoundQuery bindParameters(List<@Nullable Object> parameters, QueryContext context);

    /**
     * Has the workers compute the result and append it to a table, and returns the number of rows. If they cannot, it returns
     * empty and has had no effect.
     *
     * @param upsert receives the blocks instead of the table, unless it is null
     */
    OptionalLong insertOnWorkers(
            String tableName,
            ColumnSelection selection,
            @Nullable UpsertEditor upsert,
            List<@Nullable Object> parameters,
            QueryContext context);

    /** Returns the lines of EXPLAIN. {@code tableName} and {@code selection} are null unless the result is appended to a table. */
    List<String> explainPlan(@Nullable String tableName, @Nullable ColumnSelection selection, QueryContext context);
}
