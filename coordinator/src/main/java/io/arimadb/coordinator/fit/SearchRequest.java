package io.arimadb.coordinator.fit;

import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.layout.SeriesDescriptor;
import io.arimadb.model.FitOptions;
import org.jspecify.annotations.Nullable;

/**
 * An order search as the client submits it.
 *
 * @param orders an order list, such as {@code (0..3,1,0..2); (2,0,1)}
 * @param requestId makes the submission idempotent for its owner
 */
public record SearchRequest(
        UserIdentity owner,
        SeriesDescriptor series,
        String orders,
        @Nullable String requestId,

        FitOptions fitOptions) {

    public static final int MAX_REQUEST_ID_LENGTH = 256;

    /** Creates a request with default options. */
    public static SearchRequest of(UserIdentity owner, String tableName, String valueColumn, String orders) {
        return new SearchRequest(owner, SeriesDescriptor.of(tableName, valueColumn), orders, null, FitOptions.DEFAULT);
    }
}
