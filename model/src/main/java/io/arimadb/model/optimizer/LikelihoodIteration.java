package io.arimadb.model.optimizer;

import com.google.common.collect.Comparators;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.FitListener;
import io.arimadb.model.iteration.PassListener;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.Neighborhood;
import io.arimadb.model.optimizer.RowIteration.HessianSource;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToDoubleBiFunction;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;
import org.jspecify.annotations.Nullable;

/**
 * Maximizes one likelihood on the rows: in doubles, and in {@code maxPrecision} if they do not converge. A result is a function of
 * the arguments alone. Not thread-safe.
 */
public final class LikelihoodIteration {
    private static final int MAX_STEP_COUNT = 500;

    /** With 5% of the rows missing, a run has needed four. Further ones would usually follow rounding errors. */
    private static final int MAX_SURROGATE_STEP_COUNT = 4;

    /** Rounding errors separate two evaluators' maxima by less than one Newton step can correct. */
    private static final int MAX_CONFIRMING_STEP_COUNT = 3;

    /** In standard errors. Evaluators in doubles have differed by up to 1e-6, which can exceed the tolerance of a coefficient near 0. */
    private static final double MAX_NOISE_DISTANCE = 1e-5;

    /** Two evaluations of one point on a ridge must agree this closely. */
    private static final double MAX_RELATIVE_ERROR = 1e-8;

    /** A likelihood that reports all its passes, so that an evaluation without a report is not one. */
    public interface ReportingLikelihood extends Likelihood {}

    /** How a run ended. */
    public enum Outcome {
        /** The Newton step is negligible. */
        MAXIMUM,
        /** Further steps gain nothing measurable or consist of rounding errors, so the evaluations do not determine all coefficients. */
        RIDGE,
        FAILED
    }

    /**
     * The last accepted point of a run.
     *
     * @param nextPoint the end of the negligible Newton step from {@code point}, or {@code point} itself
     * @param expansion of the generalized sum of squares, in the coefficients
     * @param startValue the generalized sum of squares where the run began
     */
    public record Result(
            Outcome outcome,
            double[] point,
            double[] nextPoint,
            double[] coefficients,
            LikelihoodSums sums,
            Quadratic expansion,
            Precision precision,
            int stepCount,
            double startValue) {
        private Result addStep() {
            return new Result(
                    outcome, point, nextPoint, coefficients, sums, expansion, precision, stepCount + 1, startValue);
        }
    }

    private final Likelihood rows;
    private final ParameterTransform transform;
    private final Precision maxPrecision;
    private final Precision recoveryPrecision;
    private final boolean recoversNoisyRidges;

    private int reportedPassCount;
    private int evaluationCount;

    /**
     * @param likelihoodFactory creates the evaluator, which reports its passes to the given listener
     * @param recoveryPrecision at least {@code maxPrecision}; continues a run that has failed
     * @param recoversNoisyRidges whether it also continues one that has ended on a ridge where the values dwarf the residuals
     */
    public LikelihoodIteration(
            Function<PassListener, Likelihood> likelihoodFactory,
            ParameterTransform transform,
            Precision maxPrecision,
            Precision recoveryPrecision,
            boolean recoversNoisyRidges,
            FitListener listener) {
        this.recoversNoisyRidges = recoversNoisyRidges;
        this.maxPrecision = maxPrecision;
        this.recoveryPrecision = recoveryPrecision;

        this.transform = transform;
        rows = likelihoodFactory.apply((sumOfSquares, boundaryMismatch) -> {
            reportedPassCount++;
            listener.onPass(evaluationCount, sumOfSquares, boundaryMismatch);
        });
    }

    /** Returns the passes of all runs so far. A sequential evaluator reports none: it takes one for each batch of candidates. */
    public int getPassCount() {
        return rows instanceof ReportingLikelihood ? reportedPassCount : Math.max(reportedPassCount, evaluationCount);
    }

    /**
     * Iterates from {@code start}, in the coordinates of the transform. Does not throw if it fails to converge.
     *
     * @param approximation the expansion of a similar sum of squares at {@code start}, or null
     * @param needsCompensation whether doubles are known to fail there
     */
    public Result maximize(double[] start, @Nullable Quadratic approximation, boolean needsCompensation) {
        return maximize(start, approximation, HessianSource.NONE, false, needsCompensation);
    }

    /**
     * As {@link #maximize} from the minimum of the filled series, whose Hessians steer the steps.
     *
     * @param acceptsEstimate whether they also replace the final differences if they have predicted every step, which tests only the steps' directions
     */
    public Result maximizeFromMinimum(
            double[] minimum, HessianSource filledSeries, boolean acceptsEstimate, boolean needsCompensation) {
        return maximize(
                minimum,
                filledSeries.findExpansion(transform.toCoefficients(minimum)),
                filledSeries,
                acceptsEstimate,
                needsCompensation);
    }

    /**
     * As {@link #maximizeFromMinimum} from a point near the maximum of a likelihood on {@code rowCount} rows. It takes {@link SurrogateSteps} first, and the
     * optimizer's own rule decides whether they have converged.
     */
    public Result maximizeWithSurrogate(double[] start, HessianSource filledSeries, long rowCount) {
        Quadratic filledStart = filledSeries.findExpansion(transform.toCoefficients(start));
        if (filledStart == null) {
            return maximize(start, null, false);
        }
        SurrogateSteps steps =
                new SurrogateSteps(new CountingLikelihood(), transform, filledSeries, rowCount, start, filledStart);
        Result latest = null;
        for (int i = 0; i < MAX_SURROGATE_STEP_COUNT; i++) {
            SurrogateSteps.Evaluation evaluation = steps.evaluatePoint().orElse(null);
            if (evaluation == null) {
                break;
            }
            latest = testConvergence(steps.getPoint(), evaluation, latest);
            if (latest.outcome == Outcome.MAXIMUM) {
                return latest;
            }
            if (latest.outcome == Outcome.RIDGE || !steps.takeStep(evaluation)) {
                break;
            }
            latest = latest.addStep();
        }
        double[] point = steps.getPoint();
        Optional<Quadratic> rowExpansion = steps.findRowExpansion();
        LikelihoodObjective objective = new LikelihoodObjective(
                new CountingLikelihood(),
                transform,
                Precision.DOUBLE,
                rowExpansion.orElseGet(() -> filledSeries.findExpansion(transform.toCoefficients(point))),
                rowExpansion.isPresent() ? HessianSource.NONE : filledSeries,
                false,
                rowExpansion.isPresent() ? point : null);
        return raisePrecision(runOptimizer(objective, point, Precision.DOUBLE, MAX_STEP_COUNT, latest));
    }

    /** Runs the optimizer on a recorded {@code evaluation}. With no step and a known Hessian, it needs no other. */
    private Result testConvergence(double[] point, SurrogateSteps.Evaluation evaluation, @Nullable Result earlier) {
        LikelihoodObjective objective = new LikelihoodObjective(
                (_, _) -> List.of(evaluation.sums()),
                transform,
                Precision.DOUBLE,
                evaluation.expansion(),
                HessianSource.NONE,
                false,
                point);
        return runOptimizer(objective, point, Precision.DOUBLE, 0, earlier);
    }

    private Result maximize(
            double[] start,
            @Nullable Quadratic approximation,
            HessianSource filledSeries,
            boolean acceptsEstimate,
            boolean needsCompensation) {
        return raisePrecision(iterate(
                start,
                approximation,
                filledSeries,
                acceptsEstimate,
                needsCompensation ? maxPrecision : Precision.DOUBLE,
                null));
    }

    /** Continues in a higher precision, if there is one, unless {@code result} is a maximum. */
    private Result raisePrecision(Result result) {
        boolean needsRecovery = result.outcome == Outcome.FAILED
                || (recoversNoisyRidges
                        && RoundingCheck.predictsFailure(
                                transform, result.sums.residualCount(), result.point, result.expansion.value()));
        Precision nextPrecision = needsRecovery ? recoveryPrecision : maxPrecision;
        return result.outcome == Outcome.MAXIMUM || result.precision == nextPrecision
                ? result
                : iterate(
                        result.point,
                        result.expansion.isFinite() ? result.expansion : null,
                        HessianSource.NONE,
                        false,
                        nextPrecision,
                        result);
    }

    /**
     * Continues from {@code end}, the result of another evaluator, with its Hessian. Usually one evaluation shows a negligible step.
     * Otherwise only the highest precision takes steps, since this evaluator may be the less accurate one.
     * On a ridge, rounding errors would decide where a step ends, so the evaluation must only reproduce the likelihood.
     */
    public Result confirm(Result end) {
        if (end.outcome == Outcome.FAILED) {
            return end;
        }
        if (end.outcome == Outcome.MAXIMUM) {
            for (Precision precision : EnumSet.of(end.precision, maxPrecision)) {
                Result next = continueFrom(
                        end, end.point, precision, precision == maxPrecision ? MAX_CONFIRMING_STEP_COUNT : 0);
                if (next.outcome == Outcome.MAXIMUM && !hasFollowedNoise(end, next)) {
                    return next;
                }
            }
        }
        Result same = continueFrom(end, end.point, maxPrecision, 0);
        boolean isReproduced = Math.abs(same.expansion.value() / end.expansion.value() - 1) < MAX_RELATIVE_ERROR;
        return new Result(
                isReproduced ? Outcome.RIDGE : Outcome.FAILED,
                end.point,
                end.point,
                end.coefficients,
                same.sums,
                end.expansion,
                end.precision,
                end.stepCount,
                end.startValue);
    }

    /**
     * Takes negligible Newton steps from {@code end} while they shrink and move a quantity that depends on the coefficients.
     *
     * @param changeMeter gives the change of that quantity between two coefficient vectors, in units of its tolerance
     */
    public Result refineMaximum(Result end, ToDoubleBiFunction<double[], double[]> changeMeter) {
        Result best = end;
        for (double maxChange = Double.MAX_VALUE; best.outcome == Outcome.MAXIMUM; ) {
            double change = changeMeter.applyAsDouble(best.coefficients, transform.toCoefficients(best.nextPoint));
            if (!(change > 1 && change <= maxChange)) {
                break;
            }
            Result next = continueFrom(best, best.nextPoint, best.precision, 0);
            if (next.outcome != Outcome.MAXIMUM) {
                break;
            }
            best = next;
            maxChange = change / 2;
        }
        return best;
    }

    /** Returns the expansion at {@code coefficients} with a Hessian from finite differences, or null if an evaluation is rejected. */
    public @Nullable Quadratic findExpansion(double[] coefficients) {
        LikelihoodObjective objective = new LikelihoodObjective(
                new CountingLikelihood(), transform, Precision.DOUBLE, null, HessianSource.NONE, false, null);
        Quadratic expansion = runOptimizer(
                        objective,
                        transform.toPoint(DoubleDoubles.fromDoubles(coefficients)),
                        Precision.DOUBLE,
                        0,
                        null)
                .expansion;
        return expansion.isFinite() ? expansion : null;
    }

    /** Returns whether doubles have moved from {@code end} to {@code next} by no more than two evaluators' rounding errors can differ. */
    private boolean hasFollowedNoise(Result end, Result next) {
        if (next.precision != Precision.DOUBLE || next.stepCount == end.stepCount) {
            return false;
        }
        double[] step = MathArrays.ebeSubtract(next.coefficients, end.coefficients);
        double[] change = MathArrays.ebeSubtract(end.expansion.moveBy(step).gradient(), end.expansion.gradient());
        double squaredDistance = MathArrays.linearCombination(step, change)
                * (double) end.sums.residualCount()
                / (2 * end.expansion.value());
        return Math.abs(squaredDistance) <= MAX_NOISE_DISTANCE * MAX_NOISE_DISTANCE;
    }

    private Result continueFrom(Result end, double[] start, Precision minPrecision, int maxStepCount) {
        // The other evaluator may have found that doubles do not suffice at this point.
        Precision precision = Comparators.max(minPrecision, end.sums.precision());
        LikelihoodObjective objective = new LikelihoodObjective(
                new CountingLikelihood(), transform, precision, end.expansion, HessianSource.NONE, false, start);
        return runOptimizer(objective, start, precision, maxStepCount, end);
    }

    private Result iterate(
            double[] start,
            @Nullable Quadratic approximation,
            HessianSource filledSeries,
            boolean acceptsEstimate,
            Precision precision,
            @Nullable Result earlier) {
        LikelihoodObjective objective = new LikelihoodObjective(
                new CountingLikelihood(), transform, precision, approximation, filledSeries, acceptsEstimate, null);
        return runOptimizer(objective, start, precision, MAX_STEP_COUNT, earlier);
    }

    private Result runOptimizer(
            LikelihoodObjective objective,
            double[] start,
            Precision precision,
            int maxStepCount,
            @Nullable Result earlier) {
        NewtonOptimizer.Result end = NewtonOptimizer.minimize(
                objective,
                transform,
                start,
                maxStepCount,
                step -> precision.compareTo(maxPrecision) >= 0 || objective.canUseDoubles(step));
        // A step that consists of rounding errors can be negligible by chance, and another evaluator's would differ.
        boolean hasRoundedValues = rows.roundsValues()
                || (precision == Precision.DOUBLE && objective.getSums().precision() == Precision.DOUBLE);
        boolean isMaximum = end.converged() && !(hasRoundedValues && objective.hasNoisyLastStep());
        return new Result(
                isMaximum ? Outcome.MAXIMUM : end.converged() || objective.isStalled() ? Outcome.RIDGE : Outcome.FAILED,
                end.point(),
                end.refinedPoint(),
                end.coefficients(),
                objective.getSums(),
                end.sumOfSquares(),
                precision,
                end.stepCount() + (earlier == null ? 0 : earlier.stepCount),
                earlier == null ? objective.getStartValue() : earlier.startValue);
    }

    private final class CountingLikelihood implements Likelihood {
        @Override
        public List<LikelihoodSums> evaluateAll(List<DD[]> candidates, Precision minPrecision) {
            List<LikelihoodSums> sums = rows.evaluateAll(candidates, minPrecision);
            evaluationCount++;
            return sums;
        }

        @Override
        public Optional<Neighborhood> evaluateNeighborhood(DD[] center, List<DD[]> neighbors) {
            Optional<Neighborhood> neighborhood = rows.evaluateNeighborhood(center, neighbors);
            evaluationCount += neighborhood.isPresent() ? 1 : 0;
            return neighborhood;
        }

        @Override
        public boolean roundsValues() {
            return rows.roundsValues();
        }

        @Override
        public double getValueCancellation() {
            return rows.getValueCancellation();
        }
    }
}
