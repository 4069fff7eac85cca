package io.arimadb.model.summary;

import com.google.common.primitives.Doubles;
import io.arimadb.model.Order;
import io.arimadb.model.optimizer.ParameterTransform;
import io.arimadb.model.optimizer.ParameterTransform.Region;
import io.arimadb.model.series.ChunkedSeries;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleFunction;

/**
 * The lagged products of a differenced series, with its first and last values. They determine the sum of squares of every
 * order whose impulse response has decayed by the last lag. A short series is held whole.
 */
public final class SeriesSummary {
    /** Below this many rows per lag, evaluating the rows themselves is no slower than evaluating their summary. */
    static final int MIN_ROWS_PER_LAG = 4;

    private static final int MAX_SEQUENTIAL_BLOCK_ROWS = 1 << 20;

    private final long rowCount;
    private final double center;

    /** The result of {@link ChunkSummary#shiftTo} for the whole series. */
    private final double[] sums;

    private final double[] head;
    private final double[] tail;

    /** The first and then the last values before differencing. */
    private final double[] edgeValues;

    private final Map<Integer, Decomposition> decompositions = new ConcurrentHashMap<>();

    /** The statistics of a series minus those of its {@link Decomposition#edges}. */
    record Interior(long rowCount, double center, double sum, double[] products) {}

    /**
     * A sum of squares is a Toeplitz form in the lagged products, plus terms that depend only on the first and the last
     * values. So it equals the sum of squares of the short series {@code edges} (those values, concatenated) plus the
     * Toeplitz form of {@code interior}.
     */
    record Decomposition(double[] edges, Interior interior) {}

    private record CacheKey(Differencing differencing, int lagCount) {}

    /** Reads {@code count} consecutive values into a new array. */
    interface ValueReader {
        double[] readValues(long firstRowIndex, int count);
    }

    private SeriesSummary(
            long rowCount, double center, double[] sums, double[] head, double[] tail, double[] edgeValues) {
        this.rowCount = rowCount;
        this.center = center;
        this.sums = sums;
        this.head = head;
        this.tail = tail;
        this.edgeValues = edgeValues;
    }

    /** Returns the summary that all fits of {@code series} share. Chunks cache their parts of it across versions. */
    public static SeriesSummary of(ChunkedSeries series, Differencing differencing, int lagCount) {
        DoubleFunction<double[]> sumProducts =
                center -> series.runTask(SummaryTask.create(differencing, lagCount, center), List.of())
                        .sums();
        return series.memoize(
                new CacheKey(differencing, lagCount),
                SeriesSummary.class,
                () -> compute(series::readValues, series.getRowCount(), differencing, lagCount, sumProducts));
    }

    /** Summarizes consecutive doubles on the calling thread. */
    public static SeriesSummary of(MemorySegment values, Differencing differencing, int lagCount) {
        ValueReader reader =
                (firstRowIndex, count) -> values.asSlice(firstRowIndex * Double.BYTES, (long) count * Double.BYTES)
                        .toArray(ValueLayout.JAVA_DOUBLE_UNALIGNED);
        long rowCount = values.byteSize() / Double.BYTES;
        return compute(
                reader,
                rowCount,
                differencing,
                lagCount,
                center -> sumRange(reader, differencing, lagCount, center, 0, rowCount));
    }

    /**
     * Builds a summary.
     *
     * @param sumProducts given a center, returns the total of {@link ChunkSummary#shiftTo} over the series
     */
    static SeriesSummary compute(
            ValueReader reader,
            long undifferencedRowCount,
            Differencing differencing,
            int lagCount,
            DoubleFunction<double[]> sumProducts) {
        long rowCount = undifferencedRowCount - differencing.getLag();
        boolean whole = rowCount <= (long) MIN_ROWS_PER_LAG * lagCount;
        int readCount = whole ? (int) undifferencedRowCount : lagCount + differencing.getLag();
        double[] firstValues = reader.readValues(0, readCount);
        double[] lastValues =
                whole ? firstValues.clone() : reader.readValues(undifferencedRowCount - readCount, readCount);
        double[] edgeValues = Doubles.concat(firstValues, lastValues);
        double[] head = differencing.apply(firstValues);
        double[] tail = differencing.apply(lastValues);
        double center =
                (LagSequences.sum(head, 0, head.length) + LagSequences.sum(tail, 0, tail.length)) / (2 * head.length);
        double[] sums = whole ? ChunkSummary.compute(head, lagCount).shiftTo(center) : sumProducts.apply(center);
        return new SeriesSummary(rowCount, center, sums, head, tail, edgeValues);
    }

    /** Returns the number of differenced values. */
    public long getRowCount() {
        return rowCount;
    }

    public double getMean() {
        return center + sums[getLagCount()] / rowCount;
    }

    public double getVariance() {
        return getAutocovariances(0)[0];
    }

    /** Returns the largest absolute value among the first and last rows, before differencing. */
    public double getMagnitude() {
        return Math.max(Doubles.max(edgeValues), -Doubles.min(edgeValues));
    }

    /** Returns the last values before differencing; {@code count} is at most the lag count plus the differencing lag. */
    public double[] getLastValues(int count) {
        return Arrays.copyOfRange(edgeValues, edgeValues.length - count, edgeValues.length);
    }

    /** Returns the optimizer's coordinates for {@code order}, with the mean scaled to this series. */
    public ParameterTransform createTransform(Order order, boolean includeMean, Region region) {
        return new ParameterTransform(order, includeMean, getMean(), Math.sqrt(getVariance()), region);
    }

    /** Returns the sample autocovariances of lags 0 to {@code maxLag}, each divided by the row count. */
    public double[] getAutocovariances(int maxLag) {
        double shift = sums[getLagCount()] / rowCount;
        double[] autocovariances = new double[maxLag + 1];
        double edgeSum = 0;
        for (int lag = 0; lag <= maxLag; lag++) {
            autocovariances[lag] = (sums[lag] + shift * (edgeSum - (rowCount + lag) * shift)) / rowCount;
            edgeSum += (head[lag] - center) + (tail[tail.length - 1 - lag] - center);
        }
        return autocovariances;
    }

    int getLagCount() {
        return sums.length - 1;
    }

    boolean isWhole() {
        return head.length == rowCount;
    }

    /** Returns the first differenced values: all of them if {@link #isWhole}. */
    double[] getHead() {
        return head;
    }

    /** Returns the decomposition that uses the first {@code lagCount} lags and as many values from each end. */
    Decomposition getDecomposition(int lagCount) {
        return decompositions.computeIfAbsent(lagCount, this::decompose);
    }

    private Decomposition decompose(int lagCount) {
        double[] edges = Doubles.concat(
                Arrays.copyOf(head, lagCount), Arrays.copyOfRange(tail, tail.length - lagCount, tail.length));
        double[] edgeSums = ChunkSummary.compute(edges, lagCount).shiftTo(center);
        double[] products = new double[lagCount];
        Arrays.setAll(products, lag -> sums[lag] - edgeSums[lag]);
        return new Decomposition(
                edges,
                new Interior(rowCount - edges.length, center, sums[getLagCount()] - edgeSums[lagCount], products));
    }

    /** Sums the products of the rows from {@code start} to {@code end} pairwise, to limit rounding. */
    private static double[] sumRange(
            ValueReader reader, Differencing differencing, int lagCount, double center, long start, long end) {
        if (end - start <= MAX_SEQUENTIAL_BLOCK_ROWS) {
            int historyCount = (int) Math.min(start, lagCount - 1 + differencing.getLag());
            double[] history = reader.readValues(start - historyCount, historyCount);
            return ChunkSummary.compute(reader.readValues(start, (int) (end - start)), history, differencing, lagCount)
                    .shiftTo(center);
        }
        long middle = (start + end) / 2;
        double[] sums = sumRange(reader, differencing, lagCount, center, start, middle);
        LagSequences.addShifted(sumRange(reader, differencing, lagCount, center, middle, end), 0, 1, sums);
        return sums;
    }
}
