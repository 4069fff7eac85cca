package io.arimadb.model.likelihood;

import com.google.common.collect.Comparators;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.Precision;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/**
 * The terms of a likelihood, with their gradients by the coefficients. A fit minimizes {@code residualCount * ln(sse) +
 * logDeterminant}. The SSE is not finite if the recurrence overflows, or if a stationary start has a non-stationary model.
 *
 * @param sse the sum of the squared innovations, each divided by its variance relative to the residual variance
 * @param logDeterminant the sum of the logarithms of those variances
 * @param residualCount the number of readings after the lag rows, less one for each lag row with a prior variance; see {@link #restoreLags}
 * @param boundaryMismatch the relative mismatch of the states between chunks and lanes: 0 without either, and infinite if
 *     they did not converge, which makes the other components meaningless
 * @param precision the arithmetic that these coefficients turned out to need
 * @param roundingError an estimate of the error that doubles leave in {@code logDeterminant}, or 0
 */
public record LikelihoodSums(
        DD sse,
        DD logDeterminant,
        long residualCount,
        DD[] sseGradient,
        DD[] logDeterminantGradient,
        double boundaryMismatch,
        Precision precision,
        double roundingError) {
    public LikelihoodSums(
            DD sse,
            DD logDeterminant,
            long residualCount,
            DD[] sseGradient,
            DD[] logDeterminantGradient,
            double boundaryMismatch) {
        this(
                sse,
                logDeterminant,
                residualCount,
                sseGradient,
                logDeterminantGradient,
                boundaryMismatch,
                Precision.DOUBLE,
                0);
    }

    /** Returns the sums of no rows. */
    public static LikelihoodSums createZero(int coefficientCount) {
        DD[] zeros = DoubleDoubles.createZeros(coefficientCount);
        return new LikelihoodSums(DD.ZERO, DD.ZERO, 0, zeros, zeros, 0);
    }

    /** Returns sums that have not been computed, and that no optimizer accepts. */
    public static LikelihoodSums createRejected(int coefficientCount) {
        return createZero(coefficientCount).withBoundaryMismatch(Double.POSITIVE_INFINITY);
    }

    public LikelihoodSums add(LikelihoodSums other) {
        return addMultiple(other, 1);
    }

    public LikelihoodSums subtract(LikelihoodSums other) {
        return addMultiple(other, -1);
    }

    /** Undoes what the prior variances of {@code lagCount} lag rows have subtracted, for rows that no reading determines. */
    public LikelihoodSums restoreLags(long lagCount) {
        DD[] zeros = DoubleDoubles.createZeros(sseGradient.length);
        DD logVariances = DD.of(lagCount).multiply(StrictMath.log(LikelihoodSpec.LAG_VARIANCE));
        return add(new LikelihoodSums(DD.ZERO, logVariances, lagCount, zeros, zeros, 0));
    }

    public LikelihoodSums withBoundaryMismatch(double value) {
        return new LikelihoodSums(
                sse,
                logDeterminant,
                residualCount,
                sseGradient,
                logDeterminantGradient,
                value,
                precision,
                roundingError);
    }

    public LikelihoodSums withRounding(Precision usedPrecision, double error) {
        return new LikelihoodSums(
                sse,
                logDeterminant,
                residualCount,
                sseGradient,
                logDeterminantGradient,
                boundaryMismatch,
                usedPrecision,
                error);
    }

    /** Returns the residual variance that maximizes the likelihood. */
    public double getResidualVariance() {
        return sse.hi() / residualCount;
    }

    /** Returns the log-likelihood at {@link #getResidualVariance}. */
    public double getLogLikelihood() {
        return -0.5 * (residualCount * (1 + StrictMath.log(2 * Math.PI * getResidualVariance())) + logDeterminant.hi());
    }

    /** Returns {@code sse exp(logDeterminant / residualCount)}, whose minimum maximizes the likelihood. */
    public DD computeGeneralizedSse() {
        return sse.multiply(computeDeterminantFactor());
    }

    /** Returns the gradient of {@link #computeGeneralizedSse}. */
    public DD[] computeGeneralizedGradient() {
        DD weight = sse.divide((double) residualCount);
        DD factor = computeDeterminantFactor();
        DD[] gradient = new DD[sseGradient.length];
        Arrays.setAll(
                gradient,
                i -> sseGradient[i]
                        .add(logDeterminantGradient[i].multiply(weight))
                        .multiply(factor));
        return gradient;
    }

    /** Returns NaN, which the optimizer never accepts, if the boundary states did not converge. */
    private DD computeDeterminantFactor() {
        return Double.isInfinite(boundaryMismatch)
                ? DD.of(Double.NaN)
                : DD.ofSum(1, StrictMath.expm1(logDeterminant.hi() / residualCount));
    }

    private LikelihoodSums addMultiple(LikelihoodSums other, int factor) {
        return new LikelihoodSums(
                sse.add(other.sse.multiply(factor)),
                logDeterminant.add(other.logDeterminant.multiply(factor)),
                residualCount + factor * other.residualCount,
                addMultiple(sseGradient, other.sseGradient, factor),
                addMultiple(logDeterminantGradient, other.logDeterminantGradient, factor),
                Math.max(boundaryMismatch, other.boundaryMismatch),
                Comparators.max(precision, other.precision),
                roundingError + factor * other.roundingError);
    }

    private static DD[] addMultiple(DD[] left, DD[] right, int factor) {
        DD[] sums = new DD[left.length];
        Arrays.setAll(sums, i -> left[i].add(right[i].multiply(factor)));
        return sums;
    }
}
