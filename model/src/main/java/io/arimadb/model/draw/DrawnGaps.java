package io.arimadb.model.draw;

import io.arimadb.model.FittedModel;
import java.util.stream.IntStream;

/** Discounts the drawn rows of a fit. */
public final class DrawnGaps {
    private DrawnGaps() {}

    /**
     * Returns {@code model} for the {@code readingCount} rows that are not drawn. A drawn row has a residual of the same variance,
     * but carries no information, and its noise adds to the variance of the coefficients.
     */
    public static FittedModel discountRows(FittedModel model, long readingCount, long gapCount) {
        double[] errorFactors = GapInformation.computeErrorFactors(
                model.order(), model.coefficients(), (double) gapCount / (double) model.rowCount());
        int conditioningCount = model.order().getConditioningRowCount();
        double share = (double) (readingCount - conditioningCount) / (double) (model.rowCount() - conditioningCount);
        return new FittedModel(
                model.order(),
                model.coefficients(),
                IntStream.range(0, model.standardErrors().length)
                        .mapToDouble(
                                i -> model.standardErrors()[i] * errorFactors[i] * Math.sqrt(1 / share + 1 - share))
                        .toArray(),
                readingCount,
                model.sums().adjustRows(readingCount - model.rowCount(), share),
                model.atBoundary(),
                model.iterationCount(),
                model.passCount(),
                model.lastValues(),
                model.lastResiduals());
    }
}
