package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.likelihood.LikelihoodSpec.LAG_VARIANCE;
import static io.arimadb.model.likelihood.filter.Matrices.copyFrom;

import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.SeriesRows;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/** The state after the lag rows of a segment, and the part of the gradient that passes through it. */
final class SegmentStart {
    /**
     * A lag row without a reading.
     *
     * @param lag 0 for the last lag row
     * @param weights its weights in the state
     * @param correction the straight line minus the row's value
     * @param variance its prior variance, or 0 if it counts as a reading
     */
    private record MissingLag(int lag, DD[] weights, DD correction, double variance) {}

    private final FilterModel model;
    private final boolean isStationary;
    private final int size;
    private final List<MissingLag> missingLags = new ArrayList<>();

    /** The differenced lag rows, oldest first. A stationary start has none. */
    private final DD[] differences;

    /** The segment must be longer than its lag rows. */
    SegmentStart(FilterModel model, FilterRows rows, long firstRow) {
        this.model = model;
        Order order = model.spec.order();
        isStationary = model.spec.isStationaryStart(firstRow == 0);
        size = model.shape.getSize();
        int lagCount = model.spec.getLagRowCount(firstRow == 0);
        SeriesRows lagRows = rows.readRows(firstRow, lagCount);
        differences = model.differenceValues(lagRows.values());
        // The filled rows of a plain order are on straight lines already.
        double[] lines = order.isSeasonal() && lagRows.countFilledRows() > 0
                ? drawLines(rows, firstRow, lagCount + GapRule.of(order).maxShortLength())
                : lagRows.values();
        for (int lag = 0; lag < lagCount; lag++) {
            int row = lagCount - 1 - lag;
            if (!lagRows.isReading(row)) {
                missingLags.add(new MissingLag(
                        lag,
                        isStationary
                                ? model.computeDifferenceResponse(lag)
                                : copyFrom(model.expanded.getIntegratedArWeights(), lag),
                        DD.ofDifference(lines[row], lagRows.values()[row]),
                        lag < order.getDifferencingLag() ? LAG_VARIANCE : 0));
            }
        }
    }

    /** Returns the number of lag rows that have a prior variance. */
    int countUncertainLags() {
        return (int) missingLags.stream().filter(lag -> lag.variance > 0).count();
    }

    Boundary computeState() {
        DD[] vector = DoubleDoubles.createZeros(size);
        DD[][] covariance =
                isStationary ? model.getStationaryCovariance().getMatrix() : DoubleDoubles.createZeroMatrix(size);
        for (int lag = 0; lag < differences.length; lag++) {
            vector = Matrices.addMultiple(vector, copyFrom(model.expanded.getArWeights(), lag), getDifference(lag));
        }
        for (MissingLag lag : missingLags) {
            vector = Matrices.addMultiple(vector, lag.weights, lag.correction);
            covariance = Matrices.addOuterProduct(covariance, lag.weights, lag.variance);
        }
        return new Boundary(vector, covariance);
    }

    /** Adds to both gradients, given the {@code adjoint} of {@link #computeState}. */
    void addGradients(Boundary adjoint, WeightGradient sse, WeightGradient logDeterminant) {
        DD[] score = adjoint.vector();
        DD[] sseByState = DoubleDoubles.scaleVector(score, DD.of(-2));
        if (isStationary) {
            sse.addCovarianceDerivative(Matrices.addOuterProduct(DoubleDoubles.createZeroMatrix(size), score, -1));
            logDeterminant.addCovarianceDerivative(adjoint.matrix());
        }
        for (int lag = 0; lag < differences.length; lag++) {
            addDelayed(DoubleDoubles.scaleVector(sseByState, getDifference(lag)), lag, sse.byAr);
            DD[] weights = copyFrom(model.expanded.getArWeights(), lag);
            sse.byMean = sse.byMean.subtract(DoubleDoubles.computeDot(weights, sseByState));
        }
        for (MissingLag lag : missingLags) {
            DD smoothedCorrection = lag.correction.add(
                    DoubleDoubles.computeDot(lag.weights, score).multiply(lag.variance));
            addWeightDerivative(lag.lag, DoubleDoubles.scaleVector(sseByState, smoothedCorrection), sse);
            DD[] informedWeights = Matrices.multiply(adjoint.matrix(), lag.weights);
            addWeightDerivative(
                    lag.lag, DoubleDoubles.scaleVector(informedWeights, DD.of(2 * lag.variance)), logDeterminant);
        }
    }

    /** Adds the derivative by the {@link MissingLag#weights} of {@code lag}. */
    private void addWeightDerivative(int lag, DD[] byWeights, WeightGradient gradient) {
        if (!isStationary) {
            addDelayed(byWeights, lag, gradient.byIntegratedAr);
            return;
        }
        DD[] differencing = copyFrom(model.expanded.getDifferencingWeights(), lag);
        for (int i = 0; i < model.shape.arLag(); i++) {
            gradient.byAr[i] =
                    gradient.byAr[i].subtract(DoubleDoubles.computeDot(copyFrom(byWeights, i + 1), differencing));
        }
    }

    private DD getDifference(int lag) {
        return differences[differences.length - 1 - lag];
    }

    private static void addDelayed(DD[] values, int lag, DD[] sums) {
        for (int i = lag; i < sums.length; i++) {
            sums[i] = sums[i].add(values[i - lag]);
        }
    }

    /** Returns the values of up to {@code maxCount} rows, with a straight line across each gap that ends among them. */
    private static double[] drawLines(FilterRows rows, long firstRow, int maxCount) {
        SeriesRows head = rows.readRows(firstRow, (int) Math.min(maxCount, rows.getEndRow() - firstRow));
        double[] lines = Arrays.copyOf(head.values(), head.getRowCount());
        for (int row = 1, previousReading = 0; row < lines.length; row++) {
            if (head.isReading(row)) {
                GapRule.drawLine(
                        lines, previousReading + 1, row - previousReading - 1, lines[previousReading], lines[row]);
                previousReading = row;
            }
        }
        return lines;
    }
}
