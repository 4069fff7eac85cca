package io.arimadb.model.selection;

import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.filter.SegmentLengthTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.summary.Differencing;
import io.arimadb.model.summary.SeriesSummary;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.hipparchus.util.MathArrays;

/**
 * The statistics on which orders are chosen. They come from the summaries of a series, unless it has long gaps. The rows of those stand for no time, so
 * such a series gives the lagged products within its segments. For one thread.
 */
final class ScreenedSeries {
    /** Covers the spectra, the derivatives of a factor and the transforms' arrays. */
    private static final int BYTES_PER_LAG = 32 * Double.BYTES;

    /** Differences that vary by less than this many units in the last place of the values are constant. */
    private static final int ROUNDING_ULP_COUNT = 16;

    private final ChunkedSeries series;
    private final boolean omitsFilledRows;
    private final boolean hasLongGaps;
    private final long rowCount;
    private final long segmentLength;
    private final Map<Differencing, SegmentMoments> momentsByDifferencing = new HashMap<>();

    /** @param autocovariances of the tapered segments, up to the second level of a summary */
    private record SegmentMoments(double mean, double magnitude, double[] autocovariances) {}

    /** @param omitsFilledRows whether a difference with a filled row counts as the mean, which allows only statistics of differences */
    ScreenedSeries(ChunkedSeries series, EstimatorVersion version, boolean omitsFilledRows) {
        this.omitsFilledRows = omitsFilledRows;
        this.series = series;
        hasLongGaps =
                omitsFilledRows || (version.isAtLeast(EstimatorVersion.THIRD) && SegmentLengthTask.hasLongGap(series));
        long[] lengths = hasLongGaps
                ? SegmentSample.callWithSample(
                        series, omitsFilledRows, sample -> new long[] {sample.countRows(), sample.getMaxLength()})
                : new long[] {series.getRowCount(), series.getRowCount()};
        rowCount = lengths[0];
        segmentLength = lengths[1];
    }

    boolean hasLongGaps() {
        return hasLongGaps;
    }

    /** Returns the number of rows that give the statistics. */
    long getRowCount() {
        return rowCount;
    }

    /** Returns the rows of the longest segment. */
    long getSegmentLength() {
        return segmentLength;
    }

    long getReadingCount() {
        return series.getRowCount() - series.getFilledRowCount();
    }

    /** Returns the autocovariances of the differences of order {@code d}, up to a {@code maxLag} of the first level. */
    double[] computeAutocovariances(int d, int maxLag) {
        Differencing differencing = Differencing.of(Order.of(0, d, 0));
        return hasLongGaps
                ? Arrays.copyOf(getMoments(differencing).autocovariances, maxLag + 1)
                : SeriesSummary.of(series, differencing, SeriesSummary.LEVELS.getFirst())
                        .getAutocovariances(maxLag);
    }

    /** Returns the differences of a short series, with {@code separatorLength} rows of their mean for each long gap. */
    double[] readDifferences(Differencing differencing, int separatorLength) {
        return hasLongGaps
                ? SegmentSample.callWithSample(
                        series,
                        omitsFilledRows,
                        sample -> sample.computeDifferences(differencing).joinSegments(separatorLength))
                : differencing.apply(series.readValues(0, (int) rowCount));
    }

    boolean hasConstantDifferences(Differencing differencing) {
        if (hasLongGaps) {
            SegmentMoments moments = getMoments(differencing);
            return isConstant(moments.autocovariances[0], moments.magnitude);
        }
        SeriesSummary summary = SeriesSummary.of(series, differencing, SeriesSummary.LEVELS.getFirst());
        return isConstant(summary.getVariance(), summary.getMagnitude());
    }

    /** Applies {@code action} to the spectrum of the differences, with the arguments of {@link Spectrum#ofSummary}. Returns nothing if those are constant. */
    <T> Optional<T> applyToSpectrum(
            Differencing differencing, int lagCount, boolean hasMean, Function<Spectrum, T> action) {
        if (hasLongGaps) {
            SegmentMoments moments = getMoments(differencing);
            return hasConstantDifferences(differencing)
                    ? Optional.empty()
                    : callWithMemory(
                            moments.autocovariances.length,
                            () -> action.apply(Spectrum.ofSegments(
                                    moments.autocovariances, hasMean ? 0 : moments.mean, lagCount)));
        }
        SeriesSummary summary = SeriesSummary.of(series, differencing, lagCount);
        return isConstant(summary.getVariance(), summary.getMagnitude())
                ? Optional.empty()
                : callWithMemory(
                        summary.getHead().length, () -> action.apply(Spectrum.ofSummary(summary, lagCount, hasMean)));
    }

    /**
     * Returns the variance of an autocorrelation of the differences of order {@code d}, over that for independent rows: the largest among the
     * multiples of {@code period}. It is large if a few pairs of rows make up the product.
     */
    double computeVarianceInflation(int d, int period) {
        return SegmentSample.callWithSample(series, omitsFilledRows, sample -> {
            SegmentSample differences = sample.computeDifferences(Differencing.of(Order.of(0, d, 0)));
            double deviation = Math.sqrt(differences.sumProducts(1, UnaryOperator.identity())[0]);
            double[] products = differences.sumProducts(
                    SeriesSummary.LEVELS.getFirst(),
                    values -> Arrays.stream(values)
                            .map(value -> value / deviation * (value / deviation))
                            .toArray());
            return differences.countRows()
                    * Periods.selectMultiples(products, period).max().orElse(0);
        });
    }

    /** Returns {@link SegmentSample#computeSeasonCorrelation} of the differences. */
    double computeSeasonCorrelation(Differencing differencing, int period) {
        return SegmentSample.callWithSample(
                series,
                omitsFilledRows,
                sample -> sample.computeDifferences(differencing).computeSeasonCorrelation(period));
    }

    private <T> Optional<T> callWithMemory(int lagCount, Supplier<T> action) {
        return Optional.of(series.callWithMemory(
                "the choice of orders", (long) BYTES_PER_LAG * (lagCount + OrderScreen.MAX_FACTOR_LAG_COUNT), action));
    }

    private SegmentMoments getMoments(Differencing differencing) {
        return momentsByDifferencing.computeIfAbsent(
                differencing,
                _ -> SegmentSample.callWithSample(series, omitsFilledRows, sample -> {
                    SegmentSample differences = sample.computeDifferences(differencing);
                    double[] products = differences.sumProducts(
                            Math.clamp(differences.getMaxLength(), 1, SeriesSummary.LEVELS.get(1) + 1),
                            Spectrum::taperEnds);
                    double weight = differences.segments().stream()
                            .mapToDouble(segment -> Spectrum.computeTaperedLength(segment.length))
                            .sum();
                    return new SegmentMoments(
                            differences.computeMean(),
                            sample.findMagnitude(),
                            MathArrays.scale(1 / Math.max(1, weight), products));
                }));
    }

    private static boolean isConstant(double variance, double magnitude) {
        return Math.sqrt(variance) <= ROUNDING_ULP_COUNT * Math.ulp(magnitude);
    }
}
