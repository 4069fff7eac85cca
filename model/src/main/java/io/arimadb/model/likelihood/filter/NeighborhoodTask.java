package io.arimadb.model.likelihood.filter;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.apache.commons.numbers.core.DD;

/**
 * One seeded pass at the first candidate of {@code filter}, the <i>center</i>, which also gives the gradients at the others to first order. The sums are the
 * center's {@link SeededSums} and then the {@link NeighborhoodSums}. See journal/analytic-hessian.md.
 *
 * @param chunkCount of the series
 * @param filledRowCount of the series
 */
public record NeighborhoodTask(FilterTask filter, int chunkCount, long filledRowCount) implements ChunkTask {
    /** The expected size of the sample for the log determinant is one to two times this. */
    public static final int SAMPLE_CHUNK_COUNT = 16;

    /** The tasks that share their reads of a chunk hold at most this many doubles a row, unless one alone has more. */
    private static final int HELD_DOUBLES_PER_ROW = 3;

    public NeighborhoodTask {
        checkArgument(
                filter.mode() == FilterTask.Mode.SEEDED_SUMS
                        && filter.usesSparseSolver()
                        && filter.getCoefficientCount() <= PaddedMatrices.WIDTH,
                "filter must be a seeded pass of the sparse solver with at most %s coefficients, but is %s",
                PaddedMatrices.WIDTH,
                filter);
    }

    @Override
    public int historyLength() {
        return filter.historyLength();
    }

    @Override
    public boolean isEvaluation() {
        return true;
    }

    @Override
    public boolean isLight() {
        return true;
    }

    @Override
    public boolean isRepeated() {
        return true;
    }

    @Override
    public TaskSize estimateSize(int taskChunkCount, int rowCount) {
        return new TaskSize(
                (long) Double.BYTES * (getCenterSumCount() + createSums().getSums().length),
                0,
                filter.estimateSize(taskChunkCount, rowCount).workingBytes()
                        + Double.BYTES * estimateHeldDoubleCount(rowCount));
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        return executeBatch(chunk, List.of(input)).getFirst();
    }

    @Override
    public List<TaskResult> executeBatch(ChunkValues chunk, List<TaskInput> inputs) {
        List<TaskResult> results = new ArrayList<>();
        List<NeighborhoodPass> group = new ArrayList<>();
        long heldCount = 0;
        for (TaskInput input : inputs) {
            NeighborhoodPass pass = new NeighborhoodPass((NeighborhoodTask) input.task(), chunk, input);
            if (!group.isEmpty()
                    && heldCount + pass.estimateDoubleCount() > (long) HELD_DOUBLES_PER_ROW * chunk.getRowCount()) {
                results.addAll(NeighborhoodPass.runAll(group));
                group.clear();
                heldCount = 0;
            }
            group.add(pass);
            heldCount += pass.estimateDoubleCount();
        }
        results.addAll(NeighborhoodPass.runAll(group));
        return results;
    }

    NeighborhoodSums createSums() {
        int count = filter.getCoefficientCount();
        return new NeighborhoodSums(
                count,
                new double
                        [NeighborhoodSums.getSumCount(count, filter.candidates().size() - 1)]);
    }

    /** Returns the steps from the center to the other candidates. */
    List<DD[]> listSteps() {
        List<DD[]> points =
                Lists.transform(filter.candidates(), encoded -> Precision.COMPENSATED.decodeNumbers(encoded.toArray()));
        return points.stream()
                .skip(1)
                .map(point -> DoubleDoubles.subtractVectors(point, points.getFirst()))
                .toList();
    }

    /** Returns the probability that the sample has a chunk with {@code missingCount} missing rows. It is 1 for a chunk with a large share of all. */
    double getSampleProbability(int missingCount) {
        return computeSampleProbability(missingCount, chunkCount, filledRowCount);
    }

    /** As {@link #getSampleProbability} for a series with {@code chunkCount} chunks and {@code filledRowCount} filled rows. */
    public static double computeSampleProbability(int missingCount, int chunkCount, long filledRowCount) {
        return Math.min(1, SAMPLE_CHUNK_COUNT * Math.max(1.0 / chunkCount, (double) missingCount / filledRowCount));
    }

    /** Returns whether the chunk at {@code firstRowIndex} is in the sample, given its {@code probability}. */
    public static boolean isSampled(long firstRowIndex, double probability) {
        return new SplittableRandom(firstRowIndex).nextDouble() < probability;
    }

    private long estimateHeldDoubleCount(int rowCount) {
        int maxMissingCount = SparseBatch.getMaxMissingCount(rowCount, filter.version()) + historyLength();
        // A patch is copied twice, and has a Hessian of its own.
        return 3L * rowCount
                + ChunkHessian.estimateDoubleCount(filter.spec().order(), rowCount, historyLength(), maxMissingCount)
                + ChunkHessian.estimateSharedDoubleCount(filter.spec().order(), historyLength(), maxMissingCount)
                + Math.max(
                        (long) HELD_DOUBLES_PER_ROW * rowCount,
                        ChunkHessian.estimateDoubleCount(
                                filter.spec().order(), rowCount, historyLength(), maxMissingCount));
    }

    int getCenterSumCount() {
        return SeededSums.getSumCount(filter.getCoefficientCount());
    }
}
