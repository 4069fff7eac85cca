package io.arimadb.model.estimator;

import io.arimadb.common.Blocking;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.OrderList;
import io.arimadb.model.iteration.ChunkedObjective;
import io.arimadb.model.kernel.DerivativeOrder;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.ReferenceSeries;
import io.arimadb.model.start.Start;
import io.arimadb.model.start.StartingRule;
import io.arimadb.model.start.SummaryLevels;
import io.arimadb.model.summary.SeriesChecks;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The plain orders that most searches draw from. See journal/preloading.md. */
public final class CommonOrders {
    private static final List<Order> ORDERS = OrderList.parse("(0..5,0..2,0..3)");

    private CommonOrders() {}

    /** The first evaluation of a fit that starts at a minimum of the summary. */
    public record FirstEvaluation(
            Order order, double[] coefficients, DerivativeOrder derivativeOrder, FitOptions options) {
        /** Runs its passes on {@code series}, and discards the sums. */
        public void runPasses(ChunkedSeries series) {
            var _ = new ChunkedObjective(series, order, options, (_, _) -> {}).evaluate(coefficients, derivativeOrder);
        }
    }

    /**
     * Has {@code series} cache the summaries and moments that these orders read before their first pass. Which ones they are depends
     * on the roots, so this chooses each order's start. Throws if the series does not determine an order.
     *
     * @return the first evaluations of the orders that usually need no other
     */
    public static List<FirstEvaluation> prepareStatistics(ChunkedSeries series, FitOptions options) {
        StartingRule rule = new StartingRule(options);
        // With other chunks than the reference ones, a fit reads only the first level of their summary.
        boolean isOwnReference = !(ReferenceSeries.of(series) instanceof ReferenceSeries);
        List<FirstEvaluation> evaluations = new ArrayList<>();
        for (Order order : ORDERS) {
            Blocking.checkInterrupted();
            SummaryLevels levels = new SummaryLevels(series, options.getSpec(order));
            SeriesChecks.checkVariationForFit(levels.getSummary(), options.getSpec(order));
            if (!isOwnReference) {
                continue;
            }
            Start start =
                    rule.chooseStarts(series, order, Map.of()).candidates().getFirst();
            if (options.isSumOfSquares(series.getFilledRowCount())) {
                double[] coefficients = levels.getTransform().toCoefficients(start.point());
                new ChunkedObjective(series, order, options, (_, _) -> {}).prepareStatistics(coefficients);
                if (start.isMinimum()) {
                    DerivativeOrder derivativeOrder =
                            levels.getHessianSource(start).findExpansion(coefficients) == null
                                    ? DerivativeOrder.HESSIAN
                                    : DerivativeOrder.GRADIENT;
                    evaluations.add(new FirstEvaluation(order, coefficients, derivativeOrder, options));
                }
            }
        }
        return evaluations;
    }
}
