package io.arimadb.model.draw;

import io.arimadb.model.FittedModel;
import io.arimadb.model.gaps.GapFill;
import io.arimadb.model.gaps.Seasons;
import java.util.stream.IntStream;

/** The rows that a {@link GapFill} of {@link GapFill.Kind#DRAW} gives a gap, and how a fit discounts them. */
public final class DrawnGaps {
    private static final int MIN_LENGTH_LIMIT = 32;
    private static final int MAX_LENGTH_LIMIT = 1024;
    private static final int MIN_SECTIONED_READING_COUNT = 1 << 18;

    private DrawnGaps() {}

    /** A single gap fills at most a quarter of a short series. The limit changes only when {@code readingCount} doubles. */
    public static GapFill createFill(Seasons seasons, long readingCount) {
        int limit = Math.clamp(Long.highestOneBit(readingCount) / 4, MIN_LENGTH_LIMIT, MAX_LENGTH_LIMIT);
        return new GapFill(GapFill.Kind.DRAW, seasons, limit, readingCount >= MIN_SECTIONED_READING_COUNT);
    }

    /** Returns the number of rows for a gap of {@code missingCount} readings. */
    public static long getLength(GapFill fill, long missingCount) {
        return missingCount <= getMaxLength(fill)
                ? missingCount
                : getBreakLength(fill) + Math.floorMod(missingCount - getBreakLength(fill), fill.getPeriod());
    }

    /** Returns whether the gap is a break, or would be one without seasons. */
    public static boolean canShift(GapFill fill, long missingCount) {
        return fill.kind() == GapFill.Kind.DRAW && missingCount > fill.maxGapLength();
    }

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

    /** Returns the least number of rows for a break. */
    static int getBreakLength(GapFill fill) {
        return getMaxLength(fill) / 4;
    }

    static boolean isBreak(GapFill fill, long missingCount) {
        return canShift(fill, missingCount) && fill.getLength(missingCount) < missingCount;
    }

    /** A break has at least two seasons, so that its sides can be compared at equal phases. */
    private static int getMaxLength(GapFill fill) {
        return Math.max(fill.maxGapLength(), 8 * fill.getPeriod());
    }
}
