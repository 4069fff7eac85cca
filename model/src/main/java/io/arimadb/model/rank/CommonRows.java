package io.arimadb.model.rank;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.primitives.Ints;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.summary.Residuals;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;

/**
 * The rows on which a search's fits are compared: those after the longest conditioning prefix of any complete fit. Which
 * fits will complete is unknown when one ends, so each is measured from every row at which the comparison can start.
 */
public final class CommonRows {
    /** A smaller share of a sum of squares is the rounding error of a subtraction. */
    private static final double MIN_REMAINING_SHARE = 1e-12;

    private final NavigableSet<Integer> startRowIndexes;

    private record CacheKey(int rowCount) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return (long) rowCount * Double.BYTES;
        }
    }

    /** @param orders all orders of the search, including those that have an outcome already */
    public CommonRows(List<Order> orders) {
        startRowIndexes = ImmutableSortedSet.copyOf(
                orders.stream().map(Order::getConditioningRowCount).toList());
    }

    /**
     * Returns the sum of the squared residuals of {@code model} from each possible start row to the end of
     * {@code series}. Reads only the rows before the last start row.
     *
     * @param drawnRowCount the rows of {@code series} that {@code model} has discounted. Each sum is discounted likewise, by
     *     a share that does not depend on the order
     */
    public SortedMap<Integer, Double> computeSumsOfSquares(
            FittedModel model, ChunkedSeries series, long drawnRowCount) {
        NavigableSet<Integer> possibleStarts = startRowIndexes.headSet(Ints.saturatedCast(model.rowCount()), false);
        int row = model.order().getConditioningRowCount();
        int headLength = possibleStarts.last();
        double[] residuals = headLength == row ? new double[0] : computeFirstResiduals(model, series, headLength);
        ImmutableSortedMap.Builder<Integer, Double> sums = ImmutableSortedMap.naturalOrder();
        double totalSum = model.sumOfSquares() + model.getResidualVariance() * (double) drawnRowCount;
        double headSum = 0;
        for (int start : possibleStarts.tailSet(row)) {
            for (; row < start; row++) {
                headSum += residuals[row] * residuals[row];
            }
            double readingShare =
                    (double) (model.rowCount() - start) / (double) (model.rowCount() - start + drawnRowCount);
            sums.put(start, readingShare * Math.max(totalSum - headSum, MIN_REMAINING_SHARE * totalSum));
        }
        return sums.buildOrThrow();
    }

    private static double[] computeFirstResiduals(FittedModel model, ChunkedSeries series, int rowCount) {
        double[] head = series.memoize(new CacheKey(rowCount), double[].class, () -> series.readValues(0, rowCount));
        return new Residuals(model, LocalSeries.of(head, 1)).readValues(0, rowCount);
    }
}
