package io.arimadb.model.likelihood.filter;

import static com.google.common.base.Preconditions.checkArgument;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.kernel.Precision;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Arrays;
import java.util.List;
import org.apache.commons.numbers.core.DD;

/**
 * One pass of the row filter. Inputs, outputs and sums have a part of equal length for each candidate. An empty input is zero.
 *
 * @param candidates coefficient vectors of equal length, each in the encoding of {@link Precision#COMPENSATED}
 * @param precision the arithmetic, and the encoding of inputs and outputs
 * @param historyLength the order's conditioning rows and one more, after any overlap
 */
public record FilterTask(
        LikelihoodSpec spec,
        List<ImmutableDoubleArray> candidates,
        Precision precision,
        Mode mode,
        int historyLength,
        long seriesRowCount)
        implements ChunkTask {
    /** The doubles that a matrix element takes as a {@link DD} with its reference. */
    static final int DOUBLES_PER_OBJECT = 5;

    /** The matrices that the transfer of one range takes, before and after its correction. */
    static final int MATRICES_PER_RANGE = 8;

    public enum Mode {
        /** No input or output. The sums are {@link SeededSums}. Requires {@link Precision#DOUBLE}. */
        SEEDED_SUMS,
        /** No input. The output is the {@link Transfer} from zero. */
        TRANSFER,
        /** The input is a start state, and the output its transfer from the true states of the lanes, which has smaller rounding errors. */
        REFINED_TRANSFER,
        /** The input is a start state and an end adjoint, and the output is their {@link ChunkSweep}. */
        SUMS
    }

    public FilterTask {
        checkArgument(!spec.order().isSeasonal(), "the row filter cannot chunk the seasonal order %s", spec.order());
        candidates = List.copyOf(candidates);
    }

    /** The evaluations of a batch run one after another, and find the chunk in the processor's cache. */
    @Override
    public boolean isEvaluation() {
        return mode == Mode.SEEDED_SUMS;
    }

    @Override
    public boolean isLight() {
        return isEvaluation() && candidates.size() == 1 && SparseGapSums.supportsShape(FilterShape.of(spec.order()));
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
                (long) chunkCount * candidates.size() * getOutputLength() * precision.getWidth(),
                (numberCount + 2 * LaneFilter.estimateNumberCount(shape, historyLength)) * precision.getWidth()
                        + scanLength
                        + (mode == Mode.SEEDED_SUMS
                                ? SparseGapSums.estimateDoubleCount(
                                        shape, rowCount, historyLength - shape.getHistoryLength())
                                : 0)
                        + (precision == Precision.COMPENSATED
                                ? CompensatedVectorFilterKernel.estimateDoubleCount(shape)
                                : 0));
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        FilterRows rows = FilterRows.of(chunk, input);
        double[][] parts = new double[candidates.size()][];
        Arrays.setAll(parts, index -> executeCandidate(index, chunk, rows, input));
        return mode == Mode.SEEDED_SUMS
                ? new TaskResult(Doubles.concat(parts), List.of(new double[0]))
                : new TaskResult(new double[0], List.of(Doubles.concat(parts)));
    }

    /** Returns the numbers of the candidate at {@code index} in an input, an output or the sums. */
    DD[] readPart(double[] encoded, int index) {
        int length = encoded.length / candidates.size();
        return precision.decodeNumbers(Arrays.copyOfRange(encoded, index * length, (index + 1) * length));
    }

    int getCoefficientCount() {
        return candidates.getFirst().length() / Precision.COMPENSATED.getWidth();
    }

    private double[] executeCandidate(int index, ChunkValues chunk, FilterRows rows, TaskInput input) {
        DD[] coefficients =
                Precision.COMPENSATED.decodeNumbers(candidates.get(index).toArray());
        FilterModel model = new FilterModel(spec, coefficients, precision);
        if (mode == Mode.SEEDED_SUMS) {
            int overlapLength = historyLength - model.shape.getHistoryLength();
            return SeededSums.computeSums(model, rows, chunk, input, overlapLength, seriesRowCount);
        }
        int size = model.shape.getSize();
        DD[] numbers = readPart(input.chunkInput(), index);
        Boundary startState = Boundary.unpack(size, i -> numbers.length == 0 ? DD.ZERO : numbers[i]);
        ChunkLanes lanes = new ChunkLanes(model, rows, input.firstRowIndex());
        LaneTransferCache cache = new LaneTransferCache(chunk, model, input);
        if (mode == Mode.SUMS) {
            Boundary endAdjoint = Boundary.unpack(size, i -> numbers[Boundary.getPackedLength(size) + i]);
            return precision.encodeNumbers(
                    lanes.sweep(startState, endAdjoint, cache).pack());
        }
        Transfer transfer =
                mode == Mode.TRANSFER ? lanes.computeTransfer(cache) : lanes.computeRefinedTransfer(startState);
        return precision.encodeNumbers(transfer.pack());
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
