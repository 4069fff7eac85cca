package io.arimadb.model.estimator;

import static java.util.Objects.requireNonNull;

import io.arimadb.model.optimizer.RoundingCheck;
import io.arimadb.model.optimizer.RowIteration;
import io.arimadb.model.optimizer.RowIteration.Result;
import io.arimadb.model.optimizer.StartConfirmation;
import io.arimadb.model.start.Start;
import io.arimadb.model.start.Starts;
import io.arimadb.model.start.SummaryLevels;

/**
 * The iteration of one order on the rows, from each of its starts in turn until one gives an estimate.
 *
 * @param start where the run to {@code end} began
 * @param passCount the passes of all runs
 */
record Minimization(Outcome outcome, Start start, Result end, int passCount) {
    /** Two evaluations of one point on a ridge must agree this closely. */
    private static final double MAX_RELATIVE_ERROR = 1e-8;

    enum Outcome {
        /** The Newton step is negligible, and the added coefficients lower SSE measurably. */
        MINIMUM,
        /**
         * SSE equals that of a nested order's minimum, so the rows may not determine the added coefficients; or a pure AR order has
         * stalled on the bound.
         */
        RIDGE,
        /** No run gave an estimate. The end is that with the lowest SSE. */
        FAILED
    }

    static Minimization run(RowIteration iteration, SummaryLevels levels, Starts starts) {
        Start nested = starts.nestedMinimum();
        Minimization lowest = null;
        int passCount = 0;
        for (Start start : starts.candidates()) {
            Result end = start.equals(nested)
                    ? iterateFromKnownPoint(start, iteration, levels)
                    : iterateFrom(start, iteration, levels, RowIteration.MAX_STEP_COUNT);
            passCount += end.passCount();
            double sumOfSquares = end.sumOfSquares().value();
            // The starting rule has already compared a start that is a minimum.
            boolean isBelowNested =
                    nested == null || start.isMinimum() || nested.isMeasurablyAbove(sumOfSquares, iteration.rowCount());
            if (isBelowNested && end.converged()) {
                return new Minimization(Outcome.MINIMUM, start, end, passCount);
            }
            if (end.isStalled()) {
                return new Minimization(Outcome.RIDGE, start, end, passCount);
            }
            if (!isBelowNested && start.equals(nested)) {
                // If Newton's method does not converge on the ridge, the nested minimum is its simplest point.
                return end.converged()
                        ? new Minimization(Outcome.RIDGE, start, end, passCount)
                        : evaluateRidge(start, iteration, levels, passCount);
            }
            if (lowest == null || sumOfSquares < lowest.end.sumOfSquares().value()) {
                lowest = new Minimization(Outcome.FAILED, start, end, 0);
            }
        }
        return new Minimization(Outcome.FAILED, requireNonNull(lowest).start, lowest.end, passCount);
    }

    /** Iterates on from the end with another objective. On a ridge, its rounding errors would decide where a step ends. */
    Minimization continueWith(RowIteration iteration, SummaryLevels levels) {
        return switch (outcome) {
            case MINIMUM -> {
                // Only a minimum of the summary is independent of the rounding errors on the rows.
                boolean isSummaryMinimum = start.isMinimum() && end.stepCount() == 0;
                Start next = isSummaryMinimum ? start : toRowStart();
                Result nextEnd = isSummaryMinimum
                        ? iterateFrom(next, iteration, levels, RowIteration.MAX_STEP_COUNT)
                        : iterateFromKnownPoint(next, iteration, levels);
                if (nextEnd.isStalled()) {
                    yield evaluateRidge(toRowStart(), iteration, levels, passCount + nextEnd.passCount());
                }
                yield new Minimization(
                        nextEnd.converged() ? Outcome.MINIMUM : Outcome.FAILED,
                        next,
                        nextEnd.addSteps(end.stepCount()),
                        nextEnd.passCount() + (isSummaryMinimum ? 0 : passCount));
            }
            case RIDGE -> evaluateRidge(toRowStart(), iteration, levels, passCount);
            case FAILED -> this;
        };
    }

    Start toMinimum() {
        return new Start(end.point(), end.sumOfSquares().value(), start.lagCount(), true);
    }

    /** A summary that did not give this point gives no Hessian there either. */
    private Start toRowStart() {
        return new Start(end.point(), end.sumOfSquares().value(), 0, false);
    }

    private static Minimization evaluateRidge(
            Start point, RowIteration iteration, SummaryLevels levels, int earlierPassCount) {
        Result end = iterateFrom(point, iteration, levels, 0);
        boolean isReproduced = Math.abs(end.sumOfSquares().value() / point.sumOfSquares() - 1) < MAX_RELATIVE_ERROR;
        return new Minimization(
                isReproduced ? Outcome.RIDGE : Outcome.FAILED, point, end, earlierPassCount + end.passCount());
    }

    /** The SSE of an earlier minimum can show in advance that doubles are too coarse there. */
    private static Result iterateFromKnownPoint(Start start, RowIteration iteration, SummaryLevels levels) {
        return RoundingCheck.predictsFailure(
                        levels.getTransform(), iteration.rowCount(), start.point(), start.sumOfSquares())
                ? iteration.minimizeCompensated(levels.getTransform(), start.point(), RowIteration.MAX_STEP_COUNT)
                : iterateFrom(start, iteration, levels, RowIteration.MAX_STEP_COUNT);
    }

    private static Result iterateFrom(Start start, RowIteration iteration, SummaryLevels levels, int maxStepCount) {
        return iteration.minimize(
                levels.getTransform(),
                start.point(),
                levels.getHessianSource(start),
                maxStepCount,
                start.isMinimum() ? new StartConfirmation(levels.getTransform(), start.sumOfSquares()) : null);
    }
}
