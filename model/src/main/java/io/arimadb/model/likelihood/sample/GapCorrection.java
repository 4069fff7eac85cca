package io.arimadb.model.likelihood.sample;

import com.google.common.primitives.Doubles;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.LikelihoodSums;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/**
 * A sample's estimate of what the gaps add to the sums of the filled series. The gradients have no element for a mean.
 *
 * @param sseVariance the sum over the chunks of the squared difference between {@code sse} and that of the task's first candidate, which bounds the variance
 *     of that difference; for the first candidate, of {@code sse} itself
 * @param logDeterminantVariance likewise
 */
public record GapCorrection(
        double sse,
        double logDeterminant,
        double[] sseGradient,
        double[] logDeterminantGradient,
        double sseVariance,
        double logDeterminantVariance) {
    private static final int SCALAR_COUNT = 4;

    static int getPackedLength(int coefficientCount) {
        return SCALAR_COUNT + 2 * coefficientCount;
    }

    static GapCorrection createZero(int coefficientCount) {
        return unpack(new double[getPackedLength(coefficientCount)]);
    }

    static GapCorrection unpack(double[] sums) {
        int middle = (SCALAR_COUNT + sums.length) / 2;
        return new GapCorrection(
                sums[0],
                sums[1],
                Arrays.copyOfRange(sums, SCALAR_COUNT, middle),
                Arrays.copyOfRange(sums, middle, sums.length),
                sums[2],
                sums[3]);
    }

    /** Returns the sums of one chunk, with the squared differences from {@code reference}. */
    double[] pack(GapCorrection reference) {
        double sseDifference = sse - reference.sse;
        double logDeterminantDifference = logDeterminant - reference.logDeterminant;
        return Doubles.concat(
                new double[] {
                    sse,
                    logDeterminant,
                    sseDifference * sseDifference,
                    logDeterminantDifference * logDeterminantDifference
                },
                sseGradient,
                logDeterminantGradient);
    }

    GapCorrection scaleLogDeterminant(double factor) {
        return new GapCorrection(
                sse,
                factor * logDeterminant,
                sseGradient,
                MathArrays.scale(factor, logDeterminantGradient),
                sseVariance,
                factor * factor * logDeterminantVariance);
    }

    /** Returns the likelihood's sums on {@code readingCount} readings, given those of the filled series. */
    public LikelihoodSums correctSums(DD filledSse, DD[] filledGradient, long readingCount) {
        int count = filledGradient.length;
        DD[] zeros = DoubleDoubles.createZeros(count);
        return new LikelihoodSums(filledSse, DD.ZERO, readingCount, filledGradient, zeros, 0)
                .add(new LikelihoodSums(
                        DD.of(sse),
                        DD.of(logDeterminant),
                        0,
                        DoubleDoubles.fromDoubles(Arrays.copyOf(sseGradient, count)),
                        DoubleDoubles.fromDoubles(Arrays.copyOf(logDeterminantGradient, count)),
                        0));
    }

    /** Bounds the standard error of the first candidate's log-likelihood, or of another's difference from that. */
    public double estimateError(double residualVariance) {
        return (Math.sqrt(sseVariance) / residualVariance + Math.sqrt(logDeterminantVariance)) / 2;
    }
}
