package io.arimadb.model.likelihood.sample;

import io.arimadb.model.LagPolynomials;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.filter.SegmentLengthTask;
import io.arimadb.model.likelihood.sample.SampleTask.Candidate;
import io.arimadb.model.series.ChunkedSeries;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * Estimates how the gaps change the likelihood's sums, from a few of them in every chunk. The estimates are a function of the chunks and the arguments. They
 * may be far off, so they only steer a fit. See journal/gap-sample.md.
 */
public final class GapSample {
    /** Few lengths, so that the orders of a search share their rows. */
    private static final int[] MARGIN_LENGTHS = {96, 384, 1536, 6144};

    /** In time constants of the slowest MA root. At 2.3, the sample of real load was worse than none. */
    private static final double MIN_MARGIN = 5;

    /** The sample joins its differences, whose sums lose digits. */
    private static final int MAX_DIFFERENCE_COUNT = 2;

    /** Fixed costs dominate a smaller sample. One of four times the size cost as much as the passes that it saved. */
    private static final int ROWS_PER_SAMPLED_ROW = 64;

    private GapSample() {}

    /** Returns false for complete pooled series too, whose samples saved no pass. */
    public static boolean supportsFit(ChunkedSeries series, Order order) {
        return !order.isSeasonal()
                && order.getCoefficientCount() > 0
                && order.getDifferencingLag() <= MAX_DIFFERENCE_COUNT
                && SegmentLengthTask.findShortSegments(series)
                        .filter(lengths -> lengths.maxMissingCount() == 0)
                        .isEmpty();
    }

    /**
     * Returns a correction for each of {@code candidates}, which have equal differences, from one task. Returns empty if an MA root is too slow.
     *
     * @param mean that of the differences
     */
    public static Optional<List<GapCorrection>> estimateCorrections(
            ChunkedSeries series, List<Candidate> candidates, double mean) {
        double radius =
                candidates.stream().mapToDouble(GapSample::computeMaRadius).reduce(0, Math::max);
        int differenceCount = candidates.getFirst().order().getDifferencingLag();
        int rowBudget = (int) (series.getRowCount() / series.getChunkCount() / ROWS_PER_SAMPLED_ROW);
        return Arrays.stream(MARGIN_LENGTHS)
                .filter(length -> length * (1 - radius) >= MIN_MARGIN)
                .mapToObj(length -> new SampleDesign(differenceCount, mean, length, rowBudget, series.getRowCount()))
                .findFirst()
                .map(design -> new SampleTask(design, candidates))
                .map(task ->
                        task.unpackCorrections(series.runTask(task, List.of()).sums()));
    }

    private static double computeMaRadius(Candidate candidate) {
        return candidate.order().getMaPolynomials().stream()
                .flatMap(
                        ma -> LagPolynomials.findInverseRoots(
                                ma.copyFrom(candidate.coefficients().toArray()))
                                .stream())
                .mapToDouble(root -> StrictMath.hypot(root.getReal(), root.getImaginary()))
                .reduce(0, Math::max);
    }
}
