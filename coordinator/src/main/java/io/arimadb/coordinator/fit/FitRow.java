package io.arimadb.coordinator.fit;

import com.google.common.base.Strings;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Order;
import io.arimadb.model.readings.OnGap;
import io.arimadb.storage.ColumnType;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code arima_fits}.
 *
 * @param request the owner, source table, value column and options of the fit's search
 * @param ownerName null once the owner is dropped; likewise {@code sourceTableId}
 * @param onGap the gap policy of the estimation
 * @param phase what a running fit does or waits for; null once it has finished
 * @param error null unless the fit has failed; likewise {@code errorCode}
 * @param result null unless the fit is complete; likewise {@code rank}, which counts from 1 among the search's complete fits
 */
public record FitRow(
        long fitId,
        long searchId,
        SearchRequest request,
        @Nullable String ownerName,
        @Nullable Long sourceTableId,
        Order order,
        OnGap onGap,
        ColumnType timeColumnType,
        long snapshotVersion,
        FitStatus status,
        @Nullable String phase,
        @Nullable ErrorCode errorCode,
        @Nullable String error,
        @Nullable FitResult result,
        @Nullable Integer rank,
        Instant submittedAt,
        @Nullable Instant finishedAt) {

    /** Returns what the analyst should know about the rows of a complete fit. */
    public @Nullable String getWarning() {
        return result == null ? null : Strings.emptyToNull(result.rows().warning());
    }
}
