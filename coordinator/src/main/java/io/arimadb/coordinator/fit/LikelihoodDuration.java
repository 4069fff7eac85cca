package io.arimadb.coordinator.fit;

import io.arimadb.model.Order;
import io.arimadb.model.likelihood.ExpandedModel;
import io.arimadb.model.likelihood.solver.SolverCost;
import java.util.List;

/** Tells the user of a search that its missing readings will make it slow. See journal/likelihood-on-chunks.md. */
final class LikelihoodDuration {
    private static final double SECONDS_PER_MINUTE = 60;

    /** A fit's evaluations, besides one for each coefficient's standard error. */
    private static final int EVALUATION_COUNT = 10;

    private static final double FILTER_SECONDS_PER_ROW = 2e-9;
    private static final double FILTER_SECONDS_PER_COVARIANCE_ELEMENT = 0.3e-9;

    private LikelihoodDuration() {}

    /** Returns the text that follows the phase of each fit, which is empty unless {@code orders} take over a minute. */
    static String formatNotice(List<Order> orders, long rowCount, long filledRowCount, int coreCount) {
        double seconds = orders.stream()
                        .mapToDouble(order -> (EVALUATION_COUNT + order.getCoefficientCount())
                                * estimateEvaluationSeconds(order, rowCount, filledRowCount))
                        .sum()
                / coreCount;
        return filledRowCount == 0 || seconds <= SECONDS_PER_MINUTE
                ? ""
                : " (the missing readings make this search take about %d min; on_gap => 'draw' is faster, but biased)"
                        .formatted(Math.round(seconds / SECONDS_PER_MINUTE));
    }

    private static double estimateEvaluationSeconds(Order order, long rowCount, long filledRowCount) {
        double stateSize = ExpandedModel.getStateSize(order);
        return order.isSeasonal()
                ? SolverCost.estimateSeconds(order, rowCount, filledRowCount)
                : rowCount * (FILTER_SECONDS_PER_ROW + FILTER_SECONDS_PER_COVARIANCE_ELEMENT * stateSize * stateSize);
    }
}
