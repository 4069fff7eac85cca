package io.arimadb.model.summary;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.FixedPoint;
import io.arimadb.model.series.Reduction;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The chunk task that sums the lagged products of the differenced values minus {@code center}.
 *
 * @param format that of the sums, which then merge in any order; null for the first level, where no bound is known yet
 */
public record SummaryTask(
        Differencing differencing,
        int lagCount,
        double center,
        @Nullable FixedPoint format) implements ChunkTask {
    private static final int WARM_UP_REPEAT_COUNT = 200;

    /** A longer summary of a chunk is almost as large as the chunk. */
    private static final int MAX_CACHED_LAG_COUNT = 1 << 14;

    private record CacheKey(Differencing differencing, int lagCount, ImmutableDoubleArray history)
            implements StatisticKey {
        @Override
        public long estimateBytes() {
            return (2L * lagCount + history.length()) * Double.BYTES;
        }
    }

    /** Returns the total of {@link ChunkSummary#shiftTo} over {@code series}. */
    static double[] sumProducts(ChunkedSeries series, Differencing differencing, int lagCount, double center) {
        return series.runTask(new SummaryTask(differencing, lagCount, center, null), List.of())
                .sums();
    }

    /** As {@link #sumProducts} with the center of {@code firstLevel}, whose energy bounds every product. */
    static double[] sumLongProducts(
            ChunkedSeries series, Differencing differencing, int lagCount, SeriesSummary firstLevel) {
        double energy = firstLevel.getProducts()[0];
        FixedPoint format = FixedPoint.forMagnitude(energy);
        SummaryTask task = new SummaryTask(differencing, lagCount, firstLevel.getCenter(), format);
        double[] sums = Doubles.concat(
                format.decodeValues(series.runTask(task, List.of()).sums()),
                new double[] {firstLevel.getCenteredSum()});
        // An energy that overflowed must stay visible.
        sums[0] = Double.isFinite(energy) ? sums[0] : energy;
        return sums;
    }

    /** Summarizes {@code chunk}, of some 40,000 rows, until the JIT compiler has vectorized the loops. */
    public static void warmUpLoops(ChunkValues chunk) {
        for (int i = 0; i < WARM_UP_REPEAT_COUNT; i++) {
            int lagCount = SeriesSummary.LEVELS.getFirst();
            ChunkSummary.compute(chunk, new double[i % 3 == 0 ? 0 : lagCount], new Differencing(List.of(1)), lagCount);
            EnergyKernel.compute(
                    new CenteredChunk(chunk, new double[i % 3 == 0 ? 0 : 1], new Differencing(List.of(1)), 0));
        }
    }

    @Override
    public int historyLength() {
        return lagCount - 1 + differencing.getLag();
    }

    @Override
    public boolean isSummary() {
        return true;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        // The history has a value for each lag but one.
        return TaskSize.ofDoubles(historyLength() + 2L, 0, 20L * historyLength());
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        Supplier<ChunkSummary> computation = () -> ChunkSummary.compute(chunk, input.history(), differencing, lagCount);
        ChunkSummary summary = lagCount > MAX_CACHED_LAG_COUNT
                ? computation.get()
                : chunk.memoize(
                        new CacheKey(differencing, lagCount, ImmutableDoubleArray.copyOf(input.history())),
                        ChunkSummary.class,
                        computation);
        double[] sums = summary.shiftTo(center);
        return format == null
                ? new TaskResult(sums, List.of(new double[0]))
                : new TaskResult(
                        format.encodeValues(sums, lagCount), List.of(new double[0]), Reduction.FIXED_POINT_SUM);
    }
}
