package io.arimadb.model.search;

import static com.google.common.base.Preconditions.checkArgument;

import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.gaps.RowOptions;
import io.arimadb.model.regression.RegressionSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a search computes from the rows of a series.
 *
 * @param rowOptions one for each order
 */
public record SearchSpec(
        List<Order> orders,
        List<RowOptions> rowOptions,
        FitOptions fitOptions,
        @Nullable RegressionSpec regression) {
    public SearchSpec(List<Order> orders, List<RowOptions> rowOptions, FitOptions fitOptions) {
        this(orders, rowOptions, fitOptions, null);
    }

    public SearchSpec {
        checkArgument(
                orders.size() == rowOptions.size(), "%s orders have %s row options", orders.size(), rowOptions.size());
    }
}
