package io.arimadb.model.search;

import static com.google.common.base.Preconditions.checkArgument;

import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.regression.RegressionSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a search computes from the rows of a series.
 *
 * @param rowOptions one for each order
 * @param hasAutomaticOrders whether the only order stands for those that {@link ShortSearch#chooseOrders} chooses
 */
public record SearchSpec(
        List<Order> orders,
        List<RowOptions> rowOptions,
        FitOptions fitOptions,
        @Nullable RegressionSpec regression,
        boolean hasAutomaticOrders) {
    public SearchSpec(
            List<Order> orders,
            List<RowOptions> rowOptions,
            FitOptions fitOptions,
            @Nullable RegressionSpec regression) {
        this(orders, rowOptions, fitOptions, regression, false);
    }

    public SearchSpec(List<Order> orders, List<RowOptions> rowOptions, FitOptions fitOptions) {
        this(orders, rowOptions, fitOptions, null);
    }

    public SearchSpec {
        checkArgument(
                orders.size() == rowOptions.size(), "%s orders have %s row options", orders.size(), rowOptions.size());
    }

    /** Returns the search of {@code value} with the row options of the first order. */
    SearchSpec withOrders(List<Order> value, FitOptions options) {
        RowOptions first = rowOptions.getFirst();
        return new SearchSpec(
                value,
                value.stream()
                        .map(order -> new RowOptions(
                                first.firstKey(),
                                first.lastKey(),
                                first.onDuplicate(),
                                first.onGap(),
                                GapFill.of(first.onGap(), order),
                                first.grid()))
                        .toList(),
                options,
                regression);
    }
}
