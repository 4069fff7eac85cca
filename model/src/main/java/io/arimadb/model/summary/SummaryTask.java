package io.arimadb.model.summary;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.FixedPoint;
import io.arimadb.model.series.Reduction;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * The chunk task that sums lagged products. Its parameters are the center, the lag count, the exponent of a {@link FixedPoint}
 * format and the periods. The first level has no format, since no bound is known yet: its exponent is NaN.
 */
public final class SummaryTask {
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

    private SummaryTask() {}

    /** Returns the total of {@link ChunkSummary#shiftTo} over {@code series}. */
    static double[] sumProducts(ChunkedSeries series, Differencing differencing, int lagCount, double center) {
        return runTask(series, differencing, lagCount, center, Double.NaN);
    }

    /** As {@link #sumProducts} with the center of {@code firstLevel}, whose energy bounds every product. */
    static double[] sumLongProducts(
            ChunkedSeries series, Differencing differencing, int lagCount, SeriesSummary firstLevel) {
        double energy = firstLevel.getProducts()[0];
        FixedPoint format = FixedPoint.forMagnitude(energy);
        double[] sums = Doubles.concat(
                format.decodeValues(runTask(series, differencing, lagCount, firstLevel.getCenter(), format.exponent())),
                new double[] {firstLevel.getCenteredSum()});
        // An energy that overflowed must stay visible.
        sums[0] = Double.isFinite(energy) ? sums[0] : energy;
        return sums;
    }

    private static double[] runTask(
            ChunkedSeries series, Differencing differencing, int lagCount, double center, double exponent) {
        double[] parameters =
                Doubles.concat(new double[] {center, lagCount, exponent}, Doubles.toArray(differencing.periods()));
        ChunkTask task = new ChunkTask(ChunkOperations.SUMMARIZE, lagCount - 1 + differencing.getLag(), parameters);
        return series.runTask(task, List.of()).sums();
    }

    /** Returns whether {@code task} is a summary task whose results merge in any order. */
    public static boolean isFixedPoint(ChunkTask task) {
        return task.operation() == ChunkOperations.SUMMARIZE && !Double.isNaN(task.parameters()[2]);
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

    public static TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] parameters = input.task().parameters();
        int lagCount = (int) parameters[1];
        Differencing differencing = Differencing.fromArray(Arrays.copyOfRange(parameters, 3, parameters.length));
        Supplier<ChunkSummary> computation = () -> ChunkSummary.compute(chunk, input.history(), differencing, lagCount);
        ChunkSummary summary = lagCount > MAX_CACHED_LAG_COUNT
                ? computation.get()
                : chunk.memoize(
                        new CacheKey(differencing, lagCount, ImmutableDoubleArray.copyOf(input.history())),
                        ChunkSummary.class,
                        computation);
        double[] sums = summary.shiftTo(parameters[0]);
        return !isFixedPoint(input.task())
                ? new TaskResult(sums, List.of(new double[0]))
                : new TaskResult(
                        new FixedPoint((int) parameters[2]).encodeValues(sums, lagCount),
                        List.of(new double[0]),
                        Reduction.FIXED_POINT_SUM);
    }
}
