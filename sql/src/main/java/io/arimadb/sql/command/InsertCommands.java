package io.arimadb.sql.command;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.expression.copy.ColumnSelection;
import io.arimadb.expression.copy.RowAssembler;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.PreparedQuery;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.statement.Expression;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.Column;
import java.util.ArrayList;
import java.util.List;

/** Plans and runs INSERT. */
public record InsertCommands(QueryEngine engine, QueryContext context) {
    /** A batch is outside the memory budget until it is appended, so its size must not depend on the width of a row. */
    private static final int BATCH_BYTES = 64 << 10;

    public Plan planInsertValues(Statement.InsertValues insert, List<PgType> declaredTypes) {
        int fieldCount = insert.rows().getFirst().size();
        List<Column> columns = selectColumns(insert.tableName(), insert.columnNames(), fieldCount)
                .getColumns();
        List<ExpressionEvaluator.Operand> operands = new ArrayList<>();
        for (List<Expression> row : insert.rows()) {
            for (int index = 0; index < fieldCount; index++) {
                operands.add(new ExpressionEvaluator.Operand(
                        row.get(index), ColumnTypes.getDeclaredType(columns.get(index))));
            }
        }
        return new ExpressionEvaluator(engine, context, operands, declaredTypes)
                .createPlan(insert, values -> insertValues(insert, values));
    }

    private String insertValues(Statement.InsertValues insert, ExpressionEvaluator.Values values) {
        // The table may have been replaced since the statement was planned.
        ColumnSelection selection = selectColumns(
                insert.tableName(),
                insert.columnNames(),
                insert.rows().getFirst().size());
        RowAssembler assembler = new RowAssembler(selection, context.getTimeZone());
        for (List<Expression> row : insert.rows()) {
            for (int index = 0; index < row.size(); index++) {
                assembler.appendValue(index, values.getValue(row.get(index)), values.getType(row.get(index)));
            }
            endRow(assembler, insert.tableName());
        }
        context.getTransaction().append(insert.tableName(), assembler.buildBatch());
        return formatTag(insert.rows().size());
    }

    public Plan planInsertQuery(Statement.InsertQuery insert, List<PgType> declaredTypes) {
        PreparedQuery query = engine.prepare(insert.query().sql(), declaredTypes, context);
        return new Plan(query.getParameterTypes(), null, parameters -> {
            query.refreshPlan(context);
            ColumnSelection selection = selectColumns(
                    insert.tableName(), insert.columnNames(), query.getColumns().size());
            PreparedQuery source = ObjectAssignments.selectOids(
                    query,
                    insert.query().sql(),
                    Lists.transform(selection.getColumns(), ColumnTypes::getDeclaredType),
                    engine,
                    context);
            try (RowCursor cursor = source.execute(parameters, context)) {
                return Result.ofTag(
                        formatTag(insertQueryRows(insert.tableName(), selection, source.getColumns(), cursor)));
            }
        });
    }

    /** Appends the rows of {@code cursor}, which have {@code columns}, and returns their count. */
    long insertQueryRows(String tableName, ColumnSelection selection, List<ResultColumn> columns, RowCursor cursor) {
        RowAssembler assembler = new RowAssembler(selection, context.getTimeZone());
        long rowCount = 0;
        while (cursor.next()) {
            for (int index = 0; index < columns.size(); index++) {
                assembler.appendValue(
                        index, cursor.getValue(index), columns.get(index).getValueType());
            }
            endRow(assembler, tableName);
            rowCount++;
        }
        context.getTransaction().append(tableName, assembler.buildBatch());
        return rowCount;
    }

    private void endRow(RowAssembler assembler, String tableName) {
        assembler.endRow();
        if (assembler.getByteSize() >= BATCH_BYTES) {
            context.getTransaction().append(tableName, assembler.buildBatch());
        }
    }

    /** Without {@code columnNames}, the fields fill the leading columns. */
    ColumnSelection selectColumns(String tableName, List<String> columnNames, int fieldCount) {
        ColumnSelection selection = ColumnSelection.of(
                context.getTransaction().getWritableSchema(tableName, Privilege.INSERT), columnNames);
        int columnCount = selection.columnIndexes().size();
        if (fieldCount > columnCount || (fieldCount < columnCount && !columnNames.isEmpty())) {
            throw new ArimadbException(
                    ErrorCode.SYNTAX_ERROR,
                    "INSERT has " + fieldCount + " expressions for " + columnCount + " target columns");
        }
        return new ColumnSelection(selection.schema(), selection.columnIndexes().subList(0, fieldCount));
    }

    private static String formatTag(long rowCount) {
        return "INSERT 0 " + rowCount;
    }
}
