package io.arimadb.model.selection;

import com.google.common.math.PairedStatsAccumulator;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.summary.Differencing;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/**
 * The runs of rows between the long gaps of a series. A longer series than {@link #MAX_ROW_COUNT} gives evenly spaced windows, each of which
 * also ends a run. The arrays are never changed.
 */
record SegmentSample(List<double[]> segments) {
    /** Holds 32 seasons of the longest period. */
    private static final int WINDOW_LENGTH = 1 << 16;

    private static final int MAX_ROW_COUNT = 1 << 20;

    /** The values and their differences, with the headers of arrays of one row. */
    private static final int BYTES_PER_ROW = 3 * Double.BYTES;

    /** A window as it is read, and the transforms of a segment. */
    private static final int BYTES_PER_WINDOW_ROW = 24 * Double.BYTES;

    /**
     * Applies {@code action} to the sample of {@code series}, which is not empty, while its memory is reserved.
     *
     * @param omitsFilledRows whether the filled rows of short gaps are NaN
     */
    static <T> T callWithSample(ChunkedSeries series, boolean omitsFilledRows, Function<SegmentSample, T> action) {
        long rowCount = series.getRowCount();
        long byteCount = BYTES_PER_ROW * Math.min(rowCount, MAX_ROW_COUNT)
                + BYTES_PER_WINDOW_ROW * Math.min(rowCount, WINDOW_LENGTH);
        return series.callWithMemory(
                "the choice of orders", byteCount, () -> action.apply(readSample(series, omitsFilledRows)));
    }

    private static SegmentSample readSample(ChunkedSeries series, boolean omitsFilledRows) {
        long rowCount = series.getRowCount();
        long windowCount = Math.ceilDiv(Math.min(rowCount, MAX_ROW_COUNT), WINDOW_LENGTH);
        List<double[]> segments = new ArrayList<>();
        for (int window = 0; window < windowCount; window++) {
            long startIndex = rowCount * window / windowCount;
            int length = (int) Math.min(WINDOW_LENGTH, rowCount * (window + 1) / windowCount - startIndex);
            SeriesRows rows = series.readRows(startIndex, length);
            for (int row = 0, start = 0; row <= length; row++) {
                if (row == length || (row < rows.mask().length && rows.mask()[row] == RowMask.LONG_GAP)) {
                    if (row > start) {
                        double[] segment = Arrays.copyOfRange(rows.values(), start, row);
                        for (int i = 0; omitsFilledRows && i < segment.length; i++) {
                            segment[i] = rows.isReading(start + i) ? segment[i] : Double.NaN;
                        }
                        segments.add(segment);
                    }
                    start = row + 1;
                }
            }
        }
        return new SegmentSample(segments);
    }

    /** Omits the segments that have no difference. A difference with a NaN becomes the mean of the others. */
    SegmentSample computeDifferences(Differencing differencing) {
        SegmentSample differences = new SegmentSample(segments.stream()
                .filter(segment -> segment.length > differencing.getLag())
                .map(segment -> differencing.apply(segment.clone()))
                .toList());
        double mean = differences.computeMean();
        differences.segments.forEach(
                segment -> Arrays.setAll(segment, row -> Double.isNaN(segment[row]) ? mean : segment[row]));
        return differences;
    }

    int countRows() {
        return segments.stream().mapToInt(segment -> segment.length).sum();
    }

    int getMaxLength() {
        return segments.stream().mapToInt(segment -> segment.length).max().orElse(0);
    }

    double computeMean() {
        return streamValues().average().orElse(0);
    }

    double findMagnitude() {
        return streamValues().map(Math::abs).max().orElse(0);
    }

    private DoubleStream streamValues() {
        return segments.stream().flatMapToDouble(Arrays::stream).filter(value -> !Double.isNaN(value));
    }

    /** Returns the lagged products within the segments, which are centered on their common mean and then given to {@code transform}. */
    double[] sumProducts(int lagCount, UnaryOperator<double[]> transform) {
        double mean = computeMean();
        double[] sums = new double[lagCount];
        for (double[] segment : segments) {
            double[] products = Spectrum.computeProducts(transform.apply(
                    Arrays.stream(segment).map(value -> value - mean).toArray()));
            for (int lag = 0; lag < Math.min(lagCount, products.length); lag++) {
                sums[lag] += products[lag];
            }
        }
        return sums;
    }

    /** Returns the lower quartile of the correlations between consecutive seasons, or 0 if there are too few seasons. */
    double computeSeasonCorrelation(int period) {
        double[] correlations = segments.stream()
                .flatMapToDouble(segment -> IntStream.range(1, segment.length / period)
                        .mapToDouble(season -> correlateSeasons(segment, season * period, period)))
                .sorted()
                .toArray();
        return correlations.length < Periods.MIN_SEASON_COUNT - 1 ? 0 : correlations[(correlations.length - 1) / 4];
    }

    /** Returns the correlation of the season from {@code startIndex} with the one before it, or 0 if either is constant. */
    private static double correlateSeasons(double[] values, int startIndex, int period) {
        PairedStatsAccumulator pairs = new PairedStatsAccumulator();
        for (int row = startIndex; row < startIndex + period; row++) {
            pairs.add(values[row - period], values[row]);
        }
        return pairs.xStats().populationVariance() > 0 && pairs.yStats().populationVariance() > 0
                ? pairs.pearsonsCorrelationCoefficient()
                : 0;
    }

    /** Returns the segments end to end, with {@code separatorLength} rows of their mean between them. */
    double[] joinSegments(int separatorLength) {
        double[] values = new double[countRows() + separatorLength * Math.max(0, segments.size() - 1)];
        Arrays.fill(values, computeMean());
        int offset = 0;
        for (double[] segment : segments) {
            System.arraycopy(segment, 0, values, offset, segment.length);
            offset += segment.length + separatorLength;
        }
        return values;
    }
}
