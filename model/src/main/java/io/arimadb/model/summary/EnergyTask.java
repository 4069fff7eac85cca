package io.arimadb.model.summary;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.Reduction;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.List;

/** The chunk task whose sums are {@link FilterEnergies}. Its parameters are the center and the differencing's periods. */
public final class EnergyTask {
    private record CacheKey(Differencing differencing, double center, ImmutableDoubleArray history)
            implements StatisticKey {
        @Override
        public long estimateBytes() {
            return ((long) FilterEnergies.RANGE_LENGTH + history.length()) * Double.BYTES;
        }
    }

    private EnergyTask() {}

    /** Returns the energies of the differenced series minus {@code center}. */
    static FilterEnergies computeEnergies(ChunkedSeries series, Differencing differencing, double center) {
        double[] parameters = Doubles.concat(new double[] {center}, Doubles.toArray(differencing.periods()));
        ChunkTask task = new ChunkTask(ChunkOperations.FILTER_ENERGIES, differencing.getLag(), parameters);
        // The first chunk's energies count the rows that the differencing consumes.
        double[] offset =
                FilterEnergies.createEmpty().encodeRange(FilterEnergies.computePowers(-differencing.getLag()));
        return FilterEnergies.fromArray(FilterEnergies.concatenateRanges(
                offset, series.runTask(task, List.of()).sums()));
    }

    public static TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] parameters = input.task().parameters();
        Differencing differencing = Differencing.fromArray(Arrays.copyOfRange(parameters, 1, parameters.length));
        double[] range = chunk.memoize(
                new CacheKey(differencing, parameters[0], ImmutableDoubleArray.copyOf(input.history())),
                double[].class,
                () -> EnergyKernel.compute(new CenteredChunk(chunk, input.history(), differencing, parameters[0]))
                        .encodeRange(FilterEnergies.computePowers(chunk.getRowCount())));
        return new TaskResult(range, List.of(new double[0]), Reduction.FILTER_ENERGIES);
    }
}
