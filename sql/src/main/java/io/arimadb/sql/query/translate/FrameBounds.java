package io.arimadb.sql.query.translate;

import static java.util.stream.Collectors.joining;

import io.arimadb.sql.query.syntax.Node;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The bounds of one SELECT's RANGE frames in days or months. Such a bound can move backwards, in a repeated hour or at the
 * end of a month, whereas PostgreSQL's frame only advances. So each bound is replaced by its running extreme, which a
 * subquery computes, since a window cannot contain another.
 */
final class FrameBounds {
    private static final String COLUMN_PREFIX = "frame_bound_";

    private final Node select;
    private final int depth;
    private final List<String> extremes = new ArrayList<>();

    FrameBounds(Node select, int depth) {
        this.select = select;
        this.depth = depth;
    }

    /** Returns the SQL for the value of {@code extremeSql}, a window function with the partitions and order of {@code window}. */
    String addExtreme(String extremeSql, Node window) {
        int setCount = select.getIntegerLists("group_sets").size();
        boolean hasAggregateKey = Stream.concat(
                        window.getNodes("partitions").stream(), window.getNodes("orders").stream())
                .anyMatch(key -> key.containsMatch(BuiltInFunctions::isAggregate));
        // Otherwise the input rows have the same keys as their groups.
        if (setCount > 1 || select.hasValue("having") || hasAggregateKey) {
            throw Errors.createUnsupportedError(
                    "a RANGE frame in days or months beside HAVING, grouping sets or an aggregate as its key, unless these are moved to a subquery,");
        }
        if (!extremes.contains(extremeSql)) {
            extremes.add(extremeSql);
        }
        String column = getColumnName(extremes.indexOf(extremeSql));
        return setCount == 0 ? column : "max(" + column + ")";
    }

    /** Adds the extremes to {@code inputSql}, the FROM and WHERE clauses. Each relation passes through as a struct. */
    String extendInput(String inputSql, List<String> relationAliases) {
        return extremes.isEmpty()
                ? inputSql
                : Stream.concat(
                                relationAliases.stream(),
                                IntStream.range(0, extremes.size())
                                        .mapToObj(index -> extremes.get(index) + " AS " + getColumnName(index)))
                        .collect(joining(", ", " FROM (SELECT ", inputSql + ")"));
    }

    private String getColumnName(int index) {
        return COLUMN_PREFIX + depth + "_" + index;
    }
}
