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
    static final int HELD_DOUBLES_PER_ROW = 3;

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
        int patchRowCount = Math.min(rowCount, SegmentPatches.MAX_ROW_COUNT);
        // The windows of the whole chunk stay while a copy of a patch is evaluated.
        long patchDoubleCount = estimateGroupDoubleCount(rowCount) / ChunkHessian.WINDOW_SHARE_DIVISOR
                + 2L * (patchRowCount + historyLength())
                + estimatePeakDoubleCount(patchRowCount);
        return TaskSize.ofDoubles(
                getCenterSumCount() + createSums().getSums().length,
                0,
                Math.max(estimatePeakDoubleCount(rowCount), patchDoubleCount));
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        return executeBatch(chunk, List.of(input)).getFirst();
    }

    @Override
    public List<TaskResult> executeBatch(ChunkValues chunk, List<TaskInput> inputs) {
        List<TaskResult> results = new ArrayList<>();
        List<NeighborhoodPass> group = new ArrayList<>();
        for (TaskInput input : inputs) {
            group.add(new NeighborhoodPass((NeighborhoodTask) input.task(), chunk, input));
            if (group.size() > 1 && !NeighborhoodPass.canShareReads(group)) {
                List<NeighborhoodPass> previous = group.subList(0, group.size() - 1);
                results.addAll(NeighborhoodPass.runAll(previous));
                previous.clear();
            }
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

    /** See {@link ChunkHessian#estimateDoubleCount}. */
    long estimateHessianDoubleCount(int rowCount, int missingCount) {
        return ChunkHessian.estimateDoubleCount(filter.spec().order(), rowCount, historyLength(), missingCount);
    }

    /** See {@link ChunkHessian#estimateSharedDoubleCount}. */
    long estimateSharedDoubleCount(int missingCount) {
        return ChunkHessian.estimateSharedDoubleCount(filter.spec().order(), historyLength(), missingCount);
    }

    /** Returns a bound for {@code rowCount} rows, without patches. The sweeps of an evaluation and those of the Hessians never coexist. */
    private long estimatePeakDoubleCount(int rowCount) {
        long groupCount = estimateGroupDoubleCount(rowCount);
        return Math.max(
                filter.estimateSize(1, rowCount).workingBytes() / Double.BYTES
                        + groupCount / ChunkHessian.WINDOW_SHARE_DIVISOR,
                SparseBatch.estimateSolverDoubleCount(rowCount, historyLength()) + groupCount);
    }

    /** Returns a bound on the doubles of the Hessians that share their reads of {@code rowCount} rows. */
    private long estimateGroupDoubleCount(int rowCount) {
        int maxMissingCount = SparseBatch.getMaxMissingCount(rowCount, filter.version()) + historyLength();
        return Math.min(
                ChunkHessian.MAX_DOUBLE_COUNT,
                Math.max((long) HELD_DOUBLES_PER_ROW * rowCount, estimateHessianDoubleCount(rowCount, maxMissingCount))
                        + estimateSharedDoubleCount(maxMissingCount));
    }

    int getCenterSumCount() {
        return SeededSums.getSumCount(filter.getCoefficientCount());
    }
}
