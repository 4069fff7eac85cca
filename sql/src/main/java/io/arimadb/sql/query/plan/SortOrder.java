package io.arimadb.sql.query.plan;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.arimadb.expression.bound.BoundExpression;
import io.arimadb.expression.plan.SortKey;
import io.arimadb.sql.query.syntax.Node;
import io.arimadb.sql.query.translate.ColumnBindings;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;

/** The terms of an ORDER BY, and the value of each. */
record SortOrder(List<Node> terms, List<BoundExpression> values) {
    /** Returns empty unless workers can compare all values. The text of an exact numeric has another order. */
    static Optional<SortOrder> bindOrder(List<Node> terms, UnaryOperator<Node> keyResolver, ColumnBindings names) {
        return WorkerSelect.bindKeys(
                        Lists.transform(terms, term -> keyResolver.apply(term.getNode("expression"))), names)
                .filter(values ->
                        values.stream().noneMatch(value -> value.type().isDecimal()))
                .map(values -> new SortOrder(terms, values));
    }

    /** {@code columnIndexes} hold the values. Those among {@code constantIndexes} are equal in all compared rows, and are left out. */
    List<SortKey> toSortKeys(List<Integer> columnIndexes, List<Integer> constantIndexes) {
        return Streams.zip(terms.stream(), columnIndexes.stream(), (term, index) -> {
                    boolean isDescending = term.hasType("DESCENDING");
                    String nullOrder = term.getText("null_order");
                    return new SortKey(
                            index,
                            isDescending,
                            nullOrder.startsWith("NULLS") ? nullOrder.endsWith("FIRST") : isDescending);
                })
                .filter(key -> !constantIndexes.contains(key.columnIndex()))
                .toList();
    }
}
