package io.arimadb.model.search;

import static com.google.common.base.Preconditions.checkArgument;

import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.gaps.RowOptions;
import java.util.List;

/**
 * What a search computes from the rows of a series.
 *
 * @param rowOptions one for each order
 */
public record SearchSpec(List<Order> orders, List<RowOptions> rowOptions, FitOptions fitOptions) {
    public SearchSpec {
        checkArgument(
                orders.size() == rowOptions.size(), "%s orders have %s row options", orders.size(), rowOptions.size());
    }
}
