package io.arimadb.model.summary;

import com.google.common.primitives.Doubles;
import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.FilterEnergies;
import io.arimadb.model.series.StatisticKey;
import java.util.Arrays;
import java.util.List;

/** The total of {@link FirstLevel} over a series, which one pass computes for all its fits. */
public final class FirstLevelSums {
    private static final Differencing ONCE = new Differencing(List.of(1));
    private static final Differencing TWICE = new Differencing(List.of(1, 1));
    /** Products that are derived from those with one difference less have a rounding error in proportion to the energy of those. */
    private static final double MAX_ENERGY_RATIO = 4;

    /** Bounds the work that is wasted if the search fails on its rows. */
    private static final int MAX_LISTED_COUNT = 4;

    private record CacheKey(Differencing differencing, double center) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return (long) FirstLevel.RESULT_LENGTH * Double.BYTES;
        }
    }

    private FirstLevelSums() {}

    /** Returns the differencings whose first level a search of {@code orders} usually needs. Two differences derive from one. */
    public static List<Differencing> listDifferencings(List<Order> orders) {
        return orders.stream()
                .map(Differencing::of)
                .map(differencing -> differencing.equals(TWICE) ? ONCE : differencing)
                .distinct()
                .limit(MAX_LISTED_COUNT)
                .toList();
    }

    /** Returns how many of a series' first rows determine the center of its summary. */
    public static int countCenterRows(Differencing differencing) {
        return SeriesSummary.CENTER_SAMPLE_SIZE + differencing.getLag();
    }

    /** Returns the task of the first level of a series that begins with {@code firstRows}, at least {@link #countCenterRows}. */
    public static SummaryTask createTask(Differencing differencing, double[] firstRows) {
        double center = SeriesSummary.chooseCenter(differencing.apply(firstRows.clone()));
        return new SummaryTask(differencing, FirstLevel.LAG_COUNT, center, null);
    }

    /** Returns the energies of the differenced series minus its summary's center. */
    public static FilterEnergies getEnergies(ChunkedSeries series, Differencing differencing) {
        double center =
                SeriesSummary.of(series, differencing, FirstLevel.LAG_COUNT).getCenter();
        FilterEnergies energies = FilterEnergies.createEmpty();
        // The first chunk counts the rows that the differencing consumes, which a range of negative length cancels.
        energies.append(
                FilterEnergies.decodeRange(getSums(series, differencing, center)),
                FilterEnergies.computePowers(-differencing.getLag()),
                FilterEnergies.computePowers(0));
        return energies;
    }

    /** Returns the {@link LaggedProducts} of a series that is not held whole, for at most the first level's lags. */
    static double[] getProducts(ChunkedSeries series, Differencing differencing, int lagCount, double center) {
        // An order with two differences reads the summary with one in any case: see ModalObjective.
        if (differencing.equals(TWICE) && center == 0 && lagCount == FirstLevel.LAG_COUNT) {
            SeriesSummary once = SeriesSummary.of(series, ONCE, lagCount);
            double[] products = once.getProducts();
            if (products[0] < MAX_ENERGY_RATIO * 2 * (products[0] - products[1])) {
                return differenceProducts(series, once);
            }
        }
        double[] sums = getSums(series, differencing, center);
        return Doubles.concat(Arrays.copyOf(sums, lagCount), new double[] {sums[FirstLevel.SUM_INDEX]});
    }

    /**
     * The products {@code 2 c[k] - c[k - 1] - c[k + 1]} are those of the differences of a series with a zero added at each end. So they
     * include two more values: its first, and minus its last.
     */
    private static double[] differenceProducts(ChunkedSeries series, SeriesSummary once) {
        double[] products = getSums(series, ONCE, once.getCenter());
        double[] head = once.getCenteredHead();
        double[] tail = once.getReversedTail();
        double[] result = new double[FirstLevel.LAG_COUNT + 1];
        result[0] = 2 * (products[0] - products[1]) - head[0] * head[0] - tail[0] * tail[0];
        for (int lag = 1; lag < FirstLevel.LAG_COUNT; lag++) {
            result[lag] = (products[lag] - products[lag - 1])
                    + (products[lag] - products[lag + 1])
                    - head[0] * (head[lag] - head[lag - 1])
                    - tail[0] * (tail[lag] - tail[lag - 1]);
        }
        result[FirstLevel.LAG_COUNT] = tail[0] - head[0];
        return result;
    }

    private static double[] getSums(ChunkedSeries series, Differencing differencing, double center) {
        SummaryTask task = new SummaryTask(differencing, FirstLevel.LAG_COUNT, center, null);
        return series.memoize(
                new CacheKey(differencing, center),
                double[].class,
                () -> series.runTask(task, List.of()).sums());
    }
}
