package io.arimadb.model.optimizer;

import static io.arimadb.model.DoubleDoubles.subtractVectors;
import static java.util.Objects.requireNonNull;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.optimizer.RowIteration.HessianSource;
import java.util.List;
import java.util.Optional;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;
import org.jspecify.annotations.Nullable;

/**
 * The function whose minimum maximizes a likelihood, for one run of the optimizer: the <em>generalized sum of squares</em>
 * {@code SSE exp(logDeterminant / residualCount)}. The rows give its value and gradient. Its Hessian costs one more evaluation
 * for each coefficient, so a {@link HessianEstimate} stands in for it while the steps shrink.
 */
final class LikelihoodObjective implements NewtonOptimizer.Function {
    /** A Hessian serves unchanged within this distance in the coordinates. */
    private static final double HESSIAN_RADIUS = 1e-6;

    /** An estimate of the Hessian that has predicted each change of the gradient this closely needs no differences. */
    private static final double MAX_PREDICTION_ERROR = 0.03;

    /** A {@link RowExpansion} serves within this multiple of the root of its lowest curvature, if that exceeds {@link #HESSIAN_RADIUS}. */
    private static final double RADIUS_PER_ROOT_OF_CURVATURE = 3e-4;

    /** The assumed ratio of the second step's length to the first's. */
    private static final double FIRST_CONTRACTION = 1e-2;

    /** With the step's own tolerance, two runs then end within 1e-6 of each other. */
    private static final double MAX_ERROR_PER_TOLERANCE = 4;

    /** A longer step that consists of rounding errors needs a higher precision. */
    private static final double MAX_NOISE_STEP_LENGTH = 1e-8;

    /** The logarithms and the exponential have only the precision of doubles. */
    private static final double COMPENSATED_ERROR = 1e-15;

    /** A run has stalled after this many steps with the Hessian of the rows that gain nothing measurable in all. */
    private static final int MAX_STALLED_STEP_COUNT = 10;

    /**
     * One evaluation, with the Hessian that is assumed there.
     *
     * @param isMeasured whether the same pass gave that Hessian
     */
    private record Sample(
            DD[] coefficients,
            LikelihoodSums sums,
            Quadratic expansion,
            HessianEstimate estimate,
            boolean isMeasured) {}

    private final Likelihood likelihood;
    private final ParameterTransform transform;
    private final Precision precision;

    private final @Nullable Quadratic startExpansion;
    private final HessianSource filledSeries;
    private final boolean acceptsEstimate;
    private @Nullable Sample latest;
    private @Nullable Sample accepted;
    private @Nullable Step lastStep;

    /** Where the rows gave the current Hessian; null if it is an approximation. */
    private double @Nullable [] hessianPoint;

    private double hessianRadius = HESSIAN_RADIUS;

    /** False once a {@link RowExpansion} has not given a Hessian. */
    private boolean allowsRowExpansion;

    /** Whether the next point is probably near enough to the end for its Hessian to serve there. */
    private boolean requestsHessian;

    /** The number of further steps that may fail to halve their predecessor before the Hessian is computed. */
    private int slowStepAllowance;

    private int slowStepCount;
    private boolean updatesHessian;
    private boolean usesCentralDifferences;
    private double lastStepLength = Double.POSITIVE_INFINITY;
    private double relativeError;
    private double startValue;
    private double stallReference = Double.POSITIVE_INFINITY;
    private int stalledStepCount;

    /**
     * @param startExpansion of this or a similar sum of squares at the start, or null if none is known
     * @param filledSeries gives the Hessians of the filled series if the start is its minimum
     * @param acceptsEstimate whether the run may end without differences if those Hessians have predicted its steps
     * @param hessianPoint the start, if {@code startExpansion} has the Hessian of this function
     */
    LikelihoodObjective(
            Likelihood likelihood,
            ParameterTransform transform,
            Precision precision,
            @Nullable Quadratic startExpansion,
            HessianSource filledSeries,
            boolean acceptsEstimate,
            double @Nullable [] hessianPoint) {
        this.likelihood = likelihood;
        this.transform = transform;
        this.precision = precision;

        this.startExpansion = startExpansion;
        this.filledSeries = filledSeries;
        this.acceptsEstimate = acceptsEstimate;
        this.hessianPoint = hessianPoint;
        allowsRowExpansion = precision == Precision.DOUBLE;
        slowStepAllowance = transform.getDimension() + 1;
        slowStepCount = startExpansion == null ? slowStepAllowance : 0;
    }

    @Override
    public Quadratic evaluate(double[] coefficients) {
        return evaluatePrecisely(DoubleDoubles.fromDoubles(coefficients));
    }

    @Override
    public Quadratic evaluatePrecisely(DD[] coefficients) {
        DD[] rounded = DifferenceHessian.roundCoefficients(coefficients, precision);
        Optional<RowExpansion> found = requestsHessian ? findRowExpansion(rounded) : Optional.empty();
        LikelihoodSums sums = found.map(RowExpansion::sums).orElseGet(() -> likelihood.evaluate(rounded, precision));
        DD value = sums.computeGeneralizedSse();
        DD[] gradient = sums.computeGeneralizedGradient();
        Optional<HessianEstimate> measured = found.map(RowExpansion::hessian).map(HessianEstimate::of);
        HessianEstimate estimate = measured.orElseGet(() -> estimateHessian(rounded, value, gradient));
        latest = new Sample(
                rounded, sums, new Quadratic(value, gradient, estimate.hessian()), estimate, measured.isPresent());
        return latest.expansion.moveBy(subtractVectors(coefficients, rounded));
    }

    @Override
    public void onAccept() {
        startValue = accepted == null ? requireNonNull(latest).expansion.value() : startValue;
        accepted = latest;
    }

    @Override
    public @Nullable Quadratic reviseExpansion(Step step, boolean isNegligible) {
        lastStep = step;
        LocalModel model = step.model();
        double length = step.getLength();
        relativeError = estimateRelativeError(model)
                + createRoundingCheck().estimateValueError(model, likelihood.getValueCancellation());
        if (requireNonNull(accepted).isMeasured) {
            hessianPoint = model.getPoint();
            hessianRadius = computeHessianRadius(model);
        }
        if (hessianPoint == null || MathArrays.distanceInf(model.getPoint(), hessianPoint) > hessianRadius) {
            hessianPoint = null;
            slowStepCount += step.isNewton() && length <= lastStepLength / 2 ? 0 : 1;
            boolean isSlow = slowStepCount > slowStepAllowance || slowStepAllowance == 0;
            boolean isConfirmed =
                    acceptsEstimate && requireNonNull(accepted).estimate.predictionError() <= MAX_PREDICTION_ERROR;
            if (isSlow || (!isConfirmed && (isNegligible || length <= HESSIAN_RADIUS / 10))) {
                slowStepCount = 0;
                slowStepAllowance /= 2;
                return computeExpansion(model);
            }
        }
        updatesHessian = !isNegligible && length > (hessianPoint == null ? 0 : hessianRadius);
        double contraction = Double.isFinite(lastStepLength) ? Math.min(1, length / lastStepLength) : FIRST_CONTRACTION;
        requestsHessian = allowsRowExpansion
                && updatesHessian
                && !acceptsEstimate
                && step.isNewton()
                && length * contraction <= computeHessianRadius(model);
        lastStepLength = length;
        return null;
    }

    @Override
    public double getRelativeError() {
        return relativeError;
    }

    @Override
    public boolean acceptsNoiseLevel(Step step) {
        return hessianPoint != null
                && step.getLength() <= MAX_NOISE_STEP_LENGTH
                && (precision == Precision.COMPENSATED || boundsCoefficients(step, 1));
    }

    @Override
    public boolean determinesMinimum(Step step) {
        return boundsCoefficients(step, MAX_PREDICTION_ERROR);
    }

    @Override
    public boolean shouldStop(double[] point, boolean isNewtonStep, double predictedDecrease) {
        double value = requireNonNull(accepted).expansion.value();
        double minDecrease = Math.max(
                relativeError, StallCheck.MIN_LIKELIHOOD_GAIN / getSums().residualCount());
        if (stallReference - value > 2 * minDecrease * value) {
            stallReference = value;
            stalledStepCount = 0;
        } else if (hessianPoint != null && predictedDecrease < minDecrease) {
            stalledStepCount++;
        }
        return stalledStepCount > MAX_STALLED_STEP_COUNT;
    }

    /** Returns whether the last steps, with the Hessian of the rows, gained nothing measurable. */
    boolean isStalled() {
        return stalledStepCount > MAX_STALLED_STEP_COUNT;
    }

    /** Returns whether the rounding errors of a gradient in doubles can exceed the tolerance of the step at which the run has converged. */
    boolean hasNoisyLastStep() {
        return !createRoundingCheck().isCancellationNegligible(requireNonNull(lastStep));
    }

    /** Returns false where the values dwarf the residuals so far that a Hessian from differences in doubles is noise. */
    boolean canUseDoubles(Step step) {
        LocalModel model = step.model();
        return !RoundingCheck.predictsFailure(
                transform,
                getSums().residualCount(),
                model.getPoint(),
                model.getSumOfSquares().value());
    }

    double getStartValue() {
        return startValue;
    }

    /** Returns the sums at the optimizer's current point. */
    LikelihoodSums getSums() {
        return requireNonNull(accepted).sums;
    }

    /**
     * Returns whether each coefficient is near enough to the minimum, if {@code relativeStepError} of the Newton {@code step} may have any direction.
     * That error and the boundary mismatch are in standard errors, which can far exceed a coefficient that is near 0 or a mean that is hardly determined.
     */
    private boolean boundsCoefficients(Step step, double relativeStepError) {
        double predictedDecrease =
                Math.abs(step.model().getObjective().moveBy(step.vector()).value());
        double distance = getSums().boundaryMismatch()
                + relativeStepError
                        * Math.sqrt(2 * predictedDecrease * (double) getSums().residualCount());
        return createRoundingCheck().isDistanceNegligible(step, distance / MAX_ERROR_PER_TOLERANCE);
    }

    private double estimateRelativeError(LocalModel model) {
        if (precision == Precision.DOUBLE) {
            return NewtonOptimizer.SUMMATION_ERROR + createRoundingCheck().estimateSumError(model);
        }
        return likelihood.roundsValues()
                ? NewtonOptimizer.SUMMATION_ERROR + createRoundingCheck().estimateValueError(model)
                : COMPENSATED_ERROR;
    }

    private RoundingCheck createRoundingCheck() {
        return new RoundingCheck(transform, getSums().residualCount(), getSums()::boundaryMismatch);
    }

    private Quadratic computeExpansion(LocalModel model) {
        Sample center = requireNonNull(accepted);
        DD[] gradient = center.expansion.preciseGradient();
        Optional<DD[][]> measured = findRowExpansion(center.coefficients).map(RowExpansion::hessian);
        DD[][] hessian = gradient.length == 0 ? new DD[0][] : measured.orElseGet(() -> computeHessian(model, gradient));
        hessianRadius = HESSIAN_RADIUS;
        accepted = new Sample(
                center.coefficients,
                center.sums,
                new Quadratic(center.expansion.preciseValue(), gradient, hessian),
                HessianEstimate.of(hessian),
                measured.isPresent());
        hessianPoint = model.getPoint();
        return accepted.expansion.moveBy(
                subtractVectors(transform.toPreciseCoefficients(hessianPoint), center.coefficients));
    }

    private Optional<RowExpansion> findRowExpansion(DD[] coefficients) {
        if (!allowsRowExpansion) {
            return Optional.empty();
        }
        Sample current = requireNonNull(accepted);
        Optional<RowExpansion> found = RowExpansion.find(
                likelihood,
                transform,
                coefficients,
                current.expansion.moveBy(subtractVectors(coefficients, current.coefficients)),
                current.sums.residualCount());
        allowsRowExpansion = found.map(RowExpansion::hessian).isPresent();
        return found;
    }

    /** A move changes the curvature of a flat direction by about its length times the root of that curvature. */
    private static double computeHessianRadius(LocalModel model) {
        DD[][] hessian = model.getObjective().preciseHessian();
        Cholesky factorization = new Cholesky(hessian, 0);
        if (!factorization.isPositiveDefinite()) {
            return HESSIAN_RADIUS;
        }
        double inverseTrace = 1;
        for (int i = 0; i < hessian.length; i++) {
            DD[] column = factorization.computeInverseFactor(i);
            inverseTrace += DoubleDoubles.computeDot(column, column).hi();
        }
        return Math.max(HESSIAN_RADIUS, RADIUS_PER_ROOT_OF_CURVATURE / Math.sqrt(inverseTrace));
    }

    /** No evaluator bounds the noise of its gradient well enough to choose a step, so the differences measure it. */
    private DD[][] computeHessian(LocalModel model, DD[] gradient) {
        DifferenceHessian.Result result = computeDifferences(model, gradient, usesCentralDifferences);
        if (result.asymmetry() > DifferenceHessian.MAX_ASYMMETRY && precision == Precision.DOUBLE) {
            DifferenceHessian.Result other = computeDifferences(model, gradient, !usesCentralDifferences);
            if (other.asymmetry() < result.asymmetry()) {
                usesCentralDifferences = !usesCentralDifferences;
                return other.hessian();
            }
        }
        return result.hessian();
    }

    private DifferenceHessian.Result computeDifferences(LocalModel model, DD[] gradient, boolean isCentral) {
        DifferenceHessian differences = new DifferenceHessian(
                transform,
                model,
                transform.toPreciseCoefficients(model.getPoint()),
                precision,
                Math.max(createRoundingCheck().computeCancellation(model), likelihood.getValueCancellation()),
                isCentral);
        List<DD[]> gradients = likelihood.evaluateAll(differences.getCandidates(), precision).stream()
                .map(LikelihoodSums::computeGeneralizedGradient)
                .toList();
        return differences.computeHessian(gradient, gradients);
    }

    private HessianEstimate estimateHessian(DD[] coefficients, DD value, DD[] gradient) {
        if (accepted == null) {
            if (startExpansion == null) {
                return HessianEstimate.of(DoubleDoubles.createZeroMatrix(transform.getDimension()));
            }
            DD[][] hessian = HessianEstimate.scaleHessian(startExpansion, value);
            // If the first step is negligible, so is the effect of the gaps.
            return filledSeries == HessianSource.NONE
                    ? HessianEstimate.of(hessian)
                    : new HessianEstimate(hessian, hessian, 0);
        }
        if (!updatesHessian) {
            return accepted.estimate;
        }
        Quadratic filled = accepted.estimate.filledHessian() == null
                ? null
                : filledSeries.findExpansion(DoubleDoubles.getHighParts(coefficients));
        return accepted.estimate.advance(
                subtractVectors(coefficients, accepted.coefficients),
                subtractVectors(gradient, accepted.expansion.preciseGradient()),
                filled == null ? null : HessianEstimate.scaleHessian(filled, value));
    }
}
