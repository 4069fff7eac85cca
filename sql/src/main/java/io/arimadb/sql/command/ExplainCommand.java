package io.arimadb.sql.command;

import io.arimadb.expression.copy.ColumnSelection;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.PreparedQuery;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.duckdb.Scan;
import io.arimadb.sql.statement.Statement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans EXPLAIN, which describes a query without running it. */
public record ExplainCommand(QueryEngine engine, QueryContext context) {
    public Plan planExplain(Statement.Explain explain, List<PgType> declaredTypes) {
        PreparedQuery query = engine.prepare(explain.query().sql(), declaredTypes, context);
        return new Plan(query.getParameterTypes(), List.of(new ResultColumn("QUERY PLAN", PgType.TEXT)), _ -> {
            query.refreshPlan(context);
            List<String> lines =
                    query.explainPlan(explain.tableName(), findSelection(explain.statement(), query), context);
            return new Result(
                    "EXPLAIN",
                    Scan.ofRows(lines.stream().map(List::<@Nullable Object>of)).toCursor());
        });
    }

    private @Nullable ColumnSelection findSelection(Statement statement, PreparedQuery query) {
        return switch (statement) {
            case Statement.InsertQuery insert ->
                new InsertCommands(engine, context)
                        .selectColumns(
                                insert.tableName(),
                                insert.columnNames(),
                                query.getColumns().size());
            case Statement.CreateTableAs create ->
                ColumnSelection.of(TableCommands.deriveSchema(create, query.getColumns(), PgType.TIMESTAMP), List.of());
            default -> null;
        };
    }
}
