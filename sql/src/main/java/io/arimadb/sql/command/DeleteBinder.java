package io.arimadb.sql.command;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.Cast;
import io.arimadb.expression.bound.BoundExpression.ColumnReference;
import io.arimadb.expression.bound.BoundExpression.Parameter;
import io.arimadb.expression.bound.Value;
import io.arimadb.expression.type.Casts;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.statement.Condition;
import io.arimadb.sql.statement.Expression;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/**
 * Binds the condition of one execution of a DELETE, with a parameter for each constant. It does not pass through the translator,
 * since its IN lists may be longer than a query.
 */
final class DeleteBinder {
    private final ColumnReference timeColumn;
    private final ExpressionEvaluator.Values values;
    /** Each parameter is named by its index in this list. */
    private final List<Expression> constants = new ArrayList<>();

    DeleteBinder(ColumnReference timeColumn, ExpressionEvaluator.Values values) {
        this.timeColumn = timeColumn;
        this.values = values;
    }

    BoundExpression bindCondition(Condition condition) {
        return switch (condition) {
            case Condition.Or or -> new BoundExpression.Or(bindConditions(or.operands()));
            case Condition.And and -> new BoundExpression.And(bindConditions(and.operands()));
            case Condition.In in ->
                bindList(in.equalities().stream()
                        .map(Condition.Comparison::bound)
                        .toList());
            case Condition.Comparison comparison ->
                new BoundExpression.Comparison(timeColumn, comparison.operator(), bindConstant(comparison.bound()));
        };
    }

    Value evaluateParameter(Parameter parameter) {
        return new Value(parameter.type().pgType(), values.getValue(constants.get(Integer.parseInt(parameter.name()))));
    }

    private List<BoundExpression> bindConditions(List<Condition> conditions) {
        return conditions.stream().map(this::bindCondition).toList();
    }

    private Parameter bindConstant(Expression constant) {
        constants.add(constant);
        return new Parameter(Integer.toString(constants.size() - 1), SqlType.of(values.getType(constant)));
    }

    private BoundExpression bindList(List<Expression> members) {
        PgType keyType = timeColumn.type().pgType();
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
        return new BoundExpression.In(
                convertOperand(timeColumn, commonType),
                members.stream()
                        .map(member -> convertOperand(bindConstant(member), commonType))
                        .toList());
    }

    /** An operand without an implicit conversion stays as it is, and its comparison reports the error. */
    private static BoundExpression convertOperand(BoundExpression operand, PgType type) {
        return Casts.isImplicit(operand.type().pgType(), type)
                ? new Cast(operand, SqlType.of(type), /* isForComparison= */ true)
                : operand;
    }
}
