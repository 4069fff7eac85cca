package io.arimadb.model.likelihood.sample;

import com.google.common.collect.Lists;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.Order;
import io.arimadb.model.likelihood.filter.StandaloneChunk;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.hipparchus.util.MathArrays;

/** Evaluates the {@link SampleRows} of a chunk with and without their mask. The sums are a {@link GapCorrection} for each candidate, and then the true and the estimated number of gaps. */
public record SampleTask(SampleDesign design, List<Candidate> candidates) implements ChunkTask {
    /** The rows exist as values, as differences, as a chunk, as residuals and as their adjoints. */
    private static final int COPY_COUNT = 5;

    private static final int GAP_SUM_COUNT = 2;

    /**
     * One model.
     *
     * @param order a plain order with the design's differences
     * @param coefficients without a mean
     */
    public record Candidate(Order order, ImmutableDoubleArray coefficients) {
        private int getSumCount() {
            return GapCorrection.getPackedLength(coefficients.length());
        }
    }

    public SampleTask {
        candidates = List.copyOf(candidates);
    }

    @Override
    public int historyLength() {
        return 0;
    }

    @Override
    public boolean isEvaluation() {
        return true;
    }

    @Override
    public boolean isPreparation() {
        return true;
    }

    @Override
    public boolean isLight() {
        return true;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        int sampleRowCount = SampleRows.getMaxRowCount(design);
        long evaluationBytes = candidates.stream()
                .mapToLong(candidate -> StandaloneChunk.estimateBytes(candidate.order, sampleRowCount))
                .reduce(0, Math::max);
        return new TaskSize(
                (long) Double.BYTES * getSumCount(),
                0,
                Math.max(
                        GapDraw.estimateBytes(rowCount),
                        (long) COPY_COUNT * SeriesRows.BYTES_PER_ROW * sampleRowCount + evaluationBytes));
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        return executeBatch(chunk, List.of(input)).getFirst();
    }

    /** Tasks with one design share the rows, and evaluate equal candidates once: an order of a search is often nested in another. */
    @Override
    public List<TaskResult> executeBatch(ChunkValues chunk, List<TaskInput> inputs) {
        List<SampleTask> tasks = Lists.transform(inputs, input -> (SampleTask) input.task());
        TaskResult[] results = new TaskResult[tasks.size()];
        for (SampleDesign shared :
                tasks.stream().map(SampleTask::design).distinct().toList()) {
            Optional<SampleRows> rows = SampleRows.read(chunk, shared);
            Map<Candidate, GapCorrection> corrections = new HashMap<>();
            Function<Candidate, GapCorrection> evaluator =
                    candidate -> rows.flatMap(found -> computeCorrection(found, candidate, shared))
                            .orElseGet(() -> GapCorrection.createZero(candidate.coefficients.length()));
            for (int index = 0; index < results.length; index++) {
                SampleTask task = tasks.get(index);
                if (task.design.equals(shared)) {
                    results[index] = packSums(
                            rows,
                            task.candidates.stream()
                                    .map(candidate -> corrections.computeIfAbsent(candidate, evaluator))
                                    .toList());
                }
            }
        }
        return List.of(results);
    }

    /** Returns one for each candidate, given the sums of all chunks. The log determinant is scaled to the true number of gaps. */
    List<GapCorrection> unpackCorrections(double[] totals) {
        List<GapCorrection> corrections = new ArrayList<>();
        double gapRatio = totals[totals.length - GAP_SUM_COUNT] / totals[totals.length - 1];
        int start = 0;
        for (Candidate candidate : candidates) {
            corrections.add(GapCorrection.unpack(Arrays.copyOfRange(totals, start, start + candidate.getSumCount()))
                    .scaleLogDeterminant(gapRatio));
            start += candidate.getSumCount();
        }
        return corrections;
    }

    private int getSumCount() {
        return candidates.stream().mapToInt(Candidate::getSumCount).sum() + GAP_SUM_COUNT;
    }

    private static TaskResult packSums(Optional<SampleRows> rows, List<GapCorrection> corrections) {
        double[] gapCounts = rows.map(SampleRows::draw)
                .map(draw -> new double[] {draw.totalGapCount(), draw.estimateGapCount()})
                .orElseGet(() -> new double[GAP_SUM_COUNT]);
        double[] parts = Doubles.concat(IntStream.range(0, corrections.size())
                .mapToObj(index ->
                        corrections.get(index).pack(index == 0 ? GapCorrection.createZero(0) : corrections.getFirst()))
                .toArray(double[][]::new));
        return new TaskResult(Doubles.concat(parts, gapCounts), List.of(new double[0]));
    }

    /** Returns empty if doubles are too inaccurate. */
    private static Optional<GapCorrection> computeCorrection(
            SampleRows rows, Candidate candidate, SampleDesign design) {
        double[] coefficients = candidate.coefficients.toArray();
        FilledSums filled = FilledSums.compute(rows.differences(), candidate.order.getArLag(), coefficients);
        return StandaloneChunk.evaluate(rows.masked(), candidate.order, coefficients, design.seriesRowCount())
                .map(masked -> new GapCorrection(
                        masked.sse().hi() - filled.sse(),
                        rows.draw().getMaskWeight() * masked.logDeterminant().hi(),
                        MathArrays.ebeSubtract(DoubleDoubles.getHighParts(masked.sseGradient()), filled.gradient()),
                        MathArrays.scale(
                                rows.draw().getMaskWeight(),
                                DoubleDoubles.getHighParts(masked.logDeterminantGradient())),
                        0,
                        0));
    }
}
