package io.arimadb.expression.plan;

import io.arimadb.expression.bound.BoundExpression;
import java.util.List;

/** One step of a {@link Pipeline}. Its expressions and indexes refer to the columns that the preceding step returns. */
public sealed interface Operator {
    default List<BoundExpression> listExpressions() {
        return switch (this) {
            case Filter filter -> List.of(filter.condition());
            case Projection projection -> projection.expressions();
            case Join join -> join.keys();
            default -> List.of();
        };
    }

    /** Keeps the rows for which {@code condition} is true. */
    record Filter(BoundExpression condition) implements Operator {}

    /** Returns one column for each expression. */
    record Projection(List<BoundExpression> expressions) implements Operator {}

    /**
     * Joins with the broadcast at {@code broadcastIndex} on equal keys.
     *
     * @param firstColumnIndex the number of input columns, which the broadcast's {@code columnCount} follow
     */
    record Join(JoinKind kind, int broadcastIndex, List<BoundExpression> keys, int firstColumnIndex, int columnCount)
            implements Operator {}

    /**
     * Returns the keys of each group, and then the states of {@code calls}, or their results if {@code isFinal}. A final
     * aggregation reads the output of a partial one, which may return a group several times.
     */
    record Aggregation(List<Integer> keyIndexes, List<AggregateCall> calls, boolean isFinal) implements Operator {}

    /** Keeps the first row of each group in {@code order}. Unless {@code isFinal}, it may keep others too. */
    record FirstRows(List<Integer> keyIndexes, List<SortKey> order, boolean isFinal) implements Operator {}

    /** Keeps each task's first {@code rowCount} rows in {@code order}. */
    record TopRows(List<SortKey> order, int rowCount) implements Operator {}

    /** Appends a column for each of {@code calls}. It follows an {@link Exchange} on its keys. */
    record Window(List<Integer> keyIndexes, List<SortKey> order, List<WindowCall> calls) implements Operator {}

    /** Ends a fragment. Rows with equal keys reach the same task of the next one. */
    record Exchange(List<Integer> keyIndexes) implements Operator {}
}
