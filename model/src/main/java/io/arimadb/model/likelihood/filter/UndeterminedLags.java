package io.arimadb.model.likelihood.filter;

import com.google.common.primitives.Bytes;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.FitOptions;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.Likelihood;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.LagRankTask.Run;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.summary.Differencing;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The missing lag rows that no reading of their segment determines, such as those at a time of day that never has a reading. They depend
 * only on the mask and the differencing. See docs/estimator.md.
 *
 * @param count over all segments
 * @param segments those with a phase without readings that reach the end of a chunk, so that a task cannot see them whole
 */
public record UndeterminedLags(long count, List<Segment> segments) {
    public static final UndeterminedLags NONE = new UndeterminedLags(0, List.of());

    /** @param unobservedPhases of the longest difference, counted from {@code firstRow}. Never changed */
    public record Segment(long firstRow, long endRow, BitSet unobservedPhases) {}

    private record Statistic(UndeterminedLags lags, int firstSegmentCount) {}

    private record CacheKey(LagRankTask task, int chunkCount) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return 256 + 2L * chunkCount * (128 + task.differencing().getLag() / Byte.SIZE);
        }

        @Override
        public boolean dependsOnValues() {
            return false;
        }
    }

    /** Takes at most one pass over the mask for each series and differencing. {@code spec} is that of {@link #chooseSpec}. */
    public static UndeterminedLags find(ChunkedSeries series, LikelihoodSpec spec, EstimatorVersion version) {
        if (!canExist(series, spec.order(), version)) {
            return NONE;
        }
        Statistic statistic = findStatistic(series, spec.order(), 0);
        // A conditional segment determines its lag rows, or else ends in them and has no terms.
        return spec.hasStationaryStart()
                ? statistic.lags
                : new UndeterminedLags(statistic.lags.count - statistic.firstSegmentCount, statistic.lags.segments);
    }

    /**
     * Returns the likelihood that a fit maximizes. Its first segment cannot be conditional on a lag row that stays undetermined: the AR terms
     * would appear to determine it, with an information that vanishes with their coefficients.
     */
    public static LikelihoodSpec chooseSpec(ChunkedSeries series, Order order, FitOptions options) {
        int lagCount = order.getConditioningRowCount();
        if (options.hasStationaryStart() || !canExist(series, order, options.version())) {
            return new LikelihoodSpec(order, options.hasStationaryStart());
        }
        SeriesRows head = readFirstSegment(series, lagCount + 1);
        return new LikelihoodSpec(
                order,
                head.getRowCount() > lagCount
                        && head.slice(order.getArLag(), lagCount).countFilledRows() > 0
                        && findStatistic(series, order, order.getArLag()).firstSegmentCount > 0);
    }

    /** Returns the readings that a stationary start of the first segment would add to the likelihood of {@code spec}. */
    public static int countArLagReadings(ChunkedSeries series, LikelihoodSpec spec) {
        Order order = spec.order();
        if (spec.hasStationaryStart() || order.getArLag() == 0) {
            return 0;
        }
        SeriesRows head = readFirstSegment(series, order.getConditioningRowCount() + 1);
        if (head.getRowCount() > order.getConditioningRowCount()) {
            return order.getArLag() - head.slice(0, order.getArLag()).countFilledRows();
        }
        LagRank rank = new LagRank(Differencing.of(order));
        IntStream.range(0, head.getRowCount()).filter(head::isReading).forEach(rank::addReading);
        return head.getRowCount() - head.countFilledRows() - rank.getBasis().size();
    }

    /** Returns the likelihood whose sums count only the determined lag rows. Those of {@code evaluator} count all that have a prior variance. */
    public Likelihood correctSums(Likelihood evaluator) {
        return count == 0
                ? evaluator
                : (candidates, precision) -> evaluator.evaluateAll(candidates, precision).stream()
                        .map(sums -> sums.restoreLags(count))
                        .toList();
    }

    /** Any reading determines the only lag row of a single, plain difference. */
    private static boolean canExist(ChunkedSeries series, Order order, EstimatorVersion version) {
        return version.isAtLeast(EstimatorVersion.THIRD)
                && series.getFilledRowCount() > 0
                && order.getDifferencingLag() > 1;
    }

    private static SeriesRows readFirstSegment(ChunkedSeries series, int maxRowCount) {
        SeriesRows rows = series.readRows(0, (int) Math.min(maxRowCount, series.getRowCount()));
        int end = Bytes.indexOf(rows.mask(), RowMask.LONG_GAP);
        return end < 0 ? rows : rows.slice(0, end);
    }

    private static Statistic findStatistic(ChunkedSeries series, Order order, int skippedRowCount) {
        LagRankTask task = new LagRankTask(Differencing.of(order), skippedRowCount);
        return series.memoize(
                new CacheKey(task, series.getChunkCount()),
                Statistic.class,
                () -> mergeRuns(series.runTask(task, List.of()), task.differencing()));
    }

    private static Statistic mergeRuns(TaskResult result, Differencing differencing) {
        List<List<Run>> segments = new ArrayList<>();
        for (double[] output : result.chunkOutputs()) {
            for (Run run : LagRankTask.decodeRuns(output)) {
                if (segments.isEmpty() || segments.getLast().getLast().endRow() < run.firstRow()) {
                    segments.add(new ArrayList<>());
                }
                segments.getLast().add(run);
            }
        }
        long count = (long) result.sums()[0];
        int firstSegmentCount = 0;
        List<Segment> unobserved = new ArrayList<>();
        for (List<Run> runs : segments) {
            long firstRow = runs.getFirst().firstRow();
            // A segment that ends in its lag rows has no terms.
            if (runs.getLast().endRow() - firstRow <= differencing.getLag()
                    || runs.stream().anyMatch(Run::isDetermined)) {
                continue;
            }
            LagRank rank = new LagRank(differencing);
            runs.stream()
                    .flatMap(run -> run.basis().stream())
                    .takeWhile(_ -> rank.countUndeterminedLags() > 0)
                    .forEach(rank::addReading);
            count += rank.countUndeterminedLags();
            firstSegmentCount += firstRow == 0 ? rank.countUndeterminedLags() : 0;
            int period = Collections.max(differencing.periods());
            BitSet phases = new BitSet();
            phases.set(0, period);
            rank.getBasis().forEach(row -> phases.clear(Math.floorMod(row - firstRow, period)));
            if (!phases.isEmpty()) {
                unobserved.add(new Segment(firstRow, runs.getLast().endRow(), phases));
            }
        }
        return new Statistic(new UndeterminedLags(count, List.copyOf(unobserved)), firstSegmentCount);
    }
}
