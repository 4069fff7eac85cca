package io.arimadb.coordinator.fit;

import com.google.common.base.Ascii;
import io.arimadb.common.ErrorCode;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.readings.OnGap;
import io.arimadb.model.search.FitResult;
import io.arimadb.rpc.search.FitValues;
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
        @Nullable Instant finishedAt)
        implements FitValues {

    public SearchRequest request() {
        return requestSupplier.get();
    }

    /** Requires an order, which every complete fit has. */
    public Order order() {
        return findOrder().orElseThrow();
    }

    @Override
    public Optional<Order> findOrder() {
        return Optional.ofNullable(orderSupplier).map(Supplier::get);
    }

    @Override
    public FitOptions getFitOptions() {
        return request().fitOptions();
    }

    @Override
    public String formatStatus() {
        return Ascii.toLowerCase(status.name());
    }

    public OnGap onGap() {
        return onGapSupplier.get();
    }

    @Override
    public @Nullable FitResult result() {
        return resultSupplier == null ? null : resultSupplier.get();
    }

    @Override
    public @Nullable Integer rank() {
        return rankSupplier == null ? null : rankSupplier.getAsInt();
    }
}
