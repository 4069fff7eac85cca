package io.arimadb.model.summary;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** The chunk task whose sums are {@link ChunkSummary#shiftTo}. Its parameters are the center, lag count and periods. */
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

    static ChunkTask create(Differencing differencing, int lagCount, double center) {
        double[] parameters = Doubles.concat(new double[] {center, lagCount}, Doubles.toArray(differencing.periods()));
        return new ChunkTask(ChunkOperations.SUMMARIZE, lagCount - 1 + differencing.getLag(), parameters);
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
        Differencing differencing = Differencing.fromArray(Arrays.copyOfRange(parameters, 2, parameters.length));
        Supplier<ChunkSummary> computation = () -> ChunkSummary.compute(chunk, input.history(), differencing, lagCount);
        ChunkSummary summary = lagCount > MAX_CACHED_LAG_COUNT
                ? computation.get()
                : chunk.memoize(
                        new CacheKey(differencing, lagCount, ImmutableDoubleArray.copyOf(input.history())),
                        ChunkSummary.class,
                        computation);
        return new TaskResult(summary.shiftTo(parameters[0]), List.of(new double[0]));
    }
}
