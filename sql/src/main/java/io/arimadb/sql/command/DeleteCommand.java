package io.arimadb.sql.command;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.ColumnTypes;
import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.expression.type.KeySet;
import io.arimadb.expression.type.PgType;
import io.arimadb.sql.query.QueryContext;
import io.arimadb.sql.query.QueryEngine;
import io.arimadb.sql.statement.Condition;
import io.arimadb.sql.statement.Expression;
import io.arimadb.sql.statement.Statement;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** Plans and runs DELETE by reducing its condition to ranges of keys. */
public record DeleteCommand(QueryEngine engine, QueryContext context) {
    public Plan planDelete(Statement.Delete delete, List<PgType> declaredTypes) {
        PgType keyType = resolveKeyType(delete);
        List<ExpressionEvaluator.Operand> bounds = delete.condition()
                .streamComparisons()
                .map(comparison -> new ExpressionEvaluator.Operand(comparison.bound(), keyType))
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

    private PgType resolveKeyType(Statement.Delete delete) {
        TableSchema schema = context.getTransaction().getWritableSchema(delete.tableName(), Privilege.DELETE);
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
            case Condition.In(List<Condition.Comparison> equalities) ->
                findMembers(Lists.transform(equalities, Condition.Comparison::bound), keyType, values);
            case Condition.Comparison(String _, ComparisonOperator operator, Expression bound) ->
                KeySet.findMatches(
                        keyType, operator, values.getValue(bound), values.getType(bound), context.getTimeZone());
        };
    }

    private KeySet findMembers(List<Expression> members, PgType keyType, ExpressionEvaluator.Values values) {
        Set<PgType> types = EnumSet.of(keyType);
        members.forEach(member -> types.add(values.getType(member)));
        PgType commonType = Casts.findCommonType(types).orElse(keyType);
        // SELECT would compare the key as a real, or read an untyped parameter as another type than the key's.
        if (commonType == PgType.FLOAT4
                || (commonType != keyType
                        && Casts.isImplicit(keyType, PgType.TIMESTAMPTZ)
                        && members.stream().anyMatch(values::isUntypedParameter))) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "DELETE with this IN list of type %s is not supported; cast its values to %s"
                            .formatted(commonType.getSqlName(), keyType.getSqlName()));
        }
        List<KeySet> matches = new ArrayList<>();
        for (Expression member : members) {
            Object value = values.getValue(member);
            PgType type = values.getType(member);
            boolean isConverted = Casts.isImplicit(type, commonType);
            matches.add(KeySet.findMatches(
                    keyType,
                    ComparisonOperator.EQUAL,
                    value != null && isConverted
                            ? Casts.castValue(value, type, commonType, context.getTimeZone())
                            : value,
                    isConverted ? commonType : type,
                    context.getTimeZone()));
        }
        return KeySet.unionAll(matches);
    }
}
