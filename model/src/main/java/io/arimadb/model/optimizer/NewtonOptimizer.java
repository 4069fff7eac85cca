package io.arimadb.model.optimizer;

import io.arimadb.common.Blocking;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.hipparchus.util.MathArrays;
import org.jspecify.annotations.Nullable;

/**
 * Minimizes {@code ln(SSE) / 2} over the box of a {@link ParameterTransform} by trust-region Newton with an active set.
 *
 * <p>It stops on the size of the Newton step, never on the change in SSE, which rounding hides long before the
 * coefficients have seven digits.
 *
 * <p>A step follows a straight line either in the coordinates or in the coefficients, and a poor step switches between
 * the two. The first suits a root that approaches the unit circle. The second suits an over-parameterized order: its
 * valley of canceling AR and MA factors narrows with the row count, and is straight only in the coefficients.
 */
public final class NewtonOptimizer {
    private static final double INITIAL_RADIUS = 0.5;
    private static final double MAX_RADIUS = 1;
    private static final double MIN_RADIUS = 1e-14;
    private static final double MIN_TANGENT_LENGTH = 0.02;
    private static final double MIN_EXTRAPOLATION_GAIN_RATIO = 1.1;
    private static final double MIN_EXTRAPOLATED_COORDINATE = 1;
    private static final double MAX_EXTRAPOLATED_STEP = 0.495;
    private static final double GOOD_GAIN_RATIO = 0.75;
    private static final double POOR_GAIN_RATIO = 0.25;
    private static final double MIN_GAIN_RATIO = 1e-4;
    private static final double RELATIVE_STEP_TOLERANCE = 1e-7;
    private static final double ABSOLUTE_STEP_TOLERANCE = 1e-13;

    /** The rounding error of the objective that summation causes. */
    private static final double SUMMATION_ERROR = 1e-13;

    /** The increase, in rounding errors, that is accepted when the predicted decrease is not measurable. */
    private static final double MAX_ROUNDING_INCREASE = 50;

    /** The sum of squares as a function of the coefficients. */
    public interface Function {
        Quadratic evaluate(double[] coefficients);

        /** Called when the point that was evaluated last becomes the current point. */
        default void onAccept() {}

        /** Returns the error of {@code ln(SSE) / 2} at the current point. */
        default double getRelativeError() {
            return SUMMATION_ERROR;
        }

        /** Asked before each trial step from {@code point}. Returning true ends the run, not converged. */
        default boolean shouldStop(double[] point, boolean isNewtonStep, double predictedDecrease) {
            return false;
        }
    }

    /** The last accepted point, with the expansion of the sum of squares in coefficients there. */
    public record Result(
            double[] point, double[] coefficients, Quadratic sumOfSquares, int stepCount, boolean converged) {}

    /** A step, with whether it is the unconstrained minimum in the free coordinates. */
    private record Step(double[] vector, boolean isNewton) {
        double getLength() {
            return TrustRegion.computeNorm(vector);
        }
    }

    private final Function function;
    private final ParameterTransform transform;
    private double[] point;
    private double[] coefficients;
    private Quadratic sumOfSquares;
    private Quadratic model;
    private double radius = INITIAL_RADIUS;
    private int stepCount;
    private double lastGainRatio;
    private boolean stepsInCoefficients;

    private NewtonOptimizer(Function function, ParameterTransform transform, double[] start) {
        this.function = function;
        this.transform = transform;
        point = transform.clampToBox(start);
        coefficients = transform.toCoefficients(point);
        sumOfSquares = function.evaluate(coefficients);
        model = transform.toLogObjective(point, sumOfSquares, false);
        function.onAccept();
    }

    /** Takes at most {@code maxStepCount} steps from {@code start}, with one evaluation per step, accepted or not. */
    public static Result minimize(Function function, ParameterTransform transform, double[] start, int maxStepCount) {
        NewtonOptimizer optimizer = new NewtonOptimizer(function, transform, start);
        boolean converged = optimizer.iterate(maxStepCount);
        return new Result(
                optimizer.point, optimizer.coefficients, optimizer.sumOfSquares, optimizer.stepCount, converged);
    }

    private boolean iterate(int maxStepCount) {
        while (model.isFinite() && stepCount < maxStepCount && radius >= MIN_RADIUS) {
            Blocking.checkInterrupted();
            Step step = computeStep();
            double[] trialPoint = transform.clampToBox(MathArrays.ebeAdd(point, step.vector()));
            double predictedDecrease = -model.predictChange(MathArrays.ebeSubtract(trialPoint, point));
            if (stepsInCoefficients) {
                double[] onTangent = transform.followTangent(point, trialPoint);
                if (MathArrays.distance(onTangent, trialPoint) > MathArrays.distance(point, trialPoint)) {
                    rejectTangent(step);
                    continue;
                }
                trialPoint = onTangent;
            } else if (step.isNewton() && lastGainRatio > MIN_EXTRAPOLATION_GAIN_RATIO) {
                trialPoint = extrapolateStep(step.vector());
            }
            double[] trialCoefficients = transform.toCoefficients(trialPoint);
            boolean negligible = step.isNewton() && isWithinTolerance(trialCoefficients);
            // Next to the unit circle, a step within the tolerance can still lower SSE measurably: take it if it does.
            if (negligible && predictedDecrease < estimateRoundingError()) {
                return true;
            }
            if (function.shouldStop(point, step.isNewton(), predictedDecrease)) {
                return false;
            }
            double gainRatio = predictedDecrease > 0 ? tryPoint(trialPoint, trialCoefficients, predictedDecrease) : 0;
            if (negligible && gainRatio <= MIN_GAIN_RATIO) {
                return true;
            }
            lastGainRatio = gainRatio;
            updateRadius(step, gainRatio);
            updateModel(stepsInCoefficients ^ (gainRatio < POOR_GAIN_RATIO));
        }
        return false;
    }

    /**
     * Lengthens a Newton step towards the unit circle. There the objective resembles {@code cosh(2 (u - minimum))} in a
     * coordinate {@code u}, so the Newton step is {@code tanh(2 distance) / 2}: below 0.5, however distant the minimum.
     */
    private double[] extrapolateStep(double[] step) {
        double[] target = MathArrays.ebeAdd(point, step);
        for (int i = 0; i < step.length; i++) {
            if (!transform.isMean(i) && Math.abs(point[i]) > MIN_EXTRAPOLATED_COORDINATE && step[i] * point[i] > 0) {
                double distance =
                        ParameterTransform.toCoordinate(2 * Math.min(Math.abs(step[i]), MAX_EXTRAPOLATED_STEP)) / 2;
                target[i] = point[i] + Math.copySign(distance, step[i]);
            }
        }
        return transform.clampToBox(target);
    }

    /** A long tangent has run into the unit circle; on a short one, the rounding of the conversion shows. */
    private void rejectTangent(Step step) {
        if (step.getLength() > MIN_TANGENT_LENGTH) {
            radius = step.getLength() / 2;
        } else {
            updateModel(false);
        }
    }

    private void updateRadius(Step step, double gainRatio) {
        if (gainRatio < POOR_GAIN_RATIO) {
            radius = step.getLength() / 4;
        } else if (gainRatio > GOOD_GAIN_RATIO && !step.isNewton()) {
            radius = Math.min(2 * radius, MAX_RADIUS);
        }
    }

    private void updateModel(boolean inCoefficients) {
        stepsInCoefficients = inCoefficients;
        model = transform.toLogObjective(point, sumOfSquares, inCoefficients);
    }

    /** Solves the subproblem, freezing coordinates that the gradient or the step pushes out of the box. */
    private Step computeStep() {
        double[] vector = new double[point.length];
        int[] free = new int[point.length];
        Arrays.setAll(free, i -> i);
        free = removeIf(free, i -> leavesBox(i, -model.gradient()[i]));
        while (true) {
            Quadratic subproblem = model.selectCoordinates(free);
            double @Nullable [] newtonStep = TrustRegion.computeNewtonStep(subproblem);
            boolean isNewton = newtonStep != null && TrustRegion.computeNorm(newtonStep) <= radius;
            double[] freeStep =
                    newtonStep != null && isNewton ? newtonStep : TrustRegion.computeBoundaryStep(subproblem, radius);
            Arrays.fill(vector, 0);
            for (int i = 0; i < free.length; i++) {
                vector[free[i]] = freeStep[i];
            }
            int[] stillFree = removeIf(
                    free, i -> leavesBox(i, vector[i]) || transform.isBelowMeanResolution(i, vector[i], coefficients));
            if (stillFree.length == free.length) {
                return new Step(vector, isNewton);
            }
            free = stillFree;
        }
    }

    /** Evaluates a point, moves to it if it is better, and returns the actual over the predicted decrease. */
    private double tryPoint(double[] trialPoint, double[] trialCoefficients, double predictedDecrease) {
        stepCount++;
        Quadratic trial = function.evaluate(trialCoefficients);
        if (!trial.isFinite() || trial.value() <= 0) {
            return 0;
        }
        double decrease = 0.5 * StrictMath.log(sumOfSquares.value() / trial.value());
        double roundingError = estimateRoundingError();
        boolean hiddenByRounding =
                predictedDecrease < roundingError && decrease > -MAX_ROUNDING_INCREASE * roundingError;
        double gainRatio = hiddenByRounding ? 1 : decrease / predictedDecrease;
        if (gainRatio > MIN_GAIN_RATIO) {
            point = trialPoint;
            coefficients = trialCoefficients;
            sumOfSquares = trial;
            function.onAccept();
        }
        return gainRatio;
    }

    /** Adds the effect of rounding the coefficients, which dominates when the values dwarf the residuals. */
    private double estimateRoundingError() {
        double change = 0;
        for (int i = 0; i < coefficients.length; i++) {
            double spacing = Math.ulp(transform.getUnit(i));
            change += spacing
                    * (Math.abs(sumOfSquares.gradient()[i])
                            + spacing * Math.abs(sumOfSquares.hessian()[i][i]));
        }
        return function.getRelativeError() + 4 * change / sumOfSquares.value();
    }

    private boolean leavesBox(int index, double direction) {
        return transform.isAtBound(point, index) && direction * point[index] > 0;
    }

    private boolean isWithinTolerance(double[] trialCoefficients) {
        for (int i = 0; i < coefficients.length; i++) {
            double tolerance = getStepTolerance(coefficients[i], transform.getUnit(i));
            if (Math.abs(trialCoefficients[i] - coefficients[i]) > tolerance) {
                return false;
            }
        }
        return true;
    }

    static double getStepTolerance(double coefficient, double unit) {
        return RELATIVE_STEP_TOLERANCE * Math.abs(coefficient) + ABSOLUTE_STEP_TOLERANCE * unit;
    }

    private static int[] removeIf(int[] indexes, IntPredicate predicate) {
        return Arrays.stream(indexes).filter(predicate.negate()).toArray();
    }
}
