package io.arimadb.sql.command;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.table.UpsertEditor;
import io.arimadb.expression.copy.ColumnSelection;
import io.arimadb.expression.token.Token;
import io.arimadb.expression.token.Tokenizer;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.AssignedParameters;
import io.arimadb.sql.query.PreparedQuery;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.query.ResultColumn;
import io.arimadb.sql.query.RowCursor;
import io.arimadb.sql.statement.Expression;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.Column;
import io.arimadb.storage.RowBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Plans and runs INSERT. */
public record InsertCommands(QueryEngine engine, QueryContext context) {
    /** Where the rows of an INSERT go. */
    interface Destination {
        /** Runs {@code source}, which passes its rows to the given consumer and returns their count. Returns the count of the tag. */
        long writeRows(List<@Nullable Object> parameters, ToLongFunction<Consumer<RowBatch>> source);

        /** Has the workers write the rows and returns the count of the tag, or returns empty and has had no effect. */
        default OptionalLong writeOnWorkers(List<@Nullable Object> parameters, WorkerSource source) {
            return source.writeBlocks(/* upsert= */ null);
        }
    }

    /** A call of {@link PreparedQuery#insertOnWorkers}. */
    interface WorkerSource {
        OptionalLong writeBlocks(@Nullable UpsertEditor upsert);
    }

    public Plan planInsertValues(Statement.InsertValues insert, List<PgType> declaredTypes) {
        return planInsertValues(insert, declaredTypes, (_, source) -> appendRows(insert.tableName(), source));
    }

    Plan planInsertValues(Statement.InsertValues insert, List<PgType> declaredTypes, Destination destination) {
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
        Plan plan = new ExpressionEvaluator(engine, context, operands, declaredTypes)
                .createPlan(
                        insert,
                        values -> formatTag(destination.writeRows(
                                values.getParameters(), consumer -> writeValues(insert, values, consumer))));
        for (List<ExpressionEvaluator.Operand> row : Lists.partition(operands, fieldCount)) {
            checkRepeatedParameters(row, declaredTypes, plan.parameterTypes());
        }
        SharedParameters.checkOtherUses(operands, declaredTypes, plan.parameterTypes(), engine, context);
        return plan;
    }

    private static void checkRepeatedParameters(
            List<ExpressionEvaluator.Operand> row, List<PgType> declaredTypes, List<PgType> parameterTypes) {
        Set<Integer> assignedIndexes = new HashSet<>();
        for (ExpressionEvaluator.Operand operand : row) {
            if (operand.expression() instanceof Expression.Parameter(int index)
                    && AssignedParameters.isUndeclared(index + 1, declaredTypes)
                    && !assignedIndexes.add(index)) {
                AssignedParameters.checkType(index + 1, parameterTypes.get(index), operand.contextType());
            }
        }
    }

    private long writeValues(
            Statement.InsertValues insert, ExpressionEvaluator.Values values, Consumer<RowBatch> consumer) {
        // The table may have been replaced since the statement was planned.
        ColumnSelection selection = selectColumns(
                insert.tableName(),
                insert.columnNames(),
                insert.rows().getFirst().size());
        RowWriter writer = new RowWriter(selection, context.getTimeZone(), consumer);
        for (List<Expression> row : insert.rows()) {
            for (int index = 0; index < row.size(); index++) {
                writer.appendValue(index, values.getValue(row.get(index)), values.getType(row.get(index)));
            }
            writer.endRow();
        }
        writer.flushRows();
        return insert.rows().size();
    }

    public Plan planInsertQuery(Statement.InsertQuery insert, List<PgType> declaredTypes) {
        return planInsertQuery(insert, declaredTypes, (_, source) -> appendRows(insert.tableName(), source));
    }

    Plan planInsertQuery(Statement.InsertQuery insert, List<PgType> declaredTypes, Destination destination) {
        PreparedQuery query = engine.prepare(insert.query().sql(), inferParameterTypes(insert, declaredTypes), context);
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
            OptionalLong rowCount = destination.writeOnWorkers(
                    parameters,
                    upsert -> source.insertOnWorkers(insert.tableName(), selection, upsert, parameters, context));
            if (rowCount.isPresent()) {
                return Result.ofTag(formatTag(rowCount.getAsLong()));
            }
            return Result.ofTag(formatTag(destination.writeRows(parameters, consumer -> {
                try (RowCursor cursor = source.execute(parameters, context)) {
                    return new RowWriter(selection, context.getTimeZone(), consumer)
                            .writeRows(source.getColumns(), cursor);
                }
            })));
        });
    }

    private List<PgType> inferParameterTypes(Statement.InsertQuery insert, List<PgType> declaredTypes) {
        String sql = insert.query().sql();
        boolean hasUndeclaredParameter = Tokenizer.tokenize(sql).stream()
                .filter(token -> token.kind() == Token.Kind.PARAMETER)
                .map(token -> Ints.tryParse(token.value()))
                .anyMatch(number ->
                        number != null && number > 0 && AssignedParameters.isUndeclared(number, declaredTypes));
        if (!hasUndeclaredParameter) {
            return declaredTypes;
        }
        ColumnSelection targets = ColumnSelection.of(
                context.getTransaction().getWritableSchema(insert.tableName(), Privilege.INSERT), insert.columnNames());
        return engine.inferParameterTypes(
                sql, declaredTypes, Lists.transform(targets.getColumns(), ColumnTypes::getDeclaredType), context);
    }

    /** Appends the rows of {@code cursor}, which have {@code columns}, and returns their count. */
    long insertQueryRows(String tableName, ColumnSelection selection, List<ResultColumn> columns, RowCursor cursor) {
        return appendRows(
                tableName,
                consumer -> new RowWriter(selection, context.getTimeZone(), consumer).writeRows(columns, cursor));
    }

    private long appendRows(String tableName, ToLongFunction<Consumer<RowBatch>> source) {
        long rowCount = source.applyAsLong(rows -> context.getTransaction().append(tableName, rows));
        context.getTransaction().checkKeys(tableName);
        return rowCount;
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
