package io.arimadb.model.likelihood.solver;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.EstimatorVersion;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.likelihood.filter.UndeterminedLags;
import io.arimadb.model.likelihood.solver.RangeEvaluation.Outcome;
import io.arimadb.model.likelihood.solver.StagePlan.Extent;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * One pass of the {@link GapSolver} on a chunk. Its sums are an encoded {@link SolverResult}.
 *
 * @param solverBytes a bound on the heap for any chunk, besides its rows; or {@link #MEASURE_BYTES}
 * @param seriesRowCount 0 unless the phase is {@link Phase#SEGMENTS}
 */
public record GapSolverTask(
        LikelihoodSpec spec,
        UndeterminedLags lags,
        ImmutableDoubleArray coefficients,
        Phase phase,
        int historyLength,
        long solverBytes,
        long seriesRowCount,
        EstimatorVersion version)
        implements ChunkTask {
    /** Makes the task output the bytes that it would need for the chunk, and evaluate nothing. */
    static final long MEASURE_BYTES = 0;

    /** A transfer's forms have twice the size of a state, and up to this many exist at a time. */
    private static final long TRANSFER_FORM_COUNT = 4;

    private static final double[] EMPTY = {};

    /** A row's value and mask, in the history or the chunk and again in their concatenation. */
    private static final int BYTES_PER_ROW = 2 * (Double.BYTES + 1);

    public enum Phase {
        /** Sums the only chunk of a series. */
        WHOLE,
        /** Sums the history and the chunk, less the history alone. Outputs the {@link StateProjection}s at the end of each. */
        SEEDED,
        /** Outputs the chunk's {@linkplain ChunkStage transfer}, unless its input is empty. */
        TRANSFER,
        /** Sums the chunk, unless its input is empty. The input is the estimate of its start state, and the form in its end state. */
        SCANNED,
        /** Sums the segments that a long gap in the chunk follows, and the last of the series. The history is longer than any. */
        SEGMENTS
    }

    @Override
    public boolean isEvaluation() {
        return phase == Phase.SEGMENTS && solverBytes != MEASURE_BYTES;
    }

    /** The outputs of a scan are those of one {@linkplain ChunkScan#getWindowLength window}. */
    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        int stateSize = SolverModel.getStateSize(spec.order());
        long outputCount = switch (phase) {
            case WHOLE, SCANNED, SEGMENTS -> 0;
            case SEEDED -> 2L * StateProjection.LENGTH * chunkCount;
            case TRANSFER ->
                (long) QuadraticForm.countDoubles(2 * stateSize)
                        * Math.min(chunkCount, ChunkScan.getWindowLength(stateSize));
        };
        long windowRowCount = (long) rowCount + historyLength;
        long transferBytes =
                phase == Phase.TRANSFER ? TRANSFER_FORM_COUNT * 4 * stateSize * stateSize * Double.BYTES : 0;
        long tableBytes = SolverCost.estimateBytes(
                List.of(),
                (int) Math.min(phase == Phase.SEGMENTS ? historyLength : windowRowCount, StagePlan.MAX_BLOCK_ROWS),
                stateSize);
        return new TaskSize(
                (long) Double.BYTES * SolverResult.countDoubles(coefficients.length()),
                Double.BYTES * Math.max(outputCount, chunkCount),
                BYTES_PER_ROW * windowRowCount + Math.max(tableBytes, solverBytes) + transferBytes);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        if (input.chunkInput().length == 0 && (phase == Phase.TRANSFER || phase == Phase.SCANNED)) {
            return new TaskResult(createZeroSums(), List.of(EMPTY));
        }
        return evaluateRows(input.readRowsWithHistory(chunk), input, new StageSolver(), true);
    }

    /** Tasks with the same history share the rows in their order, which take about as long to read as to evaluate. */
    @Override
    public List<TaskResult> executeBatch(ChunkValues chunk, List<TaskInput> inputs) {
        List<TaskResult> results = new ArrayList<>();
        TaskInput previous = inputs.getFirst();
        SeriesRows rows = previous.readRowsWithHistory(chunk);
        for (TaskInput input : inputs) {
            if (!Arrays.equals(input.history(), previous.history())
                    || !Arrays.equals(
                            input.historyRows().mask(), previous.historyRows().mask())) {
                rows = input.readRowsWithHistory(chunk);
            }
            results.add(((GapSolverTask) input.task()).evaluateRows(rows, input, new StageSolver(), true));
            previous = input;
        }
        return results;
    }

    GapSolverTask withCoefficients(ImmutableDoubleArray value) {
        return new GapSolverTask(spec, lags, value, phase, historyLength, solverBytes, seriesRowCount, version);
    }

    /** {@code window} is the history of {@code input} and its chunk. See {@link SolverSums#hasDeterminant}. */
    TaskResult evaluateRows(SeriesRows window, TaskInput input, StageSolver solver, boolean hasDeterminant) {
        long firstRow = input.firstRowIndex();
        long windowStart = firstRow - input.historyRows().getRowCount();
        long endRow = windowStart + window.getRowCount();
        RowSource rows = new RowSource(window, windowStart);
        RangeEvaluation evaluation = phase == Phase.SEGMENTS
                ? createEvaluation(rows, solver, findSegments(rows, windowStart, firstRow, endRow))
                : createEvaluation(rows, solver, windowStart, phase == Phase.SEEDED ? windowStart : firstRow, endRow);
        if (solverBytes == MEASURE_BYTES) {
            long historyBytes = phase == Phase.SEEDED
                    ? createEvaluation(rows, solver, windowStart, windowStart, firstRow)
                            .estimateBytes()
                    : 0;
            return new TaskResult(createZeroSums(), List.of(new double[] {
                (double) Math.max(evaluation.estimateBytes(), historyBytes)
            }));
        }
        int stateSize = SolverModel.getStateSize(spec.order());
        return switch (phase) {
            case WHOLE, SEGMENTS ->
                new TaskResult(evaluation.evaluate(hasDeterminant).result().encode(), List.of(EMPTY));
            case SEEDED -> {
                Outcome whole = evaluation.evaluate(hasDeterminant);
                SolverResult wholeResult = whole.result();
                double[] endProjection = StateProjection.project(whole.endState());
                Outcome history = createEvaluation(rows, solver, windowStart, windowStart, firstRow)
                        .evaluate(hasDeterminant);
                yield new TaskResult(
                        wholeResult.subtract(history.result()).encode(),
                        List.of(Doubles.concat(StateProjection.project(history.endState()), endProjection)));
            }
            case TRANSFER -> {
                DoubleBuffer output = DoubleBuffer.allocate(QuadraticForm.countDoubles(2 * stateSize));
                evaluation.computeTransfer().write(output);
                yield new TaskResult(createZeroSums(), List.of(output.array()));
            }
            case SCANNED -> {
                DoubleBuffer boundaries = DoubleBuffer.wrap(input.chunkInput());
                Estimate start = Estimate.read(boundaries, stateSize);
                QuadraticForm later = QuadraticForm.read(boundaries, stateSize);
                yield new TaskResult(
                        evaluation
                                .evaluate(start, later, hasDeterminant)
                                .result()
                                .encode(),
                        List.of(EMPTY));
            }
        };
    }

    private RangeEvaluation createEvaluation(
            RowSource rows, StageSolver solver, long windowStart, long firstRow, long endRow) {
        return createEvaluation(rows, solver, new Extent(windowStart, firstRow, endRow, phase != Phase.WHOLE));
    }

    /** Returns the rows from the last row of a long gap before the chunk to the last in it, or to the ends of the series. */
    private Extent findSegments(RowSource rows, long windowStart, long firstRow, long endRow) {
        long start = rows.findLastLongGap(windowStart, firstRow);
        long end = endRow == seriesRowCount ? endRow : rows.findLastLongGap(start, endRow);
        return new Extent(start, start, end, false, historyLength);
    }

    private double[] createZeroSums() {
        return new double[SolverResult.countDoubles(coefficients.length())];
    }

    private RangeEvaluation createEvaluation(RowSource rows, StageSolver solver, Extent extent) {
        return new RangeEvaluation(spec, lags, coefficients.toArray(), rows, extent, solver, version);
    }
}
