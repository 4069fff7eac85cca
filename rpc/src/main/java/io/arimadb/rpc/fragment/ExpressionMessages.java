package io.arimadb.rpc.fragment;

import com.google.common.collect.Lists;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.And;
import io.arimadb.expression.bound.BoundExpression.Case;
import io.arimadb.expression.bound.BoundExpression.Cast;
import io.arimadb.expression.bound.BoundExpression.Comparison;
import io.arimadb.expression.bound.BoundExpression.Constant;
import io.arimadb.expression.bound.BoundExpression.FunctionCall;
import io.arimadb.expression.bound.BoundExpression.In;
import io.arimadb.expression.bound.BoundExpression.InputColumn;
import io.arimadb.expression.bound.BoundExpression.IsNull;
import io.arimadb.expression.bound.BoundExpression.Not;
import io.arimadb.expression.bound.BoundExpression.Or;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.type.ComparisonOperator;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.rpc.proto.ExpressionMessage;
import io.arimadb.rpc.proto.ExpressionMessage.Kind;
import io.arimadb.rpc.proto.SqlTypeMessage;
import java.time.ZoneOffset;
import java.util.List;

/** Converts between the expressions that workers evaluate and their messages. */
final class ExpressionMessages {
    private ExpressionMessages() {}

    static ExpressionMessage toMessage(BoundExpression expression) {
        ExpressionMessage.Builder message = ExpressionMessage.newBuilder()
                .setType(toMessage(expression.type()))
                .addAllOperands(Lists.transform(Expressions.getOperands(expression), ExpressionMessages::toMessage));
        return (switch (expression) {
                    case InputColumn column -> message.setKind(Kind.COLUMN).setColumnIndex(column.index());
                    case Constant(Object value, SqlType type) ->
                        (value == null
                                        ? message
                                        : message.setValue(type.pgType().formatText(value, ZoneOffset.UTC)))
                                .setKind(Kind.CONSTANT);
                    case Cast cast -> message.setKind(Kind.CAST).setIsForComparison(cast.isForComparison());
                    case FunctionCall call ->
                        message.setKind(Kind.CALL)
                                .setName(call.name())
                                .setTemplate(call.template())
                                .setParameterCount(call.parameterCount());
                    case Case _ -> message.setKind(Kind.CASE);
                    case Comparison comparison ->
                        message.setKind(Kind.COMPARISON)
                                .setName(comparison.operator().getSymbol());
                    case And _ -> message.setKind(Kind.AND);
                    case Or _ -> message.setKind(Kind.OR);
                    case Not _ -> message.setKind(Kind.NOT);
                    case IsNull test -> message.setKind(Kind.IS_NULL).setIsNegated(test.isNegated());
                    case In _ -> message.setKind(Kind.IN);
                    default -> throw new IllegalArgumentException("a worker cannot evaluate " + expression);
                })
                .build();
    }

    static BoundExpression fromMessage(ExpressionMessage message) {
        SqlType type = fromMessage(message.getType());
        List<BoundExpression> operands = message.getOperandsList().stream()
                .map(ExpressionMessages::fromMessage)
                .toList();
        return switch (message.getKind()) {
            case COLUMN -> new InputColumn(message.getColumnIndex(), type);
            case CONSTANT ->
                new Constant(
                        message.hasValue() ? type.pgType().parseText(message.getValue(), ZoneOffset.UTC) : null, type);
            case CAST -> new Cast(operands.getFirst(), type, message.getIsForComparison());
            case CALL ->
                new FunctionCall(message.getName(), operands, type, message.getTemplate(), message.getParameterCount());
            case CASE -> Expressions.createCase(operands);
            case COMPARISON ->
                new Comparison(
                        operands.getFirst(),
                        ComparisonOperator.findBySymbol(message.getName()).orElseThrow(),
                        operands.getLast());
            case AND -> new And(operands);
            case OR -> new Or(operands);
            case NOT -> new Not(operands.getFirst());
            case IS_NULL -> new IsNull(operands.getFirst(), message.getIsNegated());
            case IN -> new In(operands.getFirst(), operands.subList(1, operands.size()));
            case UNRECOGNIZED ->
                throw new IllegalArgumentException("unknown expression kind " + message.getKindValue());
        };
    }

    static SqlTypeMessage toMessage(SqlType type) {
        return SqlTypeMessage.newBuilder()
                .setOid(type.pgType().getOid())
                .setScale(type.scale())
                .build();
    }

    static SqlType fromMessage(SqlTypeMessage message) {
        return new SqlType(PgType.findByOid(message.getOid()).orElseThrow(), message.getScale());
    }
}
