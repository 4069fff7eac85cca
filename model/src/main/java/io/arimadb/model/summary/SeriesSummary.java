package io.arimadb.model.summary;

import com.google.common.primitives.Doubles;
import io.arimadb.model.Order;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.StatisticKey;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleFunction;

/**
 * The lagged products of a differenced series, with its first and last values. They determine the sum of squares of every
 * order whose impulse response has decayed by the last lag. A short series is held whole, with all its lags.
 *
 * <p>Callers must not modify the arrays that it returns.
 */
public final class SeriesSummary {
    /** The lag counts that fits use. They are few, so that orders and searches share them. */
    public static final List<Integer> LEVELS = List.of(FirstLevel.LAG_COUNT, 1 << 14, 1 << 18);

    /** Below this many rows per lag, evaluating the rows themselves is no slower than evaluating their summary. */
    public static final int MIN_ROWS_PER_LAG = 4;

    static final int CENTER_SAMPLE_SIZE = 512;

    private final long rowCount;
    private final double center;
    private final double[] products;
    private final double centeredSum;
    private final double[] head;
    private final double[] tail;
    private final double[] centeredHead;
    private final double[] reversedTail;
    private final double[] lastValues;
    private final double magnitude;
    private final Map<Integer, Decomposition> decompositions = new ConcurrentHashMap<>();

    /** The statistics of a series minus those of its {@link Decomposition#edges}, or a multiple of them. */
    public record Interior(double rowCount, double center, double sum, double[] products) {}

    /**
     * A sum of squares is a Toeplitz form in the lagged products, plus terms that depend only on the first and the last
     * values. So it equals the sum of squares of the short series {@code edges} (those values, concatenated) plus the
     * Toeplitz form of {@code interior}.
     */
    public record Decomposition(double[] edges, Interior interior) {}

    /** {@code valueCount} is the lag count, or the row count of a series that is held whole. */
    private record CacheKey(Differencing differencing, boolean isWhole, long valueCount) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return SeriesSummary.estimateBytes(valueCount + differencing.getLag());
        }

        @Override
        public boolean dependsOnChunks() {
            return !isWhole;
        }
    }

    /** Reads {@code count} consecutive values. The array may be shared. */
    interface ValueReader {
        double[] readValues(long firstRowIndex, int count);
    }

    /** @param sumProducts given a center, returns the {@link LaggedProducts} of the series */
    SeriesSummary(
            ValueReader reader,
            long undifferencedRowCount,
            Differencing differencing,
            int lagCount,
            DoubleFunction<double[]> sumProducts) {
        rowCount = undifferencedRowCount - differencing.getLag();
        boolean whole = isHeldWhole(rowCount, lagCount);
        int readCount = whole ? (int) undifferencedRowCount : lagCount + differencing.getLag();
        double[] firstRows = reader.readValues(0, readCount);
        double[] lastRows = whole ? firstRows : reader.readValues(undifferencedRowCount - readCount, readCount);
        lastValues = Arrays.copyOfRange(lastRows, Math.max(0, readCount - 2 * Order.MAX_LAG), readCount);
        magnitude = Math.max(findMagnitude(firstRows), findMagnitude(lastRows));
        head = differencing.apply(firstRows.clone());
        tail = whole ? head : differencing.apply(lastRows.clone());
        center = chooseCenter(head);
        centeredHead = center == 0 ? head : subtractCenter(head);
        reversedTail = LagSequences.reverse(subtractCenter(tail));
        double[] sums =
                whole ? LaggedProducts.compute(head, new double[0], center, head.length) : sumProducts.apply(center);
        products = Arrays.copyOf(sums, sums.length - 1);
        centeredSum = sums[products.length];
    }

    /** Returns the summary that all fits of {@code series} share. Chunks cache their parts of it across versions. */
    public static SeriesSummary of(ChunkedSeries series, Differencing differencing, int lagCount) {
        DoubleFunction<double[]> sumProducts = center -> lagCount <= LEVELS.getFirst()
                ? FirstLevelSums.getProducts(series, differencing, lagCount, center)
                : SummaryTask.sumLongProducts(
                        series, differencing, lagCount, of(series, differencing, LEVELS.getFirst()));
        boolean whole = isHeldWhole(series.getRowCount() - differencing.getLag(), lagCount);
        return series.memoize(
                new CacheKey(differencing, whole, whole ? series.getRowCount() : lagCount),
                SeriesSummary.class,
                () -> new SeriesSummary(series::readValues, series.getRowCount(), differencing, lagCount, sumProducts));
    }

    /** Bounds a summary of {@code lagCount} lags: six arrays of that length, and as much in all its decompositions. */
    public static long estimateBytes(long lagCount) {
        return 12 * lagCount * Double.BYTES;
    }

    /** Returns whether a summary with {@code lagCount} lags holds all of {@code rowCount} differenced values. */
    public static boolean isHeldWhole(long rowCount, int lagCount) {
        return rowCount <= (long) MIN_ROWS_PER_LAG * lagCount;
    }

    /** Returns the number of differenced values. */
    public long getRowCount() {
        return rowCount;
    }

    public double getMean() {
        return center + centeredSum / rowCount;
    }

    public double getVariance() {
        return getAutocovariances(0)[0];
    }

    /** Returns the largest absolute value among the first and last rows, before differencing. */
    public double getMagnitude() {
        return magnitude;
    }

    /** Returns the last values before differencing; {@code count} is at most the lag count plus the differencing lag. */
    public double[] getLastValues(int count) {
        return Arrays.copyOfRange(lastValues, lastValues.length - count, lastValues.length);
    }

    /** Returns the sample autocovariances of lags 0 to {@code maxLag}, each divided by the row count. */
    public double[] getAutocovariances(int maxLag) {
        double shift = centeredSum / rowCount;
        double[] autocovariances = new double[maxLag + 1];
        double edgeSum = 0;
        for (int lag = 0; lag <= maxLag; lag++) {
            autocovariances[lag] = (products[lag] + shift * (edgeSum - (rowCount + lag) * shift)) / rowCount;
            edgeSum += centeredHead[lag] + reversedTail[lag];
        }
        return autocovariances;
    }

    public int getLagCount() {
        return products.length;
    }

    public boolean isWhole() {
        return head.length == rowCount;
    }

    /** Returns the constant that is subtracted from the differenced values, to prevent cancellation. */
    public double getCenter() {
        return center;
    }

    /** Returns the lagged products of the centered values. */
    public double[] getProducts() {
        return products;
    }

    public double getCenteredSum() {
        return centeredSum;
    }

    /** Returns the first differenced values, one for each lag. */
    public double[] getHead() {
        return head;
    }

    public double[] getCenteredHead() {
        return centeredHead;
    }

    /** Returns the last centered values, one for each lag, newest first. */
    public double[] getReversedTail() {
        return reversedTail;
    }

    /** Returns the statistics of the whole series, whose Toeplitz form lacks the terms of the first and last rows. */
    public Interior getUndecomposed() {
        return new Interior((double) rowCount, center, centeredSum, products);
    }

    /** Returns the decomposition that uses the first {@code lagCount} lags and as many values from each end. */
    public Decomposition getDecomposition(int lagCount) {
        return decompositions.computeIfAbsent(lagCount, this::decompose);
    }

    private Decomposition decompose(int lagCount) {
        double[] edges = Doubles.concat(
                Arrays.copyOf(head, lagCount), Arrays.copyOfRange(tail, tail.length - lagCount, tail.length));
        double[] edgeSums = LaggedProducts.compute(edges, new double[0], center, lagCount);
        double[] interiorProducts = new double[lagCount];
        Arrays.setAll(interiorProducts, lag -> products[lag] - edgeSums[lag]);
        return new Decomposition(
                edges,
                new Interior(
                        (double) (rowCount - edges.length),
                        center,
                        centeredSum - edgeSums[lagCount],
                        interiorProducts));
    }

    private double[] subtractCenter(double[] values) {
        double[] centered = new double[values.length];
        Arrays.setAll(centered, i -> values[i] - center);
        return centered;
    }

    /**
     * The center depends on the first rows alone, so that appends and higher levels keep it. It is 0 where that is close
     * enough, because a slow filter would turn any other center of an over-differenced series into a ramp.
     */
    static double chooseCenter(double[] head) {
        int count = Math.min(head.length, CENTER_SAMPLE_SIZE);
        double mean = LagSequences.sum(head, 0, count) / count;
        return 2 * count * mean * mean > LagSequences.dot(head, 0, head, 0, count) ? mean : 0;
    }

    private static double findMagnitude(double[] values) {
        // The bits of magnitudes have their order, and a maximum of integers is vectorized.
        long maxBits = 0;
        for (double value : values) {
            maxBits = Math.max(maxBits, Double.doubleToRawLongBits(value) & Long.MAX_VALUE);
        }
        return Double.longBitsToDouble(maxBits);
    }
}
