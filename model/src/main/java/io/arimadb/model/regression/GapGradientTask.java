package io.arimadb.model.regression;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.primitives.Doubles;
import io.arimadb.model.likelihood.filter.FilterTask;
import io.arimadb.model.likelihood.filter.MissingRows;
import io.arimadb.model.regression.DesignWindow.Terms;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkVector;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.ArrayList;
import java.util.List;

/**
 * Runs {@code filter}, a seeded evaluation of one candidate, on the errors of a regression series. The sums are its own, followed by half of the derivative of
 * SSE by the coefficient of each regressor that is not in a table. A chunk's input and output are those of a {@link GradientTask}.
 *
 * @param maxTableRowCount bounds the length of an output
 */
public record GapGradientTask(RegressionErrors errors, FilterTask filter, int maxTableRowCount) implements ChunkTask {
    private static final int WINDOW_LENGTH = 512;

    /** Consecutive rows without a reading, between two that have one. */
    private record Gap(int previousRow, int nextRow) {
        double getNextWeight(int row) {
            return (double) (row - previousRow) / (nextRow - previousRow);
        }
    }

    /** Receives the elements that a {@link DesignWindow} has loaded, which are those of {@code array} from {@code index} on. */
    private interface WindowConsumer {
        void accept(int count, double[] array, int index);
    }

    /** The filter's history begins after the first reading of this one. */
    @Override
    public int historyLength() {
        return filter.historyLength() + errors.getContextLength();
    }

    @Override
    public boolean isEvaluation() {
        return true;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        TaskSize size = filter.estimateSize(chunkCount, rowCount);
        long columnCount = errors.design().countTerms() + 2L * errors.design().getSeriesColumnCount();
        long maxMissingCount = MissingRows.getMaxCount(rowCount, filter.version()) + historyLength();
        // The errors and their derivatives, and the gaps.
        long doubleCount = 2L * (rowCount + historyLength())
                + 6 * maxMissingCount
                + columnCount * getWindowCapacity()
                + 4L * maxTableRowCount;
        return new TaskSize(
                size.sumBytes() + (long) Double.BYTES * Terms.countSums(errors),
                (long) Double.BYTES * chunkCount * maxTableRowCount,
                size.workingBytes()
                        + Double.BYTES * doubleCount
                        + errors.design().estimateBytes());
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        SeriesRows history = input.historyRows();
        Terms terms = Terms.create(errors, input.chunkInput());
        double[] sums = MissingRows.findForSparseSolver(chunk, history, filter.version())
                .map(missing ->
                        computeSums(new ChunkWindows(chunk, history), input, terms, listGaps(missing.rows(), history)))
                .orElseGet(filter::packFailure);
        return new TaskResult(Doubles.concat(sums, terms.computeSums()), List.of(terms.tableSums()));
    }

    private double[] computeSums(ChunkWindows windows, TaskInput input, Terms terms, List<Gap> gaps) {
        SeriesRows history = windows.history();
        DesignWindow window = new DesignWindow(errors.design(), input.chunkInput(), getWindowCapacity());
        ChunkVector values =
                ChunkVector.createZero(history.getRowCount(), windows.chunk().getRowCount());
        loadWindows(
                windows,
                window,
                true,
                values,
                (count, array, index) -> window.computeErrors(terms, 0, count, array, index));
        gaps.forEach(gap -> drawLine(gap, values));

        ChunkVector derivatives =
                ChunkVector.createZero(history.getRowCount(), windows.chunk().getRowCount());
        SeriesRows errorHistory =
                SeriesRows.of(values.history(), history.mask()).sliceTail(filter.historyLength());
        double[] sums = filter.computeSumsAndDerivatives(
                windows.chunk().withValues(values.elements()),
                new TaskInput(filter, input.firstRowIndex(), errorHistory, new double[0]),
                derivatives);
        filter.spec().order().listDifferencePeriods().forEach(_ -> derivatives.subtractNextRows());
        gaps.forEach(gap -> moveToReadings(gap, derivatives));
        loadWindows(
                windows,
                window,
                false,
                derivatives,
                (count, array, index) -> window.addDerivatives(terms, 0, count, array, index));
        return sums;
    }

    private int getWindowCapacity() {
        return Math.max(historyLength(), LANE_COUNT * WINDOW_LENGTH);
    }

    private static void loadWindows(
            ChunkWindows windows,
            DesignWindow window,
            boolean needsResponse,
            ChunkVector vector,
            WindowConsumer consumer) {
        window.loadRows(windows.history());
        consumer.accept(vector.history().length, vector.history(), 0);
        int laneLength = vector.getLaneLength();
        for (int step = 0; step < laneLength; step += WINDOW_LENGTH) {
            int endStep = Math.min(laneLength, step + WINDOW_LENGTH);
            if (needsResponse) {
                window.loadLanes(windows, step, endStep);
            } else {
                window.loadRegressorLanes(windows, step, endStep);
            }
            consumer.accept(LANE_COUNT * (endStep - step), vector.elements(), LANE_COUNT * step);
        }
        SeriesRows remaining = windows.readRows(LANE_COUNT * laneLength, vector.elements().length);
        window.loadRows(remaining);
        consumer.accept(remaining.getRowCount(), vector.elements(), LANE_COUNT * laneLength);
    }

    /** A gap is in the chunk of the reading that ends it. */
    private static List<Gap> listGaps(int[] missingRows, SeriesRows history) {
        List<Gap> gaps = new ArrayList<>();
        for (int index = 0, first = 0; index < missingRows.length; index++) {
            if (index + 1 == missingRows.length || missingRows[index + 1] > missingRows[index] + 1) {
                if (missingRows[first] > -history.getRowCount()) {
                    gaps.add(new Gap(missingRows[first] - 1, missingRows[index] + 1));
                }
                first = index + 1;
            }
        }
        return gaps;
    }

    private static void drawLine(Gap gap, ChunkVector values) {
        double previous = values.get(gap.previousRow);
        double change = values.get(gap.nextRow) - previous;
        for (int row = gap.previousRow + 1; row < gap.nextRow; row++) {
            values.set(row, previous + change * gap.getNextWeight(row));
        }
    }

    /** The adjoint of {@link #drawLine}. */
    private static void moveToReadings(Gap gap, ChunkVector derivatives) {
        double total = 0;
        double next = 0;
        for (int row = gap.previousRow + 1; row < gap.nextRow; row++) {
            double derivative = derivatives.get(row);
            total += derivative;
            next += derivative * gap.getNextWeight(row);
            derivatives.set(row, 0);
        }
        derivatives.add(gap.previousRow, total - next);
        derivatives.add(gap.nextRow, next);
    }
}
