package io.arimadb.model.estimator;

import io.arimadb.common.Blocking;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.iteration.ChunkedObjective;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.ReferenceSeries;
import io.arimadb.model.start.Start;
import io.arimadb.model.start.StartingRule;
import io.arimadb.model.start.SummaryLevels;
import io.arimadb.model.summary.SeriesChecks;
import java.util.List;
import java.util.Map;

/** The plain orders that most searches draw from. See journal/preloading.md. */
public final class CommonOrders {
    private static final List<Order> ORDERS = OrderList.parse("(0..5,0..2,0..3)");

    private CommonOrders() {}

    /**
     * Has {@code series} cache the summaries and moments that these orders read before their first pass. Which ones they are depends
     * on the roots, so this chooses each order's start, and discards it. Throws if the series does not determine an order.
     */
    public static void prepareStatistics(ChunkedSeries series, FitOptions options) {
        StartingRule rule = new StartingRule(options);
        // With other chunks than the reference ones, a fit reads only the first level of their summary.
        boolean isOwnReference = !(ReferenceSeries.of(series) instanceof ReferenceSeries);
        for (Order order : ORDERS) {
            Blocking.checkInterrupted();
            SummaryLevels levels = new SummaryLevels(series, options.getSpec(order), options.version());
            SeriesChecks.checkVariationForFit(levels.getSummary(), options.getSpec(order));
            if (isOwnReference) {
                Start start =
                        rule.chooseStarts(series, order, Map.of()).candidates().getFirst();
                if (options.isSumOfSquares(series.getFilledRowCount())) {
                    new ChunkedObjective(series, order, options, (_, _) -> {})
                            .prepareStatistics(levels.getTransform().toCoefficients(start.point()));
                }
            }
        }
    }
}
