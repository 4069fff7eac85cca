package io.arimadb.model.rank;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.arimadb.model.FitOptions;
import io.arimadb.model.FittedModel;
import io.arimadb.model.Order;
import io.arimadb.model.forecast.Innovations;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.summary.Residuals;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;

/**
 * The readings on which a search's fits are compared: all but as many as any complete fit has conditioning rows. Which
 * fits will complete is unknown when one ends, so each is measured from every row at which the comparison can start.
 */
public final class CommonRows {
    /** A smaller share of a sum of squares is the rounding error of a subtraction. */
    private static final double MIN_REMAINING_SHARE = 1e-12;

    private final NavigableSet<Integer> startRowIndexes;

    private final FitOptions options;

    private record CacheKey(int readingCount) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return 2L * readingCount * Double.BYTES;
        }
    }

    /** Creates the rows of a search with the default method. */
    public CommonRows(List<Order> orders) {
        this(orders, FitOptions.DEFAULT);
    }

    /** @param orders all orders of the search, including those that have an outcome already */
    public CommonRows(List<Order> orders, FitOptions options) {
        this.options = options;
        startRowIndexes = ImmutableSortedSet.copyOf(
                orders.stream().map(Order::getConditioningRowCount).toList());
    }

    /**
     * Returns the sum of the squared residuals of {@code model} from each possible start row to the end of
     * {@code series}. Reads only the rows before the last start row. For a likelihood, a start row counts readings, and
     * the sum is that of a complete series with the same likelihood per reading.
     *
     * @param drawnRowCount the rows of {@code series} that {@code model} has discounted. Each sum is discounted likewise, by
     *     a share that does not depend on the order
     */
    public SortedMap<Integer, Double> computeSumsOfSquares(
            FittedModel model, ChunkedSeries series, long drawnRowCount) {
        NavigableSet<Integer> possibleStarts = startRowIndexes.headSet(Ints.saturatedCast(model.rowCount()), false);
        int row = model.order().getConditioningRowCount();
        int headLength = possibleStarts.last();
        if (!options.isSumOfSquares(series.getFilledRowCount())) {
            LikelihoodSpec spec = UndeterminedLags.chooseSpec(series, model.order(), options);
            SeriesRows rows = readHead(series, Math.max(1, headLength));
            LikelihoodHead head = series.callWithMemory(
                    "a Kalman filter",
                    Innovations.estimateBytes(model.order()),
                    () -> new LikelihoodHead(model, spec, rows, options.version()));
            return ImmutableSortedMap.copyOf(Maps.toMap(
                    possibleStarts.tailSet(row),
                    start -> (double) (model.rowCount() - start) * head.computeVarianceAfter(start)));
        }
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
            sums.put(start, readingShare * subtractHead(totalSum, headSum));
        }
        return sums.buildOrThrow();
    }

    static double subtractHead(double totalSum, double headSum) {
        return Math.max(totalSum - headSum, MIN_REMAINING_SHARE * totalSum);
    }

    /** Returns the first rows of {@code series}, up to its reading number {@code readingCount}. */
    private static SeriesRows readHead(ChunkedSeries series, int readingCount) {
        return series.memoize(new CacheKey(readingCount), SeriesRows.class, () -> {
            SeriesRows head = series.readRows(0, readingCount);
            for (int count = readingCount; head.getRowCount() - head.countFilledRows() < readingCount; ) {
                count = (int) Math.min(2L * count, series.getRowCount());
                head = series.readRows(0, count);
            }
            int end = 0;
            for (int count = 0; count < readingCount; end++) {
                count += head.isReading(end) ? 1 : 0;
            }
            return head.slice(0, end);
        });
    }

    private static double[] computeFirstResiduals(FittedModel model, ChunkedSeries series, int rowCount) {
        double[] head = readHead(series, rowCount).values();
        return new Residuals(model, LocalSeries.of(head, 1)).readValues(0, rowCount);
    }
}
