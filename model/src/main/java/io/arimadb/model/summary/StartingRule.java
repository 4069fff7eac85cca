package io.arimadb.model.summary;

import io.arimadb.model.Order;
import io.arimadb.model.optimizer.NewtonOptimizer;
import io.arimadb.model.optimizer.NewtonOptimizer.Result;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.optimizer.ParameterTransform.Region;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Chooses the local minimum: minimizes on the summary from a fixed list of starts and keeps the lowest sum of squares. */
public final class StartingRule {
    /** The optimizer's coordinates of the first two AR and the first two MA terms of the non-seasonal factor. */
    private static final double[][] STARTS = {
        {0, 0, 0, 0},
        {2.5, -1.5, 1.5, 0},
        {0, -1.5, 1.5, 0},
        {-1.5, -1.5, 1.5, -1.5},
        {1.5, -1.5, 1.5, -1.5},
        {1.5, -1.5, 1.5, 1.5},
        {2.5, -1.5, 0, -1.5},
        {0, -1, 0, -1},
    };

    /** An order with longer lags than this, in all, is slow to evaluate and uses only the first few starts. */
    private static final int MAX_LAG_FOR_ALL_STARTS = 48;

    private static final int LONG_LAG_START_COUNT = 3;
    private static final int MAX_STEP_COUNT = 100;
    private static final double TIE_TOLERANCE = 1e-12;

    /** A start that reaches the limit of the usable region stops this close to it; the rows continue from there. */
    private static final double TRUNCATED_MARGIN = 1e-3;

    /** Minimizes on a prefix of the lags: the starts are compared on half of them, and only the best is refined on all. */
    private record Search(SummaryObjective objective, ParameterTransform transform) {
        static Search create(SeriesSummary summary, Order order, boolean includeMean, int lagCount) {
            SummaryObjective objective = new SummaryObjective(summary, order, lagCount);
            double margin = 1.0 / summary.getRowCount();
            Region region =
                    new Region(margin, summary.isWhole() ? margin : TRUNCATED_MARGIN, objective.getUsableRootRadius());
            return new Search(objective, summary.createTransform(order, includeMean, region));
        }

        Result minimize(double[] start) {
            return NewtonOptimizer.minimize(objective, transform, start, MAX_STEP_COUNT);
        }
    }

    private StartingRule() {}

    /** Returns the coefficients to start from, or nothing if rounding errors dominate the summary at its minimum. */
    public static Optional<double[]> findStart(SeriesSummary summary, Order order, boolean includeMean) {
        Search coarse = Search.create(
                summary, order, includeMean, Math.max(SummaryObjective.MIN_LAG_COUNT, summary.getLagCount() / 2));
        Result best = listStarts(order, coarse.transform().getDimension()).stream()
                .map(coarse::minimize)
                .reduce((earlier, later) -> isLower(later, earlier) ? later : earlier)
                .orElseThrow();
        if (!summary.isWhole() && summary.getLagCount() > SummaryObjective.MIN_LAG_COUNT) {
            Search fine = Search.create(summary, order, includeMean, summary.getLagCount());
            best = fine.minimize(fine.transform().toPoint(best.coefficients()));
        }
        return isResolved(summary, includeMean, best.sumOfSquares().value())
                ? Optional.of(best.coefficients())
                : Optional.empty();
    }

    private static boolean isLower(Result candidate, Result incumbent) {
        return candidate.sumOfSquares().value() < incumbent.sumOfSquares().value() * (1 - TIE_TOLERANCE);
    }

    /**
     * The lagged products have a rounding error that depends on the chunking and is proportional to the energy of the
     * series. It must stay well below one squared residual, the typical difference between local minima. An
     * under-differenced series exceeds that.
     */
    private static boolean isResolved(SeriesSummary summary, boolean includeMean, double sumOfSquares) {
        double meanSquare = summary.getVariance() + (includeMean ? 0 : summary.getMean() * summary.getMean());
        double maxEnergyRatio = Math.clamp(1e13 / summary.getRowCount(), 1e4, 1e8);
        return meanSquare * summary.getRowCount() < maxEnergyRatio * sumOfSquares;
    }

    private static List<double[]> listStarts(Order order, int dimension) {
        List<double[]> starts = new ArrayList<>();
        Order.Factor factor = order.factors().getFirst();
        boolean convex = order.getMaLag() == 0 && order.getArPolynomials().size() <= 1;
        int startCount =
                order.getArLag() + order.getMaLag() > MAX_LAG_FOR_ALL_STARTS ? LONG_LAG_START_COUNT : STARTS.length;
        for (double[] pattern : Arrays.copyOf(STARTS, convex ? 1 : startCount)) {
            double[] start = new double[dimension];
            System.arraycopy(pattern, 0, start, 0, Math.min(factor.p(), 2));
            System.arraycopy(pattern, 2, start, factor.p(), Math.min(factor.q(), 2));
            if (starts.stream().noneMatch(earlier -> Arrays.equals(earlier, start))) {
                starts.add(start);
            }
        }
        return starts;
    }
}
