package io.arimadb.coordinator.table;

import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.List;

/**
 * Selects rows of a table.
 *
 * @param columnIndexes the columns of the result, in order; may be empty
 * @param keys not empty
 * @param filters a row must pass all of them
 * @param limit the maximum number of rows, or {@link #NO_LIMIT}
 */
public record ScanRequest(
        String tableName,
        List<Integer> columnIndexes,
        KeyRangeSet keys,
        List<ColumnFilter> filters,
        RowOrder order,
        long limit) {
    /** A scan fetches this many full first pages before it reaches their blocks. */
    public static final int MAX_PREFETCHED_BLOCK_COUNT = BlockQueue.MAX_PREFETCH_COUNT;

    public static final long NO_LIMIT = Long.MAX_VALUE;

    public ScanRequest(
            String tableName,
            List<Integer> columnIndexes,
            KeyRange range,
            List<ColumnFilter> filters,
            RowOrder order,
            long limit) {
        this(tableName, columnIndexes, KeyRangeSet.of(range), filters, order, limit);
    }

    public ScanRequest(String tableName, List<Integer> columnIndexes, KeyRange range, RowOrder order, long limit) {
        this(tableName, columnIndexes, range, List.of(), order, limit);
    }

    /** The order of the result by key, which within one series is the order by time. */
    public enum RowOrder {
        UNORDERED,
        /** As {@link #UNORDERED}, with the blocks in a fixed pseudorandom order, since neighboring ones are often on the same workers. */
        SHUFFLED,
        ASCENDING,
        DESCENDING
    }
}
