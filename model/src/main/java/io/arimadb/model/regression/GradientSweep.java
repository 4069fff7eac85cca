package io.arimadb.model.regression;

import static io.arimadb.model.likelihood.VectorLoops.addMultiple;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.Ints;
import io.arimadb.model.likelihood.VectorLoops;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.List;

/**
 * Runs {@link GradientTask}s with one history length on a chunk, a window at a time. Each window starts its filter on the rows before it, and
 * filters its own residuals backward through those rows, so the windows' gradients add up without a backward state. A task's bits do not depend
 * on the other tasks.
 */
final class GradientSweep {
    /** Those of a window, the times, the table's rows and the phases. */
    static final int BUFFER_COUNT = 6;

    private final ChunkWindows windows;
    private final List<Evaluation> evaluations;
    private final DesignWindow columns;
    private final int windowLength;
    private final int warmUpLength;
    private final int padding;
    private final VectorLoops loops = new VectorLoops();

    private final double[] ones;
    private final double[] values;
    private final double[] residuals;
    private final double[] adjoints;

    /** A task's sums so far. */
    private record Evaluation(
            GradientTask task, AdjointFilter filter, int[] differencePeriods, double[] sums, DesignWindow.Terms terms) {
        static Evaluation start(TaskInput input) {
            GradientTask task = (GradientTask) input.task();
            return new Evaluation(
                    task,
                    new AdjointFilter(task.order(), task.armaCoefficients()),
                    Ints.toArray(task.order().listDifferencePeriods()),
                    new double[task.getMeanIndex() + 1],
                    DesignWindow.Terms.create(task.errors(), input.chunkInput()));
        }
    }

    GradientSweep(ChunkValues chunk, List<TaskInput> inputs) {
        TaskInput first = inputs.getFirst();
        windows = new ChunkWindows(chunk, first.historyRows());
        evaluations = inputs.stream().map(Evaluation::start).toList();
        windowLength = first.task().historyLength();
        warmUpLength = evaluations.stream()
                .mapToInt(evaluation -> evaluation.task.warmUpLength())
                .max()
                .orElseThrow();
        padding = LANE_COUNT
                * evaluations.stream()
                        .mapToInt(evaluation -> evaluation.task.order().getMaLag())
                        .max()
                        .orElseThrow();
        int length = LANE_COUNT * (warmUpLength + windowLength);
        columns = new DesignWindow(evaluations.getFirst().task.errors().design(), first.chunkInput(), length);
        ones = new double[length];
        Arrays.fill(ones, 1);
        values = new double[length + 2 * padding];
        residuals = new double[values.length];
        adjoints = new double[values.length];
    }

    List<TaskResult> computeResults() {
        ChunkValues chunk = windows.chunk();
        boolean hasLanes = Math.min(chunk.getLaneLength(), windows.history().getRowCount()) >= windowLength;
        int laneLength = hasLanes ? chunk.getLaneLength() : 0;
        for (int step = 0; step < laneLength; step += windowLength) {
            int endStep = Math.min(laneLength, step + windowLength);
            columns.loadLanes(windows, step - warmUpLength, endStep);
            addWindow(LANE_COUNT, warmUpLength, endStep - step);
        }
        for (int row = LANE_COUNT * laneLength; row < chunk.getRowCount(); row += LANE_COUNT * windowLength) {
            int rowCount = Math.min(chunk.getRowCount() - row, LANE_COUNT * windowLength);
            SeriesRows rows = windows.readRows(row - warmUpLength, row + rowCount);
            columns.loadRows(rows);
            addWindow(1, rows.getRowCount() - rowCount, rowCount);
        }
        return evaluations.stream()
                .map(evaluation -> new TaskResult(
                        Doubles.concat(evaluation.sums, evaluation.terms.computeSums()),
                        List.of(evaluation.terms.tableSums())))
                .toList();
    }

    /** {@link #columns} has {@code earlyCount} steps before the window, and for its {@code stepCount} own. */
    private void addWindow(int width, int earlyCount, int stepCount) {
        int elementCount = width * (earlyCount + stepCount);
        for (Evaluation evaluation : evaluations) {
            int firstElement = width * Math.max(0, earlyCount - evaluation.task.warmUpLength());
            addGradient(
                    evaluation, width, firstElement, width * earlyCount - firstElement, elementCount - firstElement);
        }
    }

    /** The task's window has {@code count} elements of {@link #columns} from {@code first}, of which {@code earlyCount} only start its filter. */
    private void addGradient(Evaluation evaluation, int width, int first, int earlyCount, int count) {
        GradientTask task = evaluation.task;
        int end = padding + count;
        columns.computeErrors(evaluation.terms, first, count, values, padding);
        int start = padding;
        for (int period : evaluation.differencePeriods) {
            start = Math.min(end, start + period * width);
            subtractShifted(start, end, -period * width);
        }
        boolean hasMean = task.armaCoefficients().length > task.order().getCoefficientCount();
        if (hasMean) {
            addMultiple(
                    values, start, -task.armaCoefficients()[task.armaCoefficients().length - 1], ones, 0, end - start);
        }
        AdjointFilter.Window window = new AdjointFilter.Window(values, residuals, adjoints, width, start, end);
        evaluation.filter.computeResiduals(window);
        int firstCounted = Math.max(start, padding + earlyCount);
        evaluation.sums[0] += loops.computeDot(residuals, firstCounted, residuals, firstCounted, end - firstCounted);
        Arrays.fill(adjoints, start, firstCounted, 0);
        System.arraycopy(residuals, firstCounted, adjoints, firstCounted, end - firstCounted);
        evaluation.filter.addGradient(window, evaluation.sums, 1);
        if (hasMean) {
            evaluation.sums[evaluation.sums.length - 1] -= loops.computeDot(values, start, ones, 0, end - start);
        }
        Arrays.fill(values, padding, start, 0);
        for (int period : evaluation.differencePeriods) {
            subtractShifted(padding, Math.max(padding, end - period * width), period * width);
        }
        columns.addDerivatives(evaluation.terms, first, count, values, padding);
    }

    /** Subtracts from each of the {@link #values} in a range the former value {@code shift} elements away. */
    private void subtractShifted(int start, int end, int shift) {
        if (start < end) {
            System.arraycopy(values, start + shift, adjoints, start, end - start);
            addMultiple(values, start, -1, adjoints, start, end - start);
        }
    }
}
