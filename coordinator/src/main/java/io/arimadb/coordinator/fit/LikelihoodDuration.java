package io.arimadb.coordinator.fit;

import io.arimadb.model.Order;
import io.arimadb.model.likelihood.solver.SolverCost;
import java.util.List;

/** Tells the user of a search that its missing readings will make it slow. See journal/likelihood-on-chunks.md. */
final class LikelihoodDuration {
    private static final double SECONDS_PER_MINUTE = 60;

    /** A seasonal fit's evaluations, besides one for each coefficient's standard error. */
    private static final int EVALUATION_COUNT = 10;

    /** A plain order's fit on load with 1% missing. Dense gaps and slow roots take several times as long. */
    private static final double PLAIN_FIT_SECONDS_PER_ROW = 12e-9;

    private LikelihoodDuration() {}

    /** Returns the text that follows the phase of each fit, which is empty unless {@code orders} take over a minute. */
    static String formatNotice(List<Order> orders, long rowCount, long filledRowCount, int coreCount) {
        double seconds = orders.stream()
                        .mapToDouble(order -> order.isSeasonal()
                                ? (EVALUATION_COUNT + order.getCoefficientCount())
                                        * SolverCost.estimateSeconds(order, rowCount, filledRowCount)
                                : rowCount * PLAIN_FIT_SECONDS_PER_ROW)
                        .sum()
                / coreCount;
        return filledRowCount == 0 || seconds <= SECONDS_PER_MINUTE
                ? ""
                : " (the missing readings make this search take about %d min; on_gap => 'draw' is faster, but can move a coefficient by up to 90 standard errors)"
                        .formatted(Math.round(seconds / SECONDS_PER_MINUTE));
    }
}
