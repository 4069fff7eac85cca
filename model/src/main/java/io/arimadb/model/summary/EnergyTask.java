package io.arimadb.model.summary;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.series.ChunkOperations;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The chunk task that outputs {@link FilterEnergies}. Its parameters are the center and the differencing's periods. */
public final class EnergyTask {
    private record CacheKey(Differencing differencing, double center, ImmutableDoubleArray history)
            implements StatisticKey {
        @Override
        public long estimateBytes() {
            return (3L * FilterEnergies.NODE_COUNT + history.length()) * Double.BYTES;
        }
    }

    private EnergyTask() {}

    /** Returns the energies of the differenced series minus {@code center}. */
    static FilterEnergies computeEnergies(ChunkedSeries series, Differencing differencing, double center) {
        double[] parameters = Doubles.concat(new double[] {center}, Doubles.toArray(differencing.periods()));
        List<double[]> outputs = series.runTask(
                        new ChunkTask(ChunkOperations.FILTER_ENERGIES, differencing.getLag(), parameters), List.of())
                .chunkOutputs();
        FilterEnergies total = FilterEnergies.createEmpty();
        // The first chunk's energies count the rows that the differencing consumes.
        double[] powers = FilterEnergies.computePowers(-differencing.getLag());
        Map<Integer, double[]> powersByRowCount = new HashMap<>();
        for (int chunk = 0; chunk < outputs.size(); chunk++) {
            total.append(
                    FilterEnergies.fromArray(outputs.get(chunk)),
                    powers,
                    powersByRowCount.computeIfAbsent(series.getChunkRowCount(chunk), FilterEnergies::computePowers));
        }
        return total;
    }

    public static TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] parameters = input.task().parameters();
        Differencing differencing = Differencing.fromArray(Arrays.copyOfRange(parameters, 1, parameters.length));
        FilterEnergies energies = chunk.memoize(
                new CacheKey(differencing, parameters[0], ImmutableDoubleArray.copyOf(input.history())),
                FilterEnergies.class,
                () -> EnergyKernel.compute(new CenteredChunk(chunk, input.history(), differencing, parameters[0])));
        return new TaskResult(new double[0], List.of(energies.toArray()));
    }
}
