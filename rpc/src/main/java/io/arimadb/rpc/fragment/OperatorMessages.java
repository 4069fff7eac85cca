package io.arimadb.rpc.fragment;

import com.google.common.collect.Lists;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.plan.AggregateCall;
import io.arimadb.expression.plan.JoinKind;
import io.arimadb.expression.plan.Operator;
import io.arimadb.expression.plan.Operator.Aggregation;
import io.arimadb.expression.plan.Operator.Exchange;
import io.arimadb.expression.plan.Operator.Filter;
import io.arimadb.expression.plan.Operator.FirstRows;
import io.arimadb.expression.plan.Operator.Join;
import io.arimadb.expression.plan.Operator.Projection;
import io.arimadb.expression.plan.Operator.TopRows;
import io.arimadb.expression.plan.Operator.Window;
import io.arimadb.expression.plan.SortKey;
import io.arimadb.expression.plan.WindowCall;
import io.arimadb.rpc.proto.AggregateCallMessage;
import io.arimadb.rpc.proto.OperatorMessage;
import io.arimadb.rpc.proto.OperatorMessage.Kind;
import io.arimadb.rpc.proto.SortKeyMessage;
import io.arimadb.rpc.proto.WindowCallMessage;
import java.util.List;

/** Converts between the operators of a fragment and their messages. */
public final class OperatorMessages {
    private OperatorMessages() {}

    public static OperatorMessage toMessage(Operator operator) {
        OperatorMessage.Builder message = OperatorMessage.newBuilder();
        return (switch (operator) {
                    case Filter filter ->
                        message.setKind(Kind.FILTER).addExpressions(ExpressionMessages.toMessage(filter.condition()));
                    case Projection projection ->
                        message.setKind(Kind.PROJECTION)
                                .addAllExpressions(
                                        Lists.transform(projection.expressions(), ExpressionMessages::toMessage));
                    case Join join ->
                        message.setKind(Kind.JOIN)
                                .setBroadcastIndex(join.broadcastIndex())
                                .addAllExpressions(Lists.transform(join.keys(), ExpressionMessages::toMessage))
                                .setFirstColumnIndex(join.firstColumnIndex())
                                .setColumnCount(join.columnCount())
                                .setJoinKind(join.kind().name());
                    case Aggregation aggregation ->
                        message.setKind(Kind.AGGREGATION)
                                .addAllKeyIndexes(aggregation.keyIndexes())
                                .addAllAggregateCalls(Lists.transform(aggregation.calls(), OperatorMessages::toMessage))
                                .setIsFinal(aggregation.isFinal());
                    case FirstRows firstRows ->
                        message.setKind(Kind.FIRST_ROWS)
                                .addAllKeyIndexes(firstRows.keyIndexes())
                                .addAllOrder(Lists.transform(firstRows.order(), OperatorMessages::toMessage))
                                .setIsFinal(firstRows.isFinal());
                    case TopRows topRows ->
                        message.setKind(Kind.TOP_ROWS)
                                .addAllOrder(Lists.transform(topRows.order(), OperatorMessages::toMessage))
                                .setRowCount(topRows.rowCount());
                    case Window window ->
                        message.setKind(Kind.WINDOW)
                                .addAllKeyIndexes(window.keyIndexes())
                                .addAllOrder(Lists.transform(window.order(), OperatorMessages::toMessage))
                                .addAllWindowCalls(Lists.transform(window.calls(), OperatorMessages::toMessage));
                    case Exchange _ -> throw new IllegalArgumentException("an exchange is the output of a task");
                })
                .build();
    }

    public static Operator fromMessage(OperatorMessage message) {
        List<BoundExpression> expressions = message.getExpressionsList().stream()
                .map(ExpressionMessages::fromMessage)
                .toList();
        List<Integer> keyIndexes = List.copyOf(message.getKeyIndexesList());
        List<SortKey> order = message.getOrderList().stream()
                .map(key -> new SortKey(key.getColumnIndex(), key.getIsDescending(), key.getHasNullsFirst()))
                .toList();
        return switch (message.getKind()) {
            case FILTER -> new Filter(expressions.getFirst());
            case PROJECTION -> new Projection(expressions);
            case JOIN ->
                new Join(
                        JoinKind.valueOf(message.getJoinKind()),
                        message.getBroadcastIndex(),
                        expressions,
                        message.getFirstColumnIndex(),
                        message.getColumnCount());
            case AGGREGATION ->
                new Aggregation(
                        keyIndexes,
                        message.getAggregateCallsList().stream()
                                .map(OperatorMessages::fromMessage)
                                .toList(),
                        message.getIsFinal());
            case FIRST_ROWS -> new FirstRows(keyIndexes, order, message.getIsFinal());
            case TOP_ROWS -> new TopRows(order, message.getRowCount());
            case WINDOW ->
                new Window(
                        keyIndexes,
                        order,
                        message.getWindowCallsList().stream()
                                .map(OperatorMessages::fromMessage)
                                .toList());
            case UNRECOGNIZED -> throw new IllegalArgumentException("unknown operator kind " + message.getKindValue());
        };
    }

    private static SortKeyMessage toMessage(SortKey key) {
        return SortKeyMessage.newBuilder()
                .setColumnIndex(key.columnIndex())
                .setIsDescending(key.isDescending())
                .setHasNullsFirst(key.hasNullsFirst())
                .build();
    }

    private static AggregateCallMessage toMessage(AggregateCall call) {
        return AggregateCallMessage.newBuilder()
                .setKind(call.kind().name())
                .setColumnIndex(call.columnIndex())
                .setArgumentType(ExpressionMessages.toMessage(call.argumentType()))
                .build();
    }

    private static WindowCallMessage toMessage(WindowCall call) {
        return WindowCallMessage.newBuilder()
                .setKind(call.kind().name())
                .setArgument(toMessage(call.argument()))
                .setStartOffset(call.startOffset())
                .setEndOffset(call.endOffset())
                .setEndsAtLastPeer(call.endsAtLastPeer())
                .build();
    }

    private static AggregateCall fromMessage(AggregateCallMessage message) {
        return new AggregateCall(
                AggregateCall.Kind.valueOf(message.getKind()),
                message.getColumnIndex(),
                ExpressionMessages.fromMessage(message.getArgumentType()));
    }

    private static WindowCall fromMessage(WindowCallMessage message) {
        return new WindowCall(
                WindowCall.Kind.valueOf(message.getKind()),
                fromMessage(message.getArgument()),
                message.getStartOffset(),
                message.getEndOffset(),
                message.getEndsAtLastPeer());
    }
}
