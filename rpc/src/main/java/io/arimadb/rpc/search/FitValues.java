package io.arimadb.rpc.search;

import com.google.common.base.Strings;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.search.FitResult;
import io.arimadb.model.selection.OrderSelector;
import java.time.Instant;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What the {@link FitColumn}s show of a fit. */
public interface FitValues {
    /** Returns empty until the orders of an automatic search are chosen, and if that has failed. */
    Optional<Order> findOrder();

    FitOptions getFitOptions();

    String formatStatus();

    /** Returns null unless the fit is complete. */
    @Nullable
    FitResult result();

    /** Counts from 1 among the search's complete fits. */
    @Nullable
    Integer rank();

    /** Returns null unless the fit has failed. */
    @Nullable
    String error();

    @Nullable
    Instant finishedAt();

    /** Returns the name of this fit in messages. */
    default String formatOrder() {
        return findOrder().map(Order::toString).orElse(OrderSelector.KEYWORD);
    }

    /** Returns what the analyst should know about the rows of a complete fit. */
    default @Nullable String getWarning() {
        FitResult result = result();
        return result == null ? null : Strings.emptyToNull(result.rows().warning());
    }
}
