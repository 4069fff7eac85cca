package io.arimadb.model.regression;

import static io.arimadb.model.likelihood.solver.VectorLoops.addMultiple;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.primitives.Ints;
import io.arimadb.common.Blocking;
import io.arimadb.model.ModelSpec;
import io.arimadb.model.Transform;
import io.arimadb.model.likelihood.solver.VectorLoops;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs {@link GradientTask}s with one history length on a chunk, a window at a time. Each window starts its filter on the rows before it, and
 * filters its own residuals backward through those rows, so the windows' gradients add up without a backward state. A task's bits do not depend
 * on the other tasks.
 */
final class GradientSweep {
    /** Those of a window, the times and the table's rows. */
    static final int BUFFER_COUNT = 6;

    private final ChunkWindows windows;
    private final List<Evaluation> evaluations;
    private final Design design;
    private final int windowLength;
    private final int warmUpLength;
    private final int padding;
    private final DesignReader fourierReader;
    private final @Nullable RegressorTable table;
    private final VectorLoops loops = new VectorLoops();

    /** The columns of the series in the current window, and then the Fourier terms. The values are transformed. */
    private final double[][] columns;

    private final int[] tableRows;
    private final double[] ones;
    private final double[] values;
    private final double[] residuals;
    private final double[] adjoints;

    /** A task's sums so far. The arrays for the table have an element for each of its rows. */
    private record Evaluation(
            GradientTask task,
            AdjointFilter filter,
            int[] differencePeriods,
            double[] sums,
            double[] tableValues,
            double[] tableSums) {
        static Evaluation start(TaskInput input) {
            GradientTask task = (GradientTask) input.task();
            double[] tableValues = new RegressorTable(1, input.chunkInput()).copyColumn(0);
            return new Evaluation(
                    task,
                    new AdjointFilter(task.order(), task.armaCoefficients()),
                    Ints.toArray(task.order().listDifferencePeriods()),
                    new double[task.countSums()],
                    tableValues,
                    new double[tableValues.length]);
        }
    }

    GradientSweep(ChunkValues chunk, List<TaskInput> inputs) {
        TaskInput first = inputs.getFirst();
        windows = new ChunkWindows(chunk, first.historyRows());
        evaluations = inputs.stream().map(Evaluation::start).toList();
        design = evaluations.getFirst().task.errors().design();
        table = design.table() == null ? null : new RegressorTable(1, first.chunkInput());
        fourierReader = new DesignReader(design.withoutColumns());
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
        columns = new double
                [design.getSeriesColumnCount() + design.fourier().listTerms().size()][length];
        tableRows = new int[length];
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
            for (int column = 0; column < design.getSeriesColumnCount(); column++) {
                if (column != Design.TIME_COLUMN || table != null || columns.length > design.getSeriesColumnCount()) {
                    windows.readLanes(column, step - warmUpLength, endStep, columns[column]);
                }
            }
            addWindow(LANE_COUNT, warmUpLength, endStep - step);
        }
        for (int row = LANE_COUNT * laneLength; row < chunk.getRowCount(); row += LANE_COUNT * windowLength) {
            int rowCount = Math.min(chunk.getRowCount() - row, LANE_COUNT * windowLength);
            SeriesRows rows = windows.readRows(row - warmUpLength, row + rowCount);
            for (int column = 0; column < design.getSeriesColumnCount(); column++) {
                System.arraycopy(rows.columns().get(column), 0, columns[column], 0, rows.getRowCount());
            }
            addWindow(1, rows.getRowCount() - rowCount, rowCount);
        }
        return evaluations.stream()
                .map(evaluation -> new TaskResult(evaluation.sums, List.of(evaluation.tableSums)))
                .toList();
    }

    /** {@link #columns} has the series' columns for {@code earlyCount} steps before the window, and for its {@code stepCount} own. */
    private void addWindow(int width, int earlyCount, int stepCount) {
        Blocking.checkInterrupted();
        int elementCount = width * (earlyCount + stepCount);
        for (int i = 0; i < elementCount && (design.transform() != Transform.NONE || design.level() != 0); i++) {
            columns[0][i] = design.computeResponse(columns[0][i]);
        }
        for (int lane = 0; lane < width; lane++) {
            if (table != null) {
                findTableRows(table, lane, width, elementCount);
            }
            if (columns.length > design.getSeriesColumnCount()) {
                computeFourierTerms(lane, width, elementCount);
            }
        }
        for (Evaluation evaluation : evaluations) {
            int firstElement = width * Math.max(0, earlyCount - evaluation.task.warmUpLength());
            addGradient(
                    evaluation, width, firstElement, width * earlyCount - firstElement, elementCount - firstElement);
        }
    }

    private void findTableRows(RegressorTable rows, int lane, int width, int elementCount) {
        double[] times = columns[Design.TIME_COLUMN];
        double nextTime = Double.NEGATIVE_INFINITY;
        for (int i = lane, row = -1; i < elementCount; i += width) {
            if (times[i] >= nextTime) {
                row = rows.findRow(times[i], row);
                nextTime = rows.getStartTime(row + 1);
            }
            tableRows[i] = row;
        }
    }

    private void computeFourierTerms(int lane, int width, int elementCount) {
        SeriesRows rows = new SeriesRows(List.of(columns[0], columns[Design.TIME_COLUMN]), new byte[0]);
        for (int i = lane; i < elementCount; i += width) {
            double[] terms = fourierReader.readRegressors(rows, i);
            for (int term = 0; term < terms.length; term++) {
                columns[design.getSeriesColumnCount() + term][i] = terms[term];
            }
        }
    }

    /** The task's window has {@code count} elements of {@link #columns} from {@code first}, of which {@code earlyCount} only start its filter. */
    private void addGradient(Evaluation evaluation, int width, int first, int earlyCount, int count) {
        GradientTask task = evaluation.task;
        int end = padding + count;
        computeErrors(evaluation, first, count);
        int start = padding;
        for (int period : evaluation.differencePeriods) {
            start = Math.min(end, start + period * width);
            subtractShifted(start, end, -period * width);
        }
        int meanIndex = task.getMeanIndex();
        addMultiple(
                values,
                start,
                -ModelSpec.inferLayout(task.order(), task.armaCoefficients().length)
                        .getMean(task.armaCoefficients()),
                ones,
                0,
                end - start);
        AdjointFilter.Window window = new AdjointFilter.Window(values, residuals, adjoints, width, start, end);
        evaluation.filter.computeResiduals(window);
        int firstCounted = Math.max(start, padding + earlyCount);
        evaluation.sums[0] += loops.computeDot(residuals, firstCounted, residuals, firstCounted, end - firstCounted);
        Arrays.fill(adjoints, start, firstCounted, 0);
        System.arraycopy(residuals, firstCounted, adjoints, firstCounted, end - firstCounted);
        evaluation.filter.addGradient(window, evaluation.sums, 1);
        evaluation.sums[meanIndex] -= loops.computeDot(values, start, ones, 0, end - start);
        Arrays.fill(values, padding, start, 0);
        for (int period : evaluation.differencePeriods) {
            subtractShifted(padding, Math.max(padding, end - period * width), period * width);
        }
        for (int column = Design.FIRST_STORED_COLUMN; column < columns.length; column++) {
            evaluation.sums[meanIndex + 1 + column - Design.FIRST_STORED_COLUMN] -=
                    loops.computeDot(values, padding, columns[column], first, count);
        }
        if (table != null) {
            subtractByTableRow(evaluation.tableSums, first, count);
        }
    }

    private void computeErrors(Evaluation evaluation, int first, int count) {
        System.arraycopy(columns[0], first, values, padding, count);
        if (table != null) {
            subtractTableValues(evaluation.tableValues, first, count);
        }
        double[] coefficients = evaluation.task.errors().coefficients();
        for (int column = Design.FIRST_STORED_COLUMN; column < columns.length; column++) {
            addMultiple(
                    values,
                    padding,
                    -coefficients[coefficients.length - columns.length + column],
                    columns[column],
                    first,
                    count);
        }
    }

    /** Subtracts from each of the {@link #values} in a range the former value {@code shift} elements away. */
    private void subtractShifted(int start, int end, int shift) {
        if (start < end) {
            System.arraycopy(values, start + shift, adjoints, start, end - start);
            addMultiple(values, start, -1, adjoints, start, end - start);
        }
    }

    private void subtractTableValues(double[] tableValues, int first, int count) {
        for (int i = 0; i < count; i++) {
            values[padding + i] -= tableValues[tableRows[first + i]];
        }
    }

    private void subtractByTableRow(double[] tableSums, int first, int count) {
        for (int i = 0; i < count; i++) {
            tableSums[tableRows[first + i]] -= values[padding + i];
        }
    }
}
