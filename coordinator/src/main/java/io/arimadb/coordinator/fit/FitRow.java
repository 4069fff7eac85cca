package io.arimadb.coordinator.fit;

import io.arimadb.common.ErrorCode;
import io.arimadb.model.Order;
import io.arimadb.storage.ColumnType;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code arima_fits}.
 *
 * @param request the owner, source table, value column and options of the fit's search
 * @param phase what a running fit does or waits for; null once it has finished
 * @param error null unless the fit has failed; likewise {@code errorCode}
 * @param result null unless the fit is complete; likewise {@code rank}, which counts from 1 among the search's complete fits
 */
public record FitRow(
        long fitId,
        long searchId,
        SearchRequest request,
        Order order,
        ColumnType timeColumnType,
        long snapshotVersion,
        FitStatus status,
        @Nullable String phase,
        @Nullable ErrorCode errorCode,
        @Nullable String error,
        @Nullable FitResult result,
        @Nullable Integer rank,
        Instant submittedAt,
        @Nullable Instant finishedAt) {}
