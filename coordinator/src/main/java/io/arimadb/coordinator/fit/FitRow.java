package io.arimadb.coordinator.fit;

import com.google.common.base.Strings;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.Order;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.search.FitResult;
import io.arimadb.model.selection.OrderSelector;
import io.arimadb.storage.ColumnType;
import java.time.Instant;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code arima_fits}. The parts that take decoding are computed only if a column needs them.
 *
 * @param requestSupplier the owner, source table, value column and options of the fit's search
 * @param ownerName null once the owner is dropped; likewise {@code sourceTableId}
 * @param orderSupplier null until the orders of an automatic search are chosen
 * @param onGapSupplier the gap policy of the estimation
 * @param phase what a running fit does or waits for; null once it has finished
 * @param error null unless the fit has failed; likewise {@code errorCode}
 * @param resultSupplier null unless the fit is complete; likewise {@code rankSupplier}, which counts from 1 among the search's complete fits
 */
public record FitRow(
        long fitId,
        long searchId,
        Supplier<SearchRequest> requestSupplier,
        @Nullable String ownerName,
        @Nullable Long sourceTableId,
        @Nullable Supplier<Order> orderSupplier,
        Supplier<OnGap> onGapSupplier,
        ColumnType timeColumnType,
        long snapshotVersion,
        FitStatus status,
        @Nullable String phase,
        @Nullable ErrorCode errorCode,
        @Nullable String error,
        @Nullable Supplier<FitResult> resultSupplier,
        @Nullable IntSupplier rankSupplier,
        Instant submittedAt,
        @Nullable Instant finishedAt) {

    public SearchRequest request() {
        return requestSupplier.get();
    }

    /** Requires an order, which every complete fit has. */
    public Order order() {
        return findOrder().orElseThrow();
    }

    public Optional<Order> findOrder() {
        return Optional.ofNullable(orderSupplier).map(Supplier::get);
    }

    /** Returns the name of this fit in messages. */
    public String formatOrder() {
        return findOrder().map(Order::toString).orElse(OrderSelector.KEYWORD);
    }

    public OnGap onGap() {
        return onGapSupplier.get();
    }

    public @Nullable FitResult result() {
        return resultSupplier == null ? null : resultSupplier.get();
    }

    public @Nullable Integer rank() {
        return rankSupplier == null ? null : rankSupplier.getAsInt();
    }

    /** Returns what the analyst should know about the rows of a complete fit. */
    public @Nullable String getWarning() {
        FitResult result = result();
        return result == null ? null : Strings.emptyToNull(result.rows().warning());
    }
}
