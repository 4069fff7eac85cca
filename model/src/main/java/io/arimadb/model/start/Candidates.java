package io.arimadb.model.start;

import io.arimadb.model.start.Descent.End;
import io.arimadb.model.summary.SeriesSummary;
import java.util.ArrayList;
import java.util.List;

/** Runs of the optimizer on the summary for one order, and the choice between them. */
final class Candidates {
    /**
     * A run that did not reach a minimum is chosen only if it gains this much log-likelihood. Smaller gains come from
     * canceling AR and MA roots that follow noise to the unit circle.
     */
    private static final double UNFINISHED_PENALTY = 10;

    private static final double TIE_TOLERANCE = 1e-9;

    private final SummaryLevels levels;
    private final List<Run> runs = new ArrayList<>();

    /** The end of a run on the level with {@code lagCount} lags, which may need an {@link ExtrapolatedFold}. */
    record Run(End end, int lagCount, boolean isExtrapolated) {}

    Candidates(SummaryLevels levels) {
        this.levels = levels;
    }

    /** Adds a run from {@code point}, on a level with at least {@code minLagCount} lags. */
    void explore(double[] point, int minLagCount) {
        int lagCount = levels.raiseToFirstLevel(minLagCount);
        End end = levels.explore(point, lagCount, runs.stream().map(Run::end).toList());
        add(new Run(end, lagCount, levels.isExtrapolated(end.point(), lagCount)));
    }

    void add(Run run) {
        runs.add(run);
    }

    /** Returns the run from the first start. */
    Run getFirst() {
        return runs.getFirst();
    }

    /**
     * Continues {@code run} on longer summaries while it stops for want of lags, although each step still gains more than an unfinished
     * run must. Its way to a lower minimum can pass a root next to the unit circle.
     */
    void continueRun(Run run) {
        Run latest = run;
        for (int lagCount : SeriesSummary.LEVELS) {
            End end = latest.end();
            if (lagCount > latest.lagCount()
                    && !end.isMinimum()
                    && end.accuracy() == Accuracy.MARGINAL
                    && levels.getSummary().getRowCount() * end.lastDecrease()
                            > 2 * UNFINISHED_PENALTY * end.sumOfSquares()) {
                explore(end.point(), lagCount);
                latest = runs.getLast();
            }
        }
    }

    /** A tie goes to the earlier run. */
    Run getBest() {
        return runs.stream()
                .reduce((earlier, later) -> getScore(later) < getScore(earlier) * (1 - TIE_TOLERANCE) ? later : earlier)
                .orElseThrow();
    }

    private double getScore(Run run) {
        double penalty = run.end().isMinimum() ? 0 : UNFINISHED_PENALTY;
        return run.end().sumOfSquares() * (1 + 2 * penalty / levels.getSummary().getRowCount());
    }
}
