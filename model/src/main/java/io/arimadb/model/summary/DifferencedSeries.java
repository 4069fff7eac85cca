package io.arimadb.model.summary;

import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.DerivedSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskResult;
import java.util.List;
import java.util.function.Supplier;

/**
 * The {@link SegmentDifferences} of a series with long gaps, with their mean in all other rows. Like the likelihood, it does not depend on a jump
 * inside a long gap.
 */
public final class DifferencedSeries implements DerivedSeries {
    private final ChunkedSeries source;
    private final SegmentDifferences differences;
    private final double mean;

    private record MeanKey(SegmentDifferences differences) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return 256;
        }
    }

    private record CacheKey(SegmentDifferences differences, StatisticKey key) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return key.estimateBytes();
        }
    }

    /** Takes one pass for each {@code source} and {@code differences}. */
    public DifferencedSeries(ChunkedSeries source, SegmentDifferences differences) {
        this.source = source;
        this.differences = differences;
        mean = source.memoize(new MeanKey(differences), Double.class, () -> {
            double[] sums = source.runTask(differences, List.of()).sums();
            return sums[0] / Math.max(1, sums[1]);
        });
    }

    @Override
    public ChunkedSeries getSourceRows() {
        return source;
    }

    @Override
    public long getFilledRowCount() {
        return 0;
    }

    @Override
    public boolean allowsHelperThreads() {
        return source.allowsHelperThreads();
    }

    @Override
    public TaskResult runTask(ChunkTask task, List<double[]> chunkInputs) {
        return source.runTask(new DifferenceTask(differences, mean, task), chunkInputs);
    }

    @Override
    public SeriesRows readRows(long firstRowIndex, int count) {
        int historyLength = (int) Math.min(differences.historyLength(), firstRowIndex);
        SeriesRows rows = source.readRows(firstRowIndex - historyLength, historyLength + count);
        return DifferenceTask.fillDifferences(differences, mean, rows).sliceTail(count);
    }

    @Override
    public <T> T memoize(StatisticKey key, Class<T> type, Supplier<T> computation) {
        return source.memoize(new CacheKey(differences, key), type, computation);
    }
}
