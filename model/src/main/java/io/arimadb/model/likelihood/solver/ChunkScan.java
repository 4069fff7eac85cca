package io.arimadb.model.likelihood.solver;

import io.arimadb.model.likelihood.LikelihoodSums;
import io.arimadb.model.likelihood.solver.GapSolverTask.Phase;
import io.arimadb.model.series.ChunkedSeries;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * One evaluation of a series whose states do not decay. A first pass reduces each chunk to a {@link ChunkStage}. Solving those
 * gives the true terms at both ends of each chunk, from which a second pass sums it.
 *
 * <p>To bound the memory and the messages, a pass runs on one <i>window</i> of consecutive chunks.
 */
final class ChunkScan {
    private static final int WINDOW_DOUBLES = 2 << 20;
    private static final double[] SKIPPED = {};
    private static final double[] SELECTED = {1};

    private final ChunkedSeries series;
    private final Function<Phase, GapSolverTask> tasks;
    private final int stateSize;
    private final int windowLength;
    private final List<double[]> boundaries;

    private List<double[]> transfers;
    private SolverResult total;

    private ChunkScan(ChunkedSeries series, Function<Phase, GapSolverTask> tasks) {
        this.series = series;
        this.tasks = tasks;
        GapSolverTask task = tasks.apply(Phase.TRANSFER);
        stateSize = SolverModel.getStateSize(task.spec().order());
        windowLength = getWindowLength(stateSize);
        boundaries = createSkippedInputs();
        transfers = createSkippedInputs();
        total = new SolverResult(LikelihoodSums.createZero(task.coefficients().length()), RoundingErrors.NONE);
    }

    /** {@code tasks} gives the task of each phase. */
    static SolverResult evaluate(ChunkedSeries series, Function<Phase, GapSolverTask> tasks) {
        ChunkScan scan = new ChunkScan(series, tasks);
        return series.callWithMemory("the states of a likelihood's chunks", scan.estimateBytes(), scan::solveChunks);
    }

    static int getWindowLength(int stateSize) {
        return Math.max(1, WINDOW_DOUBLES / QuadraticForm.countDoubles(2 * stateSize));
    }

    QuadraticForm getTransfer(int chunkIndex) {
        if (transfers.get(chunkIndex).length == 0) {
            transfers = createSkippedInputs();
            List<double[]> inputs = createSkippedInputs();
            int first = chunkIndex - chunkIndex % windowLength;
            Collections.fill(inputs.subList(first, Math.min(inputs.size(), first + windowLength)), SELECTED);
            transfers = series.runTask(tasks.apply(Phase.TRANSFER), inputs).chunkOutputs();
        }
        return QuadraticForm.read(DoubleBuffer.wrap(transfers.get(chunkIndex)), 2 * stateSize);
    }

    /** Receives the chunks in ascending order. */
    void acceptBoundaries(int chunkIndex, Estimate start, QuadraticForm later) {
        DoubleBuffer input = DoubleBuffer.allocate(2 * QuadraticForm.countDoubles(stateSize));
        start.write(input);
        later.write(input);
        boundaries.set(chunkIndex, input.array());
        if ((chunkIndex + 1) % windowLength == 0 || chunkIndex + 1 == boundaries.size()) {
            total = total.add(SolverResult.decode(series.runTask(tasks.apply(Phase.SCANNED), List.copyOf(boundaries))
                    .sums()));
            Collections.fill(boundaries, SKIPPED);
        }
    }

    private SolverResult solveChunks() {
        List<ChunkStage> stages = IntStream.range(0, series.getChunkCount())
                .mapToObj(index -> new ChunkStage(this, index, stateSize))
                .toList();
        SolverSums sums = new SolverSums(stateSize, true);
        new StageSolver().solve(stages, Estimate.createZero(stateSize), QuadraticForm.createZero(stateSize), sums);
        return new SolverResult(total.sums(), total.errors().add(sums.errors));
    }

    /** A window's transfers and boundaries exist as arrays and as messages, and one transfer also as a matrix. */
    private long estimateBytes() {
        int chunkCount = series.getChunkCount();
        long windowDoubles = (long) Math.min(chunkCount, windowLength) * QuadraticForm.countDoubles(2 * stateSize);
        long solverDoubles =
                StageSolver.estimateDoubles(Collections.nCopies(chunkCount, ChunkStage.getShape(stateSize)));
        return Double.BYTES * (3 * windowDoubles + 4L * stateSize * stateSize + solverDoubles);
    }

    private List<double[]> createSkippedInputs() {
        return new ArrayList<>(Collections.nCopies(series.getChunkCount(), SKIPPED));
    }
}
