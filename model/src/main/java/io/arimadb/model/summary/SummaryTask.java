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
import java.util.Collections;
import java.util.List;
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
            // In so short a chunk, many lags take the rows, and few the lanes.
            int lagCount = i % 4 == 0 ? 1 << 12 : 1 << 8;
            Differencing differencing = new Differencing(Collections.nCopies(i % 5 == 0 ? 0 : 1, 1));
            ChunkSummary.compute(chunk, new double[i % 3 == 0 ? 0 : lagCount], differencing, lagCount);
            EnergyKernel.compute(new CenteredChunk(chunk, new double[i % 3 == 0 ? 0 : 1], differencing, 0));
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
        return TaskSize.ofDoubles(historyLength() + 2L, 0, 10L * historyLength() + rowCount);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        if (format != null) {
            // A worker keeps these sums for several chunks together, since those of one are almost as large as the
            // chunk.
            double[] sums =
                    LaggedProducts.compute(new CenteredChunk(chunk, input.history(), differencing, center), lagCount);
            return new TaskResult(
                    format.encodeValues(sums, lagCount), List.of(new double[0]), Reduction.FIXED_POINT_SUM);
        }
        ChunkSummary summary = chunk.memoize(
                new CacheKey(differencing, lagCount, ImmutableDoubleArray.copyOf(input.history())),
                ChunkSummary.class,
                () -> ChunkSummary.compute(chunk, input.history(), differencing, lagCount));
        return new TaskResult(summary.shiftTo(center), List.of(new double[0]));
    }
}
