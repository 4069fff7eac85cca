package io.arimadb.sql.command;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.expression.bound.BoundExpression.ColumnReference;
import io.arimadb.expression.bound.ColumnCondition;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.RankSet;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.Column;
import io.arimadb.storage.TableSchema;
import java.util.List;
import java.util.Set;

/** Plans and runs DELETE by reducing its condition to ranges of times. */
public record DeleteCommand(QueryEngine engine, QueryContext context) {
    /** Any condition other than comparisons of the time column with constants runs as a query. */
    public Plan planDelete(Statement.Delete delete, List<PgType> declaredTypes) {
        try {
            return planTimeRanges(delete, declaredTypes);
        } catch (ArimadbException e) {
            // A bound that refers to the row cannot be prepared on its own.
            if (!Set.of(ErrorCode.FEATURE_NOT_SUPPORTED, ErrorCode.UNDEFINED_COLUMN, ErrorCode.UNDEFINED_TABLE)
                    .contains(e.getCode())) {
                throw e;
            }
            return new UpdateCommand(engine, context).planUpdate(delete.general(), declaredTypes);
        }
    }

    private Plan planTimeRanges(Statement.Delete delete, List<PgType> declaredTypes) {
        PgType timeType =
                resolveTimeColumn(delete, getWritableSchema(delete)).type().pgType();
        List<ExpressionEvaluator.Operand> bounds = delete.condition()
                .streamComparisons()
                .map(comparison -> new ExpressionEvaluator.Operand(comparison.bound(), timeType))
                .toList();
        Plan plan = new ExpressionEvaluator(engine, context, bounds, declaredTypes)
                .createPlan(delete, values -> formatTag(deleteRows(delete, values)));
        // A subquery in a bound must see the rows that are then removed.
        return delete.computedQuery() == null
                ? plan
                : new Plan(
                        plan.parameterTypes(),
                        null,
                        parameters -> context.getTransaction()
                                .runOnOneSnapshot(() -> plan.action().apply(parameters)));
    }

    public static String formatTag(long rowCount) {
        return "DELETE " + rowCount;
    }

    private TableSchema getWritableSchema(Statement.Delete delete) {
        return context.getTransaction().getWritableSchema(delete.tableName(), Privilege.DELETE);
    }

    private static ColumnReference resolveTimeColumn(Statement.Delete delete, TableSchema schema) {
        delete.condition().streamComparisons().forEach(comparison -> {
            if (schema.getColumnIndex(comparison.columnName()) != schema.timeColumnIndex()) {
                throw new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "column \"%s\" is not the time column of table \"%s\""
                                .formatted(comparison.columnName(), delete.tableName()));
            }
        });
        Column column = schema.getTimeColumn();
        return new ColumnReference(delete.tableName(), column.name(), SqlType.of(ColumnTypes.toPgType(column.type())));
    }

    private long deleteRows(Statement.Delete delete, ExpressionEvaluator.Values values) {
        TableSchema schema = getWritableSchema(delete);
        ColumnReference timeColumn = resolveTimeColumn(delete, schema);
        DeleteBinder binder = new DeleteBinder(timeColumn, values);
        RankSet times = ColumnCondition.analyzePredicate(binder.bindCondition(delete.condition()), timeColumn)
                .orElseThrow()
                .findRanks(binder::evaluateParameter, context.getTimeZone());
        return context.getTransaction().deleteTimes(delete.tableName(), times.getTimeRanges());
    }
}
