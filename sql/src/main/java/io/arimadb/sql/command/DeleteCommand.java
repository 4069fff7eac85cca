package io.arimadb.sql.command;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.statement.Condition;
import io.arimadb.sql.statement.Expression;
import io.arimadb.sql.statement.Statement;
import io.arimadb.sql.type.ColumnTypes;
import io.arimadb.sql.type.ComparisonOperator;
import io.arimadb.sql.type.KeySet;
import io.arimadb.sql.type.PgType;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TableSchema;
import java.util.List;

/** Plans and runs DELETE by reducing its condition to ranges of keys. */
public record DeleteCommand(QueryEngine engine, QueryContext context) {
    public Plan planDelete(Statement.Delete delete, List<PgType> declaredTypes) {
        PgType keyType = resolveKeyType(delete);
        ExpressionEvaluator evaluator = new ExpressionEvaluator(context, declaredTypes);
        delete.condition()
                .streamComparisons()
                .forEach(comparison -> evaluator.inferParameterType(comparison.bound(), keyType));
        return evaluator.createPlan(delete, engine, values -> "DELETE " + deleteRows(delete, values));
    }

    private PgType resolveKeyType(Statement.Delete delete) {
        TableSchema schema = context.getTransaction().getWritableSchema(delete.tableName());
        delete.condition().streamComparisons().forEach(comparison -> {
            if (schema.getColumnIndex(comparison.columnName()) != schema.timeColumnIndex()) {
                throw new ArimadbException(
                        ErrorCode.FEATURE_NOT_SUPPORTED,
                        "DELETE with a condition on column \"%s\" is not supported; use the time column \"%s\""
                                .formatted(
                                        comparison.columnName(),
                                        schema.getTimeColumn().name()));
            }
        });
        return ColumnTypes.toPgType(schema.getTimeColumn().type());
    }

    private long deleteRows(Statement.Delete delete, ExpressionEvaluator.Values values) {
        KeySet keys = findKeys(delete.condition(), resolveKeyType(delete), values);
        return context.getTransaction().deleteRanges(delete.tableName(), new KeyRangeSet(keys.getRanges()));
    }

    private KeySet findKeys(Condition condition, PgType keyType, ExpressionEvaluator.Values values) {
        return switch (condition) {
            case Condition.Or(List<Condition> operands) ->
                KeySet.unionAll(Lists.transform(operands, operand -> findKeys(operand, keyType, values)));
            case Condition.And(List<Condition> operands) ->
                KeySet.intersectAll(Lists.transform(operands, operand -> findKeys(operand, keyType, values)));
            case Condition.Comparison(String _, ComparisonOperator operator, Expression bound) ->
                KeySet.findMatches(
                        keyType, operator, values.getValue(bound), values.getType(bound), context.getTimeZone());
        };
    }
}
