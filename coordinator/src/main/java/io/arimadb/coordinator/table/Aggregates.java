package io.arimadb.coordinator.table;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of {@link ReadView#aggregateRows}, with {@code columns} in the order of the request. */
public record Aggregates(long rowCount, List<ColumnAggregates> columns) {
    /**
     * Aggregates of the non-null values of a column. For a floating-point column all three are Doubles; otherwise
     * {@code sum} is a BigInteger, and {@code min} and {@code max} are Longs. They are null for a text column and when
     * {@code valueCount} is 0.
     */
    public record ColumnAggregates(
            long valueCount,
            @Nullable Number sum,
            @Nullable Number min,
            @Nullable Number max) {}
}
