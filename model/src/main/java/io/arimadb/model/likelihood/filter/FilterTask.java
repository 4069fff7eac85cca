package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.collect.Streams;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.DoubleDoubles;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkVector;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.numbers.core.DD;

/**
 * One pass of the row filter. Inputs, outputs and sums have a part of equal length for each candidate. An empty input is zero.
 *
 * @param candidates coefficient vectors of equal length, each in the encoding of {@link Precision#COMPENSATED}
 * @param precision the arithmetic
 * @param historyLength the order's conditioning rows and one more, after any overlap
 */
public record FilterTask(
        LikelihoodSpec spec,
        List<ImmutableDoubleArray> candidates,
        Precision precision,
        Mode mode,
        int historyLength,
        long seriesRowCount,
        EstimatorVersion version)
        implements ChunkTask {
    /** The doubles that a matrix element takes as a {@link DD} with its reference. */
    static final int DOUBLES_PER_OBJECT = 5;

    /** The matrices that the transfer of one range takes, before and after its correction. */
    static final int MATRICES_PER_RANGE = 8;

    /** Exceeds the limit of any series, and stays finite in a sum. */
    private static final double FAILED_ROUNDING_ERROR = 1e30;

    public enum Mode {
        /** No input or output. The sums are {@link SeededSums}. Requires {@link Precision#DOUBLE}. */
        SEEDED_SUMS,
        /** No input. The output is the {@link Transfer} from zero. */
        TRANSFER,
        /** The input is a start state, and the output its transfer from the true states of the lanes, which has smaller rounding errors. */
        REFINED_TRANSFER,
        /** The input is a start state, an end adjoint and, for the sparse solver, the end state. The output is their {@link ChunkSweep}. */
        SUMS
    }

    public FilterTask {
        candidates = List.copyOf(candidates);
    }

    @Override
    public boolean isEvaluation() {
        return mode == Mode.SEEDED_SUMS || usesSparseSolver();
    }

    @Override
    public boolean isPreparation() {
        return isEvaluation() && (mode == Mode.TRANSFER || mode == Mode.REFINED_TRANSFER);
    }

    @Override
    public boolean isRepeated() {
        return isEvaluation();
    }

    @Override
    public boolean isLight() {
        return mode == Mode.SEEDED_SUMS
                && candidates.size() == 1
                && SparseBatch.supportsShape(FilterShape.of(spec.order()));
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        FilterShape shape = FilterShape.of(spec.order());
        long numberCount = ChunkLanes.usesLanes(shape, rowCount)
                ? LANE_COUNT * LaneFilter.estimateNumberCount(shape, rowCount / LANE_COUNT)
                : LaneFilter.estimateNumberCount(shape, rowCount);
        long scanLength =
                (LANE_COUNT + 2L) * MATRICES_PER_RANGE * DOUBLES_PER_OBJECT * shape.getSize() * (shape.getSize() + 1);
        return TaskSize.ofDoubles(
                mode == Mode.SEEDED_SUMS ? (long) candidates.size() * SeededSums.getSumCount(getCoefficientCount()) : 0,
                (long) chunkCount
                        * candidates.size()
                        * getOutputLength()
                        * getEncoding().getWidth(),
                (numberCount + 2 * LaneFilter.estimateNumberCount(shape, historyLength)) * precision.getWidth()
                        + scanLength
                        + (usesSparseSolver() ? SparseBatch.estimateDoubleCount(shape, rowCount, historyLength) : 0)
                        + (precision == Precision.COMPENSATED
                                ? CompensatedVectorFilterKernel.estimateDoubleCount(shape)
                                : 0));
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        return executeBatch(chunk, List.of(input)).getFirst();
    }

    @Override
    public List<TaskResult> executeBatch(ChunkValues chunk, List<TaskInput> inputs) {
        List<List<CandidatePass>> passes = inputs.stream()
                .map(input -> ((FilterTask) input.task()).listPasses(chunk, input))
                .toList();
        Map<SparseEvaluation.Request, SparseEvaluation.Result> results = SparseBatch.evaluateAll(
                chunk,
                passes.stream()
                        .flatMap(List::stream)
                        .flatMap(pass -> pass.getRequest().stream())
                        .toList());
        return Streams.zip(inputs.stream(), passes.stream(), (input, own) -> {
                    double[] parts = Doubles.concat(
                            own.stream().map(pass -> pass.computePart(results)).toArray(double[][]::new));
                    return ((FilterTask) input.task()).mode == Mode.SEEDED_SUMS
                            ? new TaskResult(parts, List.of(new double[0]))
                            : new TaskResult(new double[0], List.of(parts));
                })
                .toList();
    }

    /**
     * Returns the seeded sums of this task's only candidate, and adds half of the derivative of SSE by each differenced row to {@code derivatives}. Returns
     * {@link #packFailure} unless the sparse solver takes the chunk.
     */
    public double[] computeSumsAndDerivatives(ChunkValues chunk, TaskInput input, ChunkVector derivatives) {
        CandidatePass pass = new CandidatePass(this, 0, chunk, input, derivatives);
        Map<SparseEvaluation.Request, SparseEvaluation.Result> results =
                SparseBatch.evaluateAll(chunk, pass.getRequest().stream().toList());
        return results.isEmpty() ? packFailure() : pass.computePart(results);
    }

    /** Returns whether a {@link SparseBatch} takes the chunks that have few missing rows. */
    boolean usesSparseSolver() {
        return precision == Precision.DOUBLE && SparseBatch.supportsShape(FilterShape.of(spec.order()));
    }

    /** Returns that of inputs and outputs. In the row filter's coordinates, doubles would lose what the sparse solver knows about all but the slowest root. */
    Precision getEncoding() {
        return usesSparseSolver() && mode != Mode.SEEDED_SUMS ? Precision.COMPENSATED : precision;
    }

    /** Returns the rows of the history that seed a chunk. The orders of the sparse solver have equal overlaps, so that they can share a layout. */
    int getOverlapLength() {
        return historyLength
                - (usesSparseSolver()
                        ? ResidualBasis.MAX_SIZE + 1
                        : FilterShape.of(spec.order()).getHistoryLength());
    }

    /** Returns false if the state before {@code row} counts as 0. The sparse solver has none in a long gap or in lag rows, and nothing depends on it. */
    boolean passesState(FilterRows rows, long row) {
        return !usesSparseSolver() || rows.followsLagRows(spec, row);
    }

    /** Returns a candidate's part that is 0, with sums whose rounding error requires compensated arithmetic. */
    public double[] packFailure() {
        DD[] sums = ChunkSweep.packSums(
                LikelihoodSums.createZero(getCoefficientCount()).withRounding(precision, FAILED_ROUNDING_ERROR));
        return getEncoding()
                .encodeNumbers(
                        switch (mode) {
                            case SEEDED_SUMS -> Matrices.resize(sums, SeededSums.getSumCount(getCoefficientCount()));
                            case TRANSFER, REFINED_TRANSFER -> DoubleDoubles.createZeros(getOutputLength());
                            case SUMS -> Matrices.resize(sums, getOutputLength());
                        });
    }

    /** Returns the numbers of the candidate at {@code index} in an input, an output or the sums. */
    DD[] readPart(double[] encoded, int index) {
        int length = encoded.length / candidates.size();
        return getEncoding().decodeNumbers(Arrays.copyOfRange(encoded, index * length, (index + 1) * length));
    }

    int getCoefficientCount() {
        return candidates.getFirst().length() / Precision.COMPENSATED.getWidth();
    }

    private List<CandidatePass> listPasses(ChunkValues chunk, TaskInput input) {
        return IntStream.range(0, candidates.size())
                .mapToObj(index -> new CandidatePass(this, index, chunk, input))
                .toList();
    }

    private int getOutputLength() {
        int size = FilterShape.of(spec.order()).getSize();
        return switch (mode) {
            case SEEDED_SUMS -> 0;
            case TRANSFER, REFINED_TRANSFER -> Transfer.getPackedLength(size);
            case SUMS -> ChunkSweep.getPackedLength(getCoefficientCount(), size);
        };
    }
}
