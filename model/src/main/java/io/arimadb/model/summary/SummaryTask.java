package io.arimadb.model.summary;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.List;

/** The chunk task whose sums are {@link ChunkSummary#shiftTo}. Its parameters are the center, lag count and periods. */
public final class SummaryTask {
    private static final int WARM_UP_REPEAT_COUNT = 200;

    private record CacheKey(Differencing differencing, int lagCount, ImmutableDoubleArray history) {}

    private SummaryTask() {}

    static ChunkTask create(Differencing differencing, int lagCount, double center) {
        double[] parameters = Doubles.concat(new double[] {center, lagCount}, Doubles.toArray(differencing.periods()));
        return new ChunkTask(ChunkOperations.SUMMARIZE, lagCount - 1 + differencing.getLag(), parameters);
    }

    /** Summarizes {@code chunk}, of some 40,000 rows, until the JIT compiler has vectorized the loops. */
    public static void warmUpLoops(ChunkValues chunk) {
        for (int i = 0; i < WARM_UP_REPEAT_COUNT; i++) {
            int lagCount = SummaryObjective.MIN_LAG_COUNT << (i % 2);
            ChunkSummary.compute(chunk, new double[i % 3 == 0 ? 0 : lagCount], new Differencing(List.of(1)), lagCount);
        }
    }

    public static TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] parameters = input.task().parameters();
        int lagCount = (int) parameters[1];
        Differencing differencing = new Differencing(Arrays.stream(parameters)
                .skip(2)
                .mapToObj(period -> (int) period)
                .toList());
        ChunkSummary summary = chunk.memoize(
                new CacheKey(differencing, lagCount, ImmutableDoubleArray.copyOf(input.history())),
                ChunkSummary.class,
                () -> ChunkSummary.compute(chunk, input.history(), differencing, lagCount));
        return new TaskResult(summary.shiftTo(parameters[0]), List.of(new double[0]));
    }
}
