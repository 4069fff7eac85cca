package io.arimadb.sql.command;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.table.AmbiguousKeyException;
import io.arimadb.coordinator.table.RowEditor;
import io.arimadb.coordinator.table.UpsertEditor;
import io.arimadb.expression.token.SqlQuoting;
import io.arimadb.expression.token.TokenCursor;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.relation.TableColumns;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.util.Collections;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Plans and runs UPDATE, and DELETE by any condition: a query selects the rows, and a {@link RowEditor} changes them. */
public record UpdateCommand(QueryEngine engine, QueryContext context) {
    /**
     * Once its query has returned this much, an UPDATE moves to the workers. They write a block for each block that has a selected row, which
     * costs more than it saves in a smaller one.
     */
    private static final long LARGE_UPDATE_BYTES = 8 << 20;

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
        long rowCount;
        try (RowEditor editor = context.getTransaction().startUpdate(update.tableName(), addsRows, hasOldValues)) {
            AtomicLong byteCount = new AtomicLong();
            query.readRows(parameters, context, rows -> {
                if (byteCount.getAndAdd(rows.getByteSize()) < LARGE_UPDATE_BYTES
                        && byteCount.get() >= LARGE_UPDATE_BYTES) {
                    updateOnWorkers(update, query, parameters).ifPresent(count -> {
                        throw new UpdatedOnWorkersException(count);
                    });
                }
                editor.addRows(rows);
            });
            rowCount = editor.applyChanges();
        } catch (UpdatedOnWorkersException e) {
            rowCount = e.rowCount;
        }
        return Result.ofTag(addsRows ? "UPDATE " + rowCount : DeleteCommand.formatTag(rowCount));
    }

    /**
     * Runs the statement from its start, with new rows that the workers write. Their keys identify the old rows, so no key may be assigned.
     *
     * @return the number of rows, or empty if nothing was changed
     */
    private OptionalLong updateOnWorkers(
            Statement.Update update, AssignmentQuery query, List<@Nullable Object> parameters) {
        TableSchema schema = query.getSchema();
        List<Integer> assignedIndexes =
                Lists.transform(update.assignments(), assignment -> schema.getColumnIndex(assignment.columnName()));
        if (assignedIndexes.isEmpty()
                || !Collections.disjoint(assignedIndexes, schema.getKeyColumnIndexes())
                || !(schema.hasTimeColumn() || schema.hasPrimaryKey())) {
            return OptionalLong.empty();
        }
        AssignmentQuery newRows = new AssignmentQuery(
                update, schema, List.of(), formatFrom(update), query.getParameterTypes(), engine, context);
        try (UpsertEditor editor =
                context.getTransaction().startUpsert(update.tableName(), new ColumnCopy(List.of()))) {
            return newRows.writeOnWorkers(update.tableName(), editor, parameters, context)
                            .isPresent()
                    ? OptionalLong.of(editor.applyUpdate(
                            /* mayShareKeys= */ !schema.hasPrimaryKey() && update.otherTables() == null))
                    : OptionalLong.empty();
        } catch (ArimadbException e) {
            if (e.getCode() != ErrorCode.CARDINALITY_VIOLATION) {
                throw e;
            }
            return OptionalLong.empty();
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
        List<Column> identifyingColumns = schema.hasPrimaryKey() && !hasOldValues
                ? Lists.transform(schema.getKeyColumnIndexes(), schema.columns()::get)
                : schema.columns();
        return new AssignmentQuery(
                update, schema, identifyingColumns, formatFrom(update), declaredTypes, engine, context);
    }

    private static String formatFrom(Statement.Update update) {
        return "public.%s AS %s%s"
                .formatted(
                        SqlQuoting.quoteIdentifier(update.tableName()),
                        SqlQuoting.quoteIdentifier(update.alias()),
                        update.otherTables() == null ? "" : ", " + update.otherTables());
    }

    /** Ends the query whose rows are no longer needed. */
    private static final class UpdatedOnWorkersException extends RuntimeException {
        private static final long serialVersionUID = 1;

        final long rowCount;

        UpdatedOnWorkersException(long rowCount) {
            this.rowCount = rowCount;
        }
    }
}
