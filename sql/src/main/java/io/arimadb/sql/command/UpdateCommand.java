package io.arimadb.sql.command;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.table.AmbiguousKeyException;
import io.arimadb.coordinator.table.RowEditor;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.token.TokenCursor;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans and runs UPDATE, and DELETE by any condition: a query selects the rows, and a {@link RowEditor} changes them. */
public record UpdateCommand(QueryEngine engine, QueryContext context) {
    public Plan planUpdate(Statement.Update update, List<PgType> declaredTypes) {
        AssignmentQuery planned = prepareQuery(update, declaredTypes, /* hasOldValues= */ false);
        return new Plan(
                planned.getParameterTypes(),
                null,
                parameters -> context.getTransaction().runOnOneSnapshot(() -> {
                    // The table may have been replaced since the statement was planned.
                    AssignmentQuery query = getSchema(update).equals(planned.getSchema())
                            ? planned
                            : prepareQuery(update, planned.getParameterTypes(), /* hasOldValues= */ false);
                    try {
                        return editRows(update, query, !query.getSchema().hasPrimaryKey(), parameters);
                    } catch (AmbiguousKeyException e) {
                        AssignmentQuery byValues =
                                prepareQuery(update, planned.getParameterTypes(), /* hasOldValues= */ true);
                        return editRows(update, byValues, /* hasOldValues= */ true, parameters);
                    }
                }));
    }

    private Result editRows(
            Statement.Update update, AssignmentQuery query, boolean hasOldValues, List<@Nullable Object> parameters) {
        boolean addsRows = !update.assignments().isEmpty();
        try (RowEditor editor = context.getTransaction().startUpdate(update.tableName(), addsRows, hasOldValues)) {
            query.readRows(parameters, context, editor::addRows);
            long rowCount = editor.applyChanges();
            return Result.ofTag(addsRows ? "UPDATE " + rowCount : DeleteCommand.formatTag(rowCount));
        }
    }

    private TableSchema getSchema(Statement.Update update) {
        return context.getTransaction().getWritableSchema(update.tableName(), Privilege.DELETE);
    }

    /** Without a primary key, the query selects the old values whatever {@code hasOldValues} is. */
    private AssignmentQuery prepareQuery(Statement.Update update, List<PgType> declaredTypes, boolean hasOldValues) {
        TableSchema schema = getSchema(update);
        if (TableColumns.isMadlibOutput(schema)) {
            throw TokenCursor.createUnsupportedError("changing single rows of an output table of madlib.arima_train");
        }
        String from = "public.%s AS %s%s"
                .formatted(
                        SqlQuoting.quoteIdentifier(update.tableName()),
                        SqlQuoting.quoteIdentifier(update.alias()),
                        update.otherTables() == null ? "" : ", " + update.otherTables());
        List<Column> identifyingColumns = schema.hasPrimaryKey() && !hasOldValues
                ? Lists.transform(schema.getKeyColumnIndexes(), schema.columns()::get)
                : schema.columns();
        return new AssignmentQuery(update, schema, identifyingColumns, from, declaredTypes, engine, context);
    }
}
