package io.arimadb.expression.plan;

import static java.util.Objects.requireNonNull;

import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.bound.BoundExpression.In;
import io.arimadb.expression.bound.BoundExpression.InputColumn;
import io.arimadb.expression.bound.Expressions;
import io.arimadb.expression.plan.Operator.Aggregation;
import io.arimadb.expression.plan.Operator.Exchange;
import io.arimadb.expression.plan.Operator.Filter;
import io.arimadb.expression.plan.Operator.FirstRows;
import io.arimadb.expression.plan.Operator.Join;
import io.arimadb.expression.plan.Operator.Projection;
import io.arimadb.expression.plan.Operator.TopRows;
import io.arimadb.expression.plan.Operator.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * The operators that workers apply in turn to the rows of a table. Its exchanges divide it into fragments. A column that no
 * operator reads is absent, and keeps its index.
 *
 * @param scannedColumns the table's columns that are read
 * @param broadcastColumns for each broadcast, the columns that are read
 */
public record Pipeline(List<Operator> operators, BitSet scannedColumns, Map<Integer, BitSet> broadcastColumns) {
    /** Bounds {@link #countVectors}, and so the heap of a batch. */
    public static final int MAX_VECTOR_COUNT = 1024;

    /** A window function computes several vectors for a batch, of which one may hold a text for each row. */
    private static final int MAX_WINDOW_CALL_COUNT = 16;

    /** Returns the pipeline that computes {@code results} from the output of {@code operators}, and nothing else. */
    public static Pipeline create(List<Operator> operators, List<BoundExpression> results) {
        List<Operator> pruned = new ArrayList<>();
        Map<Integer, BitSet> broadcastColumns = new HashMap<>();
        BitSet used = findInputColumns(results);
        pruned.add(new Projection(results));
        for (Operator operator : operators.reversed()) {
            Operator kept = operator;
            switch (operator) {
                case Filter filter -> used.or(Expressions.findInputColumns(filter.condition()));
                case Projection projection -> {
                    List<BoundExpression> expressions = new ArrayList<>(projection.expressions());
                    for (int index = 0; index < expressions.size(); index++) {
                        expressions.set(index, used.get(index) ? expressions.get(index) : Expressions.UNUSED);
                    }
                    kept = new Projection(expressions);
                    used = findInputColumns(expressions);
                }
                case Join join -> {
                    int endIndex = join.firstColumnIndex() + join.columnCount();
                    broadcastColumns.put(
                            join.broadcastIndex(),
                            join.kind() == JoinKind.MEMBERSHIP
                                    ? new BitSet()
                                    : used.get(join.firstColumnIndex(), endIndex));
                    used = used.get(0, join.firstColumnIndex());
                    used.or(findInputColumns(join.keys()));
                }
                case Aggregation aggregation -> {
                    used = new BitSet();
                    aggregation.keyIndexes().forEach(used::set);
                    aggregation.calls().stream().map(AggregateCall::columnIndex).forEach(used::set);
                }
                case FirstRows firstRows -> addKeys(firstRows.keyIndexes(), firstRows.order(), used);
                case TopRows topRows -> addKeys(List.of(), topRows.order(), used);
                case Window window -> {
                    addKeys(window.keyIndexes(), window.order(), used);
                    window.calls().stream()
                            .map(call -> call.argument().columnIndex())
                            .forEach(used::set);
                }
                case Exchange _ -> {}
            }
            pruned.add(kept);
        }
        return new Pipeline(List.copyOf(pruned.reversed()), used, broadcastColumns);
    }

    /** Returns this pipeline with {@code mapper} applied to each expression. */
    public Pipeline mapExpressions(UnaryOperator<BoundExpression> mapper) {
        return new Pipeline(
                operators.stream()
                        .map(operator -> switch (operator) {
                            case Filter filter -> new Filter(mapper.apply(filter.condition()));
                            case Projection projection ->
                                new Projection(projection.expressions().stream()
                                        .map(mapper)
                                        .toList());
                            case Join join ->
                                new Join(
                                        join.kind(),
                                        join.broadcastIndex(),
                                        join.keys().stream().map(mapper).toList(),
                                        join.firstColumnIndex(),
                                        join.columnCount());
                            default -> operator;
                        })
                        .toList(),
                scannedColumns,
                broadcastColumns);
    }

    /** Returns the number of vectors that the operators compute for a batch, apart from copies of their input columns. */
    public int countVectors() {
        return operators.stream()
                .mapToInt(operator -> switch (operator) {
                    case Filter filter -> countVectors(List.of(filter.condition()));
                    case Projection projection -> countVectors(projection.expressions());
                    case Join join ->
                        countVectors(join.keys())
                                + requireNonNull(broadcastColumns.get(join.broadcastIndex()))
                                        .cardinality();
                    case Aggregation aggregation -> 2 * aggregation.calls().size();
                    case Window window ->
                        MAX_VECTOR_COUNT
                                / MAX_WINDOW_CALL_COUNT
                                * window.calls().size();
                    default -> 0;
                })
                .sum();
    }

    /** The candidates of IN are held in one table. */
    public static int countVectors(List<BoundExpression> expressions) {
        return expressions.stream()
                .filter(expression -> !(expression instanceof InputColumn) && !expression.equals(Expressions.UNUSED))
                .mapToInt(expression -> 1
                        + countVectors(
                                expression instanceof In in
                                        ? List.of(in.operand())
                                        : Expressions.getOperands(expression)))
                .sum();
    }

    /** Returns the operators of each fragment. All but the last end with their exchange. */
    public List<List<Operator>> splitFragments() {
        List<List<Operator>> fragments = new ArrayList<>();
        int startIndex = 0;
        for (int index = 0; index < operators.size(); index++) {
            if (operators.get(index) instanceof Exchange || index == operators.size() - 1) {
                fragments.add(operators.subList(startIndex, index + 1));
                startIndex = index + 1;
            }
        }
        return fragments;
    }

    private static void addKeys(List<Integer> keyIndexes, List<SortKey> order, BitSet used) {
        keyIndexes.forEach(used::set);
        order.forEach(key -> used.set(key.columnIndex()));
    }

    private static BitSet findInputColumns(List<BoundExpression> expressions) {
        BitSet indexes = new BitSet();
        expressions.forEach(expression -> indexes.or(Expressions.findInputColumns(expression)));
        return indexes;
    }
}
