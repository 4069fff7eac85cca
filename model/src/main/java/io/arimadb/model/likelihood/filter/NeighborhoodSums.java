package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.DoubleDoubles.computeDot;
import static io.arimadb.model.DoubleDoubles.getHighParts;
import static io.arimadb.model.DoubleDoubles.subtractVectors;

import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.Neighborhood;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;
import org.hipparchus.util.MathArrays;

/**
 * What a {@link NeighborhoodTask} sums besides the center's {@link SeededSums}: the change of both gradients from the center to each neighbor. A chunk may
 * <i>omit</i> that of the log determinant. The <i>sampled</i> chunks stand for those, scaled so that their log determinants agree. Not thread-safe.
 */
public final class NeighborhoodSums {
    /** The mean over the neighbors, on the chunks that evaluate them. */
    private static final int ROUNDING_ERROR = 0;

    private static final int OMITTED_LOG_DETERMINANT = 1;
    private static final int SAMPLED_LOG_DETERMINANT = 2;
    private static final int SCALAR_COUNT = 3;

    // Vectors of the coefficients' length follow: two for the center, and three for each neighbor.
    private static final int OMITTED_GRADIENT = 0;
    private static final int SAMPLED_GRADIENT = 1;
    private static final int SSE_CHANGE = 2;
    private static final int LOG_DETERMINANT_CHANGE = 3;
    private static final int SAMPLED_CHANGE = 4;
    private static final int VECTORS_PER_NEIGHBOR = 3;

    private final int coefficientCount;
    private final double[] sums;

    /** Takes ownership of {@code sums}, which has {@link #getSumCount} elements. */
    public NeighborhoodSums(int coefficientCount, double[] sums) {
        this.coefficientCount = coefficientCount;
        this.sums = sums;
    }

    public static int getSumCount(int coefficientCount, int neighborCount) {
        return SCALAR_COUNT + coefficientCount * (SSE_CHANGE + VECTORS_PER_NEIGHBOR * neighborCount);
    }

    public double[] getSums() {
        return sums;
    }

    public void addSseChange(int neighbor, DD[] change) {
        addVector(SSE_CHANGE + VECTORS_PER_NEIGHBOR * neighbor, 1, change);
    }

    void addRoundingError(double error) {
        sums[ROUNDING_ERROR] += error;
    }

    /**
     * @param gradients of the log determinant at each neighbor
     * @param sampleWeight the expected number of omitting chunks that this one stands for
     */
    public void addLogDeterminants(LikelihoodSums center, List<DD[]> gradients, double sampleWeight) {
        sums[SAMPLED_LOG_DETERMINANT] += sampleWeight * center.logDeterminant().hi();
        addVector(SAMPLED_GRADIENT, sampleWeight, center.logDeterminantGradient());
        for (int i = 0; i < gradients.size(); i++) {
            DD[] change = subtractVectors(gradients.get(i), center.logDeterminantGradient());
            addVector(LOG_DETERMINANT_CHANGE + VECTORS_PER_NEIGHBOR * i, 1, change);
            addVector(SAMPLED_CHANGE + VECTORS_PER_NEIGHBOR * i, sampleWeight, change);
        }
    }

    public void omitLogDeterminant(LikelihoodSums center) {
        sums[OMITTED_LOG_DETERMINANT] += center.logDeterminant().hi();
        addVector(OMITTED_GRADIENT, 1, center.logDeterminantGradient());
    }

    /** Converts the totals of all chunks. {@code steps} lead from the {@code center} to the neighbors. */
    public Neighborhood toNeighborhood(LikelihoodSums center, List<DD[]> steps) {
        boolean hasOmissions = sums[OMITTED_LOG_DETERMINANT] != 0;
        double ratio = hasOmissions ? sums[OMITTED_LOG_DETERMINANT] / sums[SAMPLED_LOG_DETERMINANT] : 0;
        double[] omitted = getHighParts(readVector(OMITTED_GRADIENT));
        double relativeError = hasOmissions
                ? MathArrays.distance(omitted, MathArrays.scale(ratio, getHighParts(readVector(SAMPLED_GRADIENT))))
                        / MathArrays.safeNorm(omitted)
                : 0;
        if (!Double.isFinite(relativeError)
                || Conditioning.exceedsRoundingLimit(center.withRounding(center.precision(), sums[ROUNDING_ERROR]))) {
            return new Neighborhood(center, List.of(), List.of());
        }
        return new Neighborhood(
                center, listNeighbors(center, steps, ratio), listNeighbors(center, steps, ratio * (1 + relativeError)));
    }

    private List<LikelihoodSums> listNeighbors(LikelihoodSums center, List<DD[]> steps, double ratio) {
        return IntStream.range(0, steps.size())
                .mapToObj(i -> center.add(new LikelihoodSums(
                        computeDot(center.sseGradient(), steps.get(i)),
                        computeDot(center.logDeterminantGradient(), steps.get(i)),
                        0,
                        readVector(SSE_CHANGE + VECTORS_PER_NEIGHBOR * i),
                        Matrices.addMultiple(
                                readVector(LOG_DETERMINANT_CHANGE + VECTORS_PER_NEIGHBOR * i),
                                readVector(SAMPLED_CHANGE + VECTORS_PER_NEIGHBOR * i),
                                DD.of(ratio)),
                        0)))
                .toList();
    }

    private void addVector(int position, double factor, DD[] vector) {
        for (int i = 0; i < coefficientCount; i++) {
            sums[SCALAR_COUNT + position * coefficientCount + i] += factor * vector[i].hi();
        }
    }

    private DD[] readVector(int position) {
        return IntStream.range(0, coefficientCount)
                .mapToObj(i -> DD.of(sums[SCALAR_COUNT + position * coefficientCount + i]))
                .toArray(DD[]::new);
    }
}
