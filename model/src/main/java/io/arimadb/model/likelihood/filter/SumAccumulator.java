package io.arimadb.model.likelihood.filter;

import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.filter.FilterBuffers.Sum;
import java.util.Arrays;
import org.apache.commons.numbers.core.DD;

/** Collects the sums of a backward sweep, block by block, so that their rounding error does not grow with the row count. */
final class SumAccumulator {
    private static final DD LOG_2 = DD.ofSum(0.6931471805599453, 2.3190468138462996e-17);

    /** A large variance takes many steps to grow. */
    private static final int VARIANCE_SAMPLE_INTERVAL = 4;

    private final FilterModel model;
    private final FilterBuffers buffers;
    private final int size;
    private final int determinantIndex;
    private final WeightGradient sseGradient;
    private final WeightGradient logDeterminantGradient;
    private DD sse = DD.ZERO;
    private double roundingError;
    private long determinantExponent;
    private long readingCount;
    private long uncertainLagCount;

    SumAccumulator(FilterModel model, FilterBuffers buffers) {
        this.model = model;
        this.buffers = buffers;
        size = model.shape.getSize();
        determinantIndex = Sum.DETERMINANT.getIndex(size);
        sseGradient = new WeightGradient(size);
        logDeterminantGradient = new WeightGradient(size);
        Arrays.fill(buffers.sums, 0);
        for (int lane = 0; lane < buffers.laneCount; lane++) {
            buffers.writeNumber(buffers.sums, determinantIndex, lane, DD.ONE);
        }
    }

    /** Moves the exponent out of each lane's product of variances, which saves a logarithm for each row. */
    void normalizeDeterminants() {
        for (int lane = 0; lane < buffers.laneCount; lane++) {
            int offset = buffers.getOffset(determinantIndex, lane);
            int exponent = Math.getExponent(buffers.sums[offset]);
            determinantExponent += exponent;
            double scale = Double.longBitsToDouble((long) (Double.MAX_EXPONENT - exponent) << (Double.PRECISION - 1));
            for (int part = 0; part < buffers.precision.getWidth(); part++) {
                buffers.sums[offset + part * buffers.laneCount] *= scale;
            }
        }
    }

    /**
     * Adds the rounding error of a tile with the full covariance, after its backward sweep. The covariance keeps the absolute error
     * of its largest elements when readings reduce it, and the information is the log determinant's derivative by it.
     */
    void addRoundingError(int firstStep, int stepCount) {
        int tapeStride = model.shape.getTapeStride();
        for (int lane = 0; lane < buffers.laneCount; lane++) {
            double variance = 0;
            for (int step = firstStep + stepCount - 1; step >= firstStep; step -= VARIANCE_SAMPLE_INTERVAL) {
                variance = Math.max(variance, buffers.tape[buffers.getOffset(step * tapeStride + 1, lane)]);
            }
            variance = Math.max(variance, buffers.tape[buffers.getOffset(firstStep * tapeStride + 1, lane)]);
            double information = 0;
            for (int i = 0; i < size; i++) {
                int offset = buffers.getOffset(Boundary.getPackedIndex(size, i, i), lane);
                information = Math.max(information, buffers.adjoint[offset]);
            }
            roundingError += Math.ulp(1.0) * variance * information;
        }
    }

    void addSegmentStart(SegmentStart start, Boundary adjoint) {
        start.addGradients(adjoint, sseGradient, logDeterminantGradient);
        uncertainLagCount += start.countUncertainLags();
    }

    /** Takes the sums of a block with {@code blockReadingCount} readings out of the buffers. */
    void addBlock(int blockReadingCount) {
        readingCount += blockReadingCount;
        sse = sse.subtract(takeSum(Sum.NEGATED_SSE.getIndex(size)));
        sseGradient.byMean =
                sseGradient.byMean.add(takeSum(Sum.SSE_BY_MEAN.getIndex(size)).multiply(-2));
        takeSums(Sum.SSE_BY_AR, -2, sseGradient.byAr);
        takeSums(Sum.SSE_BY_INTEGRATED_AR, -2, sseGradient.byIntegratedAr);
        takeSums(Sum.SSE_BY_MA, -2, sseGradient.byMa);
        takeSums(Sum.LOG_DETERMINANT_BY_INTEGRATED_AR, 2, logDeterminantGradient.byIntegratedAr);
        takeSums(Sum.LOG_DETERMINANT_BY_MA, 2, logDeterminantGradient.byMa);
    }

    LikelihoodSums getSums() {
        DD mantissa = DD.ONE;
        for (int lane = 0; lane < buffers.laneCount; lane++) {
            mantissa = mantissa.multiply(buffers.readNumber(buffers.sums, determinantIndex, lane));
        }
        DD logDeterminant = LOG_2.multiply(DD.of(determinantExponent))
                .add(StrictMath.log(mantissa.hi()))
                .add(mantissa.lo() / mantissa.hi())
                .subtract(DD.of(uncertainLagCount).multiply(StrictMath.log(LikelihoodSpec.LAG_VARIANCE)));
        return new LikelihoodSums(
                logDeterminant.isFinite() ? sse : DD.of(Double.NaN),
                logDeterminant,
                readingCount - uncertainLagCount,
                sseGradient.toCoefficientGradient(model),
                logDeterminantGradient.toCoefficientGradient(model),
                0,
                model.precision,
                roundingError);
    }

    private void takeSums(Sum sum, int factor, DD[] totals) {
        for (int i = 0; i < size; i++) {
            totals[i] = totals[i].add(takeSum(sum.getIndex(size) + i).multiply(factor));
        }
    }

    private DD takeSum(int index) {
        DD sum = DD.ZERO;
        for (int lane = 0; lane < buffers.laneCount; lane++) {
            sum = sum.add(buffers.readNumber(buffers.sums, index, lane));
        }
        Arrays.fill(buffers.sums, buffers.getOffset(index, 0), buffers.getOffset(index + 1, 0), 0);
        return sum;
    }
}
