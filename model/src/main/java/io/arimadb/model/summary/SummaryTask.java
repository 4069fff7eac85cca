package io.arimadb.model.summary;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.FilterEnergies;
import io.arimadb.model.series.FixedPoint;
import io.arimadb.model.series.Reduction;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Collections;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The chunk task that sums the lagged products of the differenced values minus {@code center}. The first level has the layout of
 * {@link FirstLevel#compute}.
 *
 * @param format that of the sums, which then merge in any order; null for the first level, where no bound is known yet,
 *     and whose {@code lagCount} is fixed
 */
public record SummaryTask(
        Differencing differencing,
        int lagCount,
        double center,
        @Nullable FixedPoint format) implements ChunkTask {
    private static final int WARM_UP_REPEAT_COUNT = 200;

    private record CacheKey(Differencing differencing, double center, ImmutableDoubleArray history)
            implements StatisticKey {
        @Override
        public long estimateBytes() {
            return ((long) FirstLevel.RESULT_LENGTH + history.length()) * Double.BYTES;
        }
    }

    /** Returns the {@link LaggedProducts} of {@code series} with the center of {@code firstLevel}, whose energy bounds every product. */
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
            Differencing differencing = new Differencing(Collections.nCopies(i % 5 == 0 ? 0 : 1, 1));
            CenteredChunk centered = new CenteredChunk(chunk, new double[i % 3 == 0 ? 0 : 1 << 12], differencing, 0);
            var _ = i % 4 == 0 ? LaggedProducts.compute(centered, 1 << 12) : FirstLevel.compute(centered);
        }
    }

    @Override
    public int historyLength() {
        return (format == null ? lagCount : lagCount - 1) + differencing.getLag();
    }

    @Override
    public boolean isSummary() {
        return true;
    }

    @Override
    public int countFixedPointSums() {
        return format == null ? 0 : lagCount;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return format == null
                ? TaskSize.ofDoubles(
                        lagCount + 2L + FilterEnergies.RANGE_LENGTH,
                        0,
                        FirstLevel.WORKING_VALUE_COUNT + 100L * differencing.getLag())
                : TaskSize.ofDoubles(historyLength() + 2L, 0, 10L * historyLength() + rowCount);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        return summarizeChunk(chunk, input.history(), ReplacedRows.NONE);
    }

    /** {@code history} has at most {@link #historyLength} rows. */
    TaskResult summarizeChunk(ChunkValues chunk, double[] history, ReplacedRows replaced) {
        Supplier<CenteredChunk> centered = () -> new CenteredChunk(chunk, history, differencing, center, replaced);
        if (format != null) {
            // A worker keeps these sums for several chunks together, since those of one are almost as large as the
            // chunk.
            double[] encoded =
                    LaggedProducts.compute(centered.get(), lagCount, sums -> format.encodeValues(sums, lagCount));
            return new TaskResult(encoded, List.of(new double[0]), Reduction.FIXED_POINT_SUM);
        }
        Supplier<double[]> computation = () -> FirstLevel.compute(centered.get());
        // The replacing value changes with every write, so those sums are not cached.
        double[] sums = replaced.isEmpty()
                ? chunk.memoize(
                        new CacheKey(differencing, center, ImmutableDoubleArray.copyOf(history)),
                        double[].class,
                        computation)
                : computation.get();
        return new TaskResult(sums, List.of(new double[0]), Reduction.FILTER_ENERGIES);
    }
}
