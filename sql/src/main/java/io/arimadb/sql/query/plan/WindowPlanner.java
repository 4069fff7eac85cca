package io.arimadb.sql.query.plan;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.plan.AggregateCall;
import io.arimadb.expression.plan.Operator.Exchange;
import io.arimadb.expression.plan.Operator.Window;
import io.arimadb.expression.plan.WindowCall;
import io.arimadb.expression.type.PgType;
import io.arimadb.expression.type.SqlType;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.translate.ColumnBindings;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;

/** Moves window functions with a PARTITION BY to the workers, with one exchange for each distinct window. */
final class WindowPlanner {
    /** Each row of a frame with two offsets is added once for each frame. */
    private static final int MAX_FRAME_ROW_COUNT = 1024;

    private static final BoundExpression NO_ARGUMENT = new BoundExpression.Constant(null, SqlType.of(PgType.BOOL));

    private WindowPlanner() {}

    /** A call whose column index is not known yet. */
    private record BoundCall(
            Node node,
            List<BoundExpression> keys,
            SortOrder order,
            WindowCall call,
            BoundExpression argument,
            SqlType type) {
        List<Object> getWindow() {
            return List.of(
                    keys,
                    order.values(),
                    order.toSortKeys(Collections.nCopies(order.values().size(), 0), List.of()));
        }
    }

    private record Frame(int startOffset, int endOffset, boolean endsAtLastPeer) {}

    /** Replaces all of {@code nodes} by references to new columns, and returns the names with those. Otherwise it changes nothing. */
    static Optional<ColumnBindings> moveWindows(List<Node> nodes, ColumnBindings names, WorkerRelation relation) {
        List<BoundCall> calls =
                nodes.stream().flatMap(node -> bindCall(node, names).stream()).toList();
        if (calls.size() < nodes.size()) {
            return Optional.empty();
        }
        ColumnBindings extended = names;
        for (List<BoundCall> window : calls.stream()
                .collect(Collectors.groupingBy(BoundCall::getWindow, LinkedHashMap::new, Collectors.toList()))
                .values()) {
            addWindow(window, relation);
            int columnIndex = relation.getColumnCount() - window.size();
            for (BoundCall call : window) {
                extended = extended.withGeneratedColumn(
                        call.node(), WorkerRelation.readColumn(columnIndex++, call.type()));
            }
        }
        return Optional.of(extended);
    }

    private static void addWindow(List<BoundCall> calls, WorkerRelation relation) {
        BoundCall first = calls.getFirst();
        List<Integer> indexes = relation.addColumns(ImmutableList.copyOf(
                Iterables.concat(first.keys(), first.order().values(), Lists.transform(calls, BoundCall::argument))));
        List<Integer> keyIndexes = indexes.subList(0, first.keys().size());
        int argumentStart = indexes.size() - calls.size();
        relation.addOperator(new Exchange(keyIndexes));
        relation.addOperator(new Window(
                keyIndexes,
                first.order().toSortKeys(indexes.subList(keyIndexes.size(), argumentStart), keyIndexes),
                Streams.zip(
                                calls.stream(),
                                indexes.stream().skip(argumentStart),
                                (bound, index) -> bound.call().withColumnIndex(index))
                        .toList()));
    }

    private static Optional<BoundCall> bindCall(Node node, ColumnBindings names) {
        Optional<List<BoundExpression>> keys = WorkerSelect.bindKeys(node.getNodes("partitions"), names);
        Optional<SortOrder> order = SortOrder.bindOrder(node.getNodes("orders"), UnaryOperator.identity(), names);
        Optional<Frame> frame = findFrame(node);
        if (keys.isEmpty() || keys.get().isEmpty() || order.isEmpty() || frame.isEmpty()) {
            return Optional.empty();
        }
        WindowCall.Kind kind = switch (node.getFunctionName()) {
            case "row_number" -> WindowCall.Kind.ROW_NUMBER;
            case "rank" -> WindowCall.Kind.RANK;
            case "dense_rank" -> WindowCall.Kind.DENSE_RANK;
            case "lag", "lead", "first_value" -> WindowCall.Kind.FIRST_VALUE;
            case "last_value" -> WindowCall.Kind.LAST_VALUE;
            default -> WindowCall.Kind.AGGREGATE;
        };
        return bindArgument(node, kind, frame.get(), names)
                .map(aggregate -> new BoundCall(
                        node,
                        keys.get(),
                        order.get(),
                        new WindowCall(
                                kind,
                                aggregate.toCall(0),
                                frame.get().startOffset(),
                                frame.get().endOffset(),
                                frame.get().endsAtLastPeer()),
                        aggregate.argument(),
                        aggregate.type()));
    }

    private static Optional<AggregationPlanner.BoundAggregate> bindArgument(
            Node node, WindowCall.Kind kind, Frame frame, ColumnBindings names) {
        if (kind == WindowCall.Kind.AGGREGATE) {
            boolean isAffordable = frame.startOffset() == -WindowCall.UNBOUNDED
                    || (!frame.endsAtLastPeer() && frame.endOffset() - frame.startOffset() < MAX_FRAME_ROW_COUNT);
            return AggregationPlanner.bindAggregate(node, "filter_expr", names).filter(_ -> isAffordable);
        }
        return names.resolveCall(node)
                .filter(resolved -> resolved.arguments().size() <= 2 && !node.hasValue("filter_expr"))
                .map(resolved -> new AggregationPlanner.BoundAggregate(
                        AggregateCall.Kind.COUNT,
                        resolved.arguments().isEmpty()
                                ? NO_ARGUMENT
                                : resolved.arguments().getFirst(),
                        /* isDistinct= */ false,
                        resolved.type()))
                .filter(bound -> WorkerRelation.toVectorForm(bound.argument()).isPresent());
    }

    private static Optional<Frame> findFrame(Node node) {
        String name = node.getFunctionName();
        if (name.equals("lag") || name.equals("lead")) {
            return (node.getArguments().size() < 2
                            ? Optional.of(1)
                            : findRowCount(node.getArguments().get(1)))
                    .map(count -> name.equals("lag") ? -count : count)
                    .map(offset -> new Frame(offset, offset, /* endsAtLastPeer= */ false));
        }
        if (!node.getText("exclude_clause").equals("NO_OTHER")) {
            return Optional.empty();
        }
        boolean endsAtLastPeer = node.getText("end").equals("CURRENT_ROW_RANGE");
        return findOffset(node, "start")
                .flatMap(start -> (endsAtLastPeer ? Optional.of(0) : findOffset(node, "end"))
                        .map(end -> new Frame(start, end, endsAtLastPeer)));
    }

    private static Optional<Integer> findOffset(Node node, String side) {
        return switch (node.getText(side)) {
            case "UNBOUNDED_PRECEDING" -> Optional.of(-WindowCall.UNBOUNDED);
            case "UNBOUNDED_FOLLOWING" -> Optional.of(WindowCall.UNBOUNDED);
            case "CURRENT_ROW_ROWS" -> Optional.of(0);
            case "EXPR_PRECEDING_ROWS" ->
                findRowCount(node.getNode(side + "_expr")).map(count -> -count);
            case "EXPR_FOLLOWING_ROWS" -> findRowCount(node.getNode(side + "_expr"));
            default -> Optional.empty();
        };
    }

    private static Optional<Integer> findRowCount(Node expression) {
        return expression
                .findLiteral("INTEGER")
                .map(Ints::tryParse)
                .filter(count -> count >= 0 && count < WindowCall.UNBOUNDED);
    }
}
