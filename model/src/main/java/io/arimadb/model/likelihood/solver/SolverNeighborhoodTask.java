package io.arimadb.model.likelihood.solver;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.Neighborhood;
import io.arimadb.model.likelihood.filter.NeighborhoodSums;
import io.arimadb.model.likelihood.filter.NeighborhoodTask;
import io.arimadb.model.likelihood.solver.GapSolverTask.Phase;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Arrays;
import java.util.List;
import org.hipparchus.util.MathArrays;

/**
 * The {@link NeighborhoodTask} of a seasonal order: runs {@code center}, and solves the same rows at each of {@code neighbors}. Only a sample of the chunks
 * computes the covariances that the log determinant's gradient needs there. The sums are those of {@code center}, and then the {@link NeighborhoodSums}.
 *
 * @param chunkCount of the series
 * @param filledRowCount of the series
 */
public record SolverNeighborhoodTask(
        GapSolverTask center, List<ImmutableDoubleArray> neighbors, int chunkCount, long filledRowCount)
        implements ChunkTask {

    public SolverNeighborhoodTask {
        checkArgument(center.phase() == Phase.SEEDED, "center must have the phase SEEDED, but has %s", center.phase());
        neighbors = List.copyOf(neighbors);
    }

    @Override
    public int historyLength() {
        return center.historyLength();
    }

    @Override
    public TaskSize estimateSize(int taskChunkCount, int rowCount) {
        TaskSize size = center.estimateSize(taskChunkCount, rowCount);
        return new TaskSize(
                size.sumBytes() + (long) Double.BYTES * countNeighborSums(), size.outputBytes(), size.workingBytes());
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        SeriesRows window = input.readRowsWithHistory(chunk);
        StageSolver solver = new StageSolver();
        TaskResult result = center.evaluateRows(window, input, solver, true);
        LikelihoodSums centerSums = SolverResult.decode(result.sums()).sums();
        double probability = computeSampleProbability(window, input);
        boolean isSampled = NeighborhoodTask.isSampled(input.firstRowIndex(), probability);
        List<LikelihoodSums> neighborSums = neighbors.stream()
                .map(point -> center.withCoefficients(point).evaluateRows(window, input, solver, isSampled))
                .map(neighbor -> SolverResult.decode(neighbor.sums()).sums())
                .toList();
        NeighborhoodSums sums = new NeighborhoodSums(center.coefficients().length(), new double[countNeighborSums()]);
        for (int i = 0; i < neighborSums.size(); i++) {
            sums.addSseChange(i, neighborSums.get(i).subtract(centerSums).sseGradient());
        }
        if (isSampled) {
            sums.addLogDeterminants(
                    centerSums,
                    Lists.transform(neighborSums, LikelihoodSums::logDeterminantGradient),
                    1 / probability - 1);
        } else {
            sums.omitLogDeterminant(centerSums);
        }
        return new TaskResult(Doubles.concat(result.sums(), sums.getSums()), result.chunkOutputs());
    }

    /** Returns the part of {@code result} that {@link #center} alone would give. */
    TaskResult getCenterResult(TaskResult result) {
        return new TaskResult(
                Arrays.copyOf(result.sums(), result.sums().length - countNeighborSums()), result.chunkOutputs());
    }

    Neighborhood toNeighborhood(LikelihoodSums centerSums, TaskResult result) {
        double[] totals = result.sums();
        return new NeighborhoodSums(
                        center.coefficients().length(),
                        Arrays.copyOfRange(totals, totals.length - countNeighborSums(), totals.length))
                .toNeighborhood(
                        centerSums,
                        Lists.transform(
                                neighbors,
                                point -> DoubleDoubles.fromDoubles(MathArrays.ebeSubtract(
                                        point.toArray(), center.coefficients().toArray()))));
    }

    private int countNeighborSums() {
        return NeighborhoodSums.getSumCount(center.coefficients().length(), neighbors.size());
    }

    /** The log determinant of a segment's start is unlike that of gaps, so a chunk with one is never extrapolated. */
    private double computeSampleProbability(SeriesRows window, TaskInput input) {
        int rowCount = window.getRowCount();
        int missingCount = window.countFilledRows();
        boolean hasStart = input.firstRowIndex() == input.historyRows().getRowCount()
                || new RowSource(window, 0).findCode(RowMask.LONG_GAP, 0, rowCount) < rowCount;
        return hasStart || missingCount == 0
                ? 1
                : NeighborhoodTask.computeSampleProbability(missingCount, chunkCount, filledRowCount);
    }
}
