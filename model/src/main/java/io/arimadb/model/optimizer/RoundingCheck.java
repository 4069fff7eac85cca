package io.arimadb.model.optimizer;

import io.arimadb.model.DoubleDoubles;
import java.util.Arrays;
import java.util.function.DoubleSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/**
 * Tests whether sums that were computed in doubles determine a step. Their rounding error depends on the chunking, so it
 * must decide neither where the optimizer goes nor where it stops. The test reads no rows: it propagates an independent
 * error in each sum to the step, and is pessimistic by design (journal/compensated-arithmetic.md).
 *
 * @param boundaryMismatch gives the relative state mismatch of the evaluations on which the step depends
 */
public record RoundingCheck(ParameterTransform transform, long rowCount, DoubleSupplier boundaryMismatch)
        implements Predicate<Step> {
    private static final double ROUNDING_ERROR = Math.ulp(1.0);

    /** A bound on the relative rounding error of adding the terms of a sum over the rows. */
    private static final double SUMMATION_ERROR = 256 * ROUNDING_ERROR;

    /** A fit switches to compensated arithmetic if rounding could change the curvature by more than this fraction. */
    private static final double MAX_CURVATURE_ERROR = 0.05;

    /** The tolerated error of a long step, relative to its length. Near a minimum, the step tolerance applies instead. */
    private static final double MAX_RELATIVE_STEP_ERROR = 1e-4;

    /** The radius falls below this only after steps whose effect on the SSE was noise, or in a very narrow valley. */
    private static final double MIN_RADIUS = 1e-6;

    /** Covers the coefficients of the other MA roots' polynomial, by which a change of the slowest root is multiplied. */
    private static final double SLOW_WEIGHT_MARGIN = 8;

    /** The part of the relative error of a sum that is independent of the other sums. */
    private static final double INDEPENDENT_ERROR = 32 * ROUNDING_ERROR;

    /** The effects of a relative error of 1 in every sum. */
    private record Sensitivity(double[] step, double[] coefficients, double[] endGradient, double curvature) {}

    @Override
    public boolean test(Step step) {
        double sumError = estimateSumError(step.model());
        Sensitivity sensitivity = computeSensitivity(step);
        if (!(sumError * sensitivity.curvature <= MAX_CURVATURE_ERROR)
                || (!step.isNewton() && step.getLength() < MIN_RADIUS)) {
            return false;
        }
        double stepError = sumError * MathArrays.safeNorm(sensitivity.step);
        if (stepError < MAX_RELATIVE_STEP_ERROR * step.getLength()
                && step.getLength() > NewtonOptimizer.MAX_NEGLIGIBLE_STEP_LENGTH) {
            return true;
        }
        double[] coefficients = transform.toCoefficients(step.model().getPoint());
        double[] multipliers = step.computeEndGradient();
        return stepError <= MAX_RELATIVE_STEP_ERROR
                && IntStream.range(0, coefficients.length)
                        .allMatch(i -> sumError * sensitivity.coefficients[i]
                                        <= NewtonOptimizer.getStepTolerance(coefficients[i], transform.getScale(i))
                                && (Arrays.binarySearch(step.freeIndexes(), i) >= 0
                                        || sumError * sensitivity.endGradient[i] < Math.abs(multipliers[i])));
    }

    /** Returns whether a Hessian whose elements are doubles, but free of the filters' errors, determines the curvature. */
    public boolean isWellConditioned(Step step) {
        return SUMMATION_ERROR * computeSensitivity(step).curvature <= MAX_CURVATURE_ERROR;
    }

    /**
     * A weaker test than {@link #test}, for a minimum that is also confirmed. Errors that the MA filters amplify are slow
     * signals, like the derivatives, so they move a coefficient by about their relative size times its standard error.
     * If one root is far slower than all others, they move mainly that root, whose own standard error is tiny. Only
     * a small part of the error is independent between the sums (journal/slow-roots.md).
     */
    public boolean isCorrelatedErrorNegligible(Step step) {
        LocalModel model = step.model();
        double[] point = model.getPoint();
        double slowError = boundaryMismatch.getAsDouble()
                + ROUNDING_ERROR * computeCancellation(model) * transform.computeMaPeakGain(point);
        double slowWeight = Math.min(1, SLOW_WEIGHT_MARGIN * Math.sqrt(transform.computeMemoryRatio(point, rowCount)));
        double signalError = estimateFilterError(model) + slowWeight * slowError;
        double[] sensitivities = computeSensitivity(step).coefficients;
        double[] coefficients = transform.toCoefficients(point);
        return IntStream.range(0, coefficients.length)
                .allMatch(i -> signalError * computeStandardError(step, i) + INDEPENDENT_ERROR * sensitivities[i]
                        <= NewtonOptimizer.getStepTolerance(coefficients[i], transform.getScale(i)));
    }

    /** The part of {@link #test} that tests whether the digits that the AR filters cancel move each coefficient by at most its tolerance. */
    boolean isCancellationNegligible(Step step) {
        double sumError = ROUNDING_ERROR * computeCancellation(step.model());
        double[] sensitivities = computeSensitivity(step).coefficients;
        double[] coefficients = transform.toCoefficients(step.model().getPoint());
        return IntStream.range(0, coefficients.length)
                .allMatch(i -> sumError * sensitivities[i]
                        <= NewtonOptimizer.getStepTolerance(coefficients[i], transform.getScale(i)));
    }

    /** Returns whether {@code distance} standard errors, in any direction that {@code step} may take, move each coefficient by at most its tolerance. */
    boolean isDistanceNegligible(Step step, double distance) {
        double[] coefficients = transform.toCoefficients(step.model().getPoint());
        return IntStream.range(0, coefficients.length)
                .allMatch(i -> distance * computeStandardError(step, i)
                        <= NewtonOptimizer.getStepTolerance(coefficients[i], transform.getScale(i)));
    }

    private double computeStandardError(Step step, int index) {
        return Math.sqrt(Math.abs(step.model()
                        .predictCoefficientChange(solveForCoefficient(step, index), index)
                        .hi())
                / rowCount);
    }

    /**
     * Predicts, without an evaluation, that {@link #test} fails at {@code point}. The error of the sums grows with the ratio of the values to
     * the residuals, and the Hessian's condition number with its square.
     */
    public static boolean predictsFailure(
            ParameterTransform transform, long rowCount, double[] point, double sumOfSquares) {
        double cancellation = new RoundingCheck(transform, rowCount, () -> 0).computeCancellation(point, sumOfSquares);
        return ROUNDING_ERROR * cancellation * cancellation * cancellation > 1;
    }

    /** Returns the ratio of the centered values to the residuals, plus 1. */
    double computeCancellation(LocalModel model) {
        return computeCancellation(model.getPoint(), model.getSumOfSquares().value());
    }

    private double computeCancellation(double[] point, double sumOfSquares) {
        return 1 + transform.computeCenteredMagnitude(point) / Math.sqrt(sumOfSquares / rowCount);
    }

    /** Returns a bound on the relative error of a sum in doubles at the point of {@code model}. */
    double estimateSumError(LocalModel model) {
        return estimateFilterError(model) + boundaryMismatch.getAsDouble();
    }

    /** Returns the relative error of a sum of squares from rounding each value independently, which averages over the rows. */
    double estimateValueError(LocalModel model) {
        return estimateValueError(
                model,
                computeCancellation(
                        new double[model.getPoint().length],
                        model.getSumOfSquares().value()));
    }

    /** As above, for values that are {@code cancellation} times the residuals. */
    double estimateValueError(LocalModel model, double cancellation) {
        return ROUNDING_ERROR
                * cancellation
                * transform.computeMaNoiseGain(model.getPoint())
                / Math.sqrt((double) rowCount);
    }

    /** The AR filters cancel the leading digits of values that dwarf the residuals, and the MA filters amplify the error. */
    private double estimateFilterError(LocalModel model) {
        return SUMMATION_ERROR
                + ROUNDING_ERROR * computeCancellation(model) * transform.computeMaNoiseGain(model.getPoint())
                + estimateMeanError(model);
    }

    /**
     * The rows are evaluated at the mean rounded to a double. A quadratic expansion restores the remainder, except for its square in the
     * gradient of the other coefficients. That error has one sign in all rows, so it grows faster than the random walk of a sum.
     */
    private double estimateMeanError(LocalModel model) {
        double ulp = transform.computeMeanUlp(model.getPoint());
        if (ulp == 0) {
            return 0;
        }
        Quadratic sums = model.getSumOfSquares();
        int meanIndex = sums.getDimension() - 1;
        // The derivative by an AR coefficient lacks one factor of the AR gain, which may be tiny.
        double curvature = Math.abs(sums.preciseHessian()[meanIndex][meanIndex].hi()) + 2.0 * rowCount;
        double maMemory = Math.clamp(transform.computeMaPeakGain(model.getPoint()), 1, (double) rowCount);
        return ulp * ulp * curvature / sums.value() * Math.sqrt(rowCount * maMemory);
    }

    private Sensitivity computeSensitivity(Step step) {
        LocalModel model = step.model();
        Quadratic sums = model.getSumOfSquares();
        int dimension = sums.getDimension();
        double[] stepErrors = new double[dimension];
        double[] coefficientErrors = new double[dimension];
        double[] gradientErrors = new double[dimension];
        double curvatureError = 0;
        for (int source = 0; source < dimension; source++) {
            DD[] response = solveForCoefficient(step, source);
            double curvature = Math.abs(sums.preciseHessian()[source][source].hi()) / (2 * sums.value());
            // The partial sums of the gradient are a random walk over rowCount terms, plus a drift to the total.
            double gradientScale = Math.sqrt(curvature / rowCount)
                    + Math.abs(sums.preciseGradient()[source].hi()) / (2 * sums.value());
            for (int target = 0; target < dimension; target++) {
                double change = Math.abs(
                        model.predictCoefficientChange(response, target).hi());
                DD slope = model.getJacobian()[target][source].subtract(
                        DoubleDoubles.computeDot(model.getObjective().preciseHessian()[target], response));
                stepErrors[target] += gradientScale * Math.abs(response[target].hi());
                coefficientErrors[target] += gradientScale * change;
                gradientErrors[target] += gradientScale * Math.abs(slope.hi());
                curvatureError += target == source ? curvature * change : 0;
            }
        }
        return new Sensitivity(stepErrors, coefficientErrors, gradientErrors, curvatureError);
    }

    /** Returns the step that a slope of -1 in the coefficient at {@code index} would cause. */
    private static DD[] solveForCoefficient(Step step, int index) {
        int[] freeIndexes = step.freeIndexes();
        DD[] slopes = new DD[freeIndexes.length];
        Arrays.setAll(slopes, i -> step.model().getJacobian()[freeIndexes[i]][index]);
        DD[] solution = step.solution().factorization().solveSystem(slopes);
        DD[] response = DoubleDoubles.createZeros(step.vector().length);
        for (int i = 0; i < freeIndexes.length; i++) {
            response[freeIndexes[i]] = solution[i];
        }
        return response;
    }
}
