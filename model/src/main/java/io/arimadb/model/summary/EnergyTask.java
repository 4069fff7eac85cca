package io.arimadb.model.summary;

import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.FilterEnergies;
import io.arimadb.model.series.Reduction;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.List;

/** The chunk task whose sums are the {@link FilterEnergies} of the differenced values minus {@code center}. */
public record EnergyTask(Differencing differencing, double center) implements ChunkTask {
    private record ChunkKey(Differencing differencing, double center, ImmutableDoubleArray history)
            implements StatisticKey {
        @Override
        public long estimateBytes() {
            return ((long) FilterEnergies.RANGE_LENGTH + history.length()) * Double.BYTES;
        }
    }

    private record SeriesKey(Differencing differencing) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return 3L * FilterEnergies.ROOT_COUNT * Double.BYTES;
        }
    }

    /** Returns the energies of the differenced series minus its summary's center, which all fits share. */
    public static FilterEnergies getEnergies(ChunkedSeries series, Differencing differencing) {
        // This level is read whichever the caller has, so that the bits do not depend on who asks first.
        SeriesSummary summary = SeriesSummary.of(series, differencing, SeriesSummary.LEVELS.getFirst());
        return series.memoize(
                new SeriesKey(differencing),
                FilterEnergies.class,
                () -> computeEnergies(series, differencing, summary));
    }

    private static FilterEnergies computeEnergies(
            ChunkedSeries series, Differencing differencing, SeriesSummary summary) {
        EnergyTask task = new EnergyTask(differencing, summary.getCenter());
        // The first chunk's energies count the rows that the differencing consumes.
        double[] offset =
                FilterEnergies.createEmpty().encodeRange(FilterEnergies.computePowers(-differencing.getLag()));
        FilterEnergies energies = FilterEnergies.fromArray(FilterEnergies.concatenateRanges(
                offset, series.runTask(task, List.of()).sums()));
        for (int node = 0; node < EnergyKernel.FIRST_NODE; node++) {
            double root = 1 - FilterEnergies.getDistance(node);
            energies.halfEnergies()[node] = sumPowers(summary.getProducts(), root) - summary.getProducts()[0] / 2;
            energies.heads()[node] = sumPowers(summary.getCenteredHead(), root);
            energies.tails()[node] = sumPowers(summary.getReversedTail(), root);
        }
        return energies;
    }

    private static double sumPowers(double[] sequence, double root) {
        double sum = 0;
        for (int i = sequence.length - 1; i >= 0; i--) {
            sum = Math.fma(sum, root, sequence[i]);
        }
        return sum;
    }

    @Override
    public int historyLength() {
        return differencing.getLag();
    }

    @Override
    public boolean isSummary() {
        return true;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return TaskSize.ofDoubles(FilterEnergies.RANGE_LENGTH, 0, rowCount);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] range = chunk.memoize(
                new ChunkKey(differencing, center, ImmutableDoubleArray.copyOf(input.history())),
                double[].class,
                () -> EnergyKernel.compute(new CenteredChunk(chunk, input.history(), differencing, center))
                        .encodeRange(FilterEnergies.computePowers(chunk.getRowCount())));
        return new TaskResult(range, List.of(new double[0]), Reduction.FILTER_ENERGIES);
    }
}
