package io.arimadb.coordinator.fit;

import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.readings.OnDuplicate;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.readings.RowOptions;
import io.arimadb.storage.KeyRange;
import org.jspecify.annotations.Nullable;

/**
 * An order search as the client submits it.
 *
 * @param orders an order list, such as {@code (0..3,1,0..2); (2,0,1)}
 * @param requestId makes the submission idempotent for its owner
 * @param keyRange the times to fit; {@link KeyRange#ALL} by default
 * @param onGap null for each order's default
 */
public record SearchRequest(
        String owner,
        String tableName,
        String valueColumn,
        String orders,
        @Nullable String requestId,
        long chunkRows,
        KeyRange keyRange,
        OnDuplicate onDuplicate,
        @Nullable OnGap onGap,
        FitOptions fitOptions) {
    public static final int DEFAULT_CHUNK_ROWS = 1 << 20;
    public static final int MAX_CHUNK_ROWS = Integer.MAX_VALUE;
    public static final int MAX_REQUEST_ID_LENGTH = 256;

    /** Creates a request with default options. */
    public static SearchRequest of(String owner, String tableName, String valueColumn, String orders) {
        return new SearchRequest(
                owner,
                tableName,
                valueColumn,
                orders,
                null,
                DEFAULT_CHUNK_ROWS,
                KeyRange.ALL,
                OnDuplicate.ERROR,
                null,
                FitOptions.DEFAULT);
    }

    public RowOptions getRowOptions(Order order) {
        return new RowOptions(
                keyRange.firstKey(),
                keyRange.lastKey(),
                onDuplicate,
                onGap != null ? onGap : RowOptions.getDefaultOnGap(order.isSeasonal()));
    }
}
