package io.arimadb.model.kernel;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.kernel.DifferencedRows.Format;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.TaskInput;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A chunk's values, preceded at negative row indexes by its history, and before that by zeros. */
final class ChunkRows {
    private final ChunkValues values;
    private final double[] history;
    private final Map<Format, DifferencedRows> lanesByFormat = new HashMap<>();
    private final Map<Format, DifferencedRows> singleLanesByFormat = new HashMap<>();

    ChunkRows(ChunkValues values, double[] history) {
        this.values = values;
        this.history = history;
    }

    /** Returns the rows with the longest history of {@code inputs}. */
    static ChunkRows createShared(ChunkValues values, List<TaskInput> inputs) {
        return new ChunkRows(
                values,
                inputs.stream()
                        .map(TaskInput::history)
                        .max(Comparator.comparingInt(history -> history.length))
                        .orElse(new double[0]));
    }

    /** Returns this instance unless its history differs, as it does for a snapshot with other rows before the chunk. */
    ChunkRows withHistory(double[] suffix) {
        int firstIndex = Math.max(0, history.length - suffix.length);
        return Arrays.equals(history, firstIndex, history.length, suffix, 0, suffix.length)
                ? this
                : new ChunkRows(values, suffix);
    }

    /** Returns the last {@code rowCount} rows before the chunk. */
    ImmutableDoubleArray copyHistory(int rowCount) {
        double[] rows = new double[rowCount];
        readRows(-rowCount, rowCount, rows);
        return ImmutableDoubleArray.copyOf(rows);
    }

    ChunkValues getValues() {
        return values;
    }

    int getRowCount() {
        return values.getRowCount();
    }

    int getLaneLength() {
        return values.getLaneLength();
    }

    /** Returns the interleaved lanes, which all tasks with equal {@code format} share. */
    DifferencedRows getLanes(Format format) {
        DifferencedRows lanes = lanesByFormat.get(format);
        if (lanes == null) {
            Format parentFormat = format.findParent();
            lanes = new DifferencedRows(
                    this::readLanes,
                    LANE_COUNT,
                    getLaneLength(),
                    format,
                    parentFormat == null ? null : getLanes(parentFormat));
            lanesByFormat.put(format, lanes);
        }
        return lanes;
    }

    /** As {@link #getLanes} for the rows in their order. */
    DifferencedRows getSingleLane(Format format) {
        return singleLanesByFormat.computeIfAbsent(format, this::createSingleLane);
    }

    DifferencedRows createSingleLane(Format format) {
        return new DifferencedRows(this::readRows, 1, getRowCount(), format);
    }

    void readRows(long firstRow, int rowCount, double[] target) {
        int historyCount = Math.clamp(-firstRow, 0, rowCount);
        int zeroCount = Math.clamp(-firstRow - history.length, 0, historyCount);
        Arrays.fill(target, 0, zeroCount, 0);
        if (zeroCount < historyCount) {
            System.arraycopy(
                    history, history.length + (int) firstRow + zeroCount, target, zeroCount, historyCount - zeroCount);
        }
        if (historyCount < rowCount) {
            double[] rows = values.readValues((int) firstRow + historyCount, rowCount - historyCount);
            System.arraycopy(rows, 0, target, historyCount, rows.length);
        }
    }

    /** Writes {@code stepCount} steps of the interleaved values to the start of {@code target}. */
    void readLanes(long firstStep, int stepCount, double[] target) {
        int negativeCount = Math.clamp(-firstStep, 0, stepCount);
        if (negativeCount > 0) {
            gatherLanes(firstStep, negativeCount, target);
        }
        values.readElements(
                Math.max(0, firstStep) * LANE_COUNT,
                target,
                negativeCount * LANE_COUNT,
                (stepCount - negativeCount) * LANE_COUNT);
    }

    private void gatherLanes(long firstStep, int stepCount, double[] target) {
        // The rows before a lane are those of the previous lane, which are one element earlier in memory.
        boolean isWithinPreviousLane = -firstStep <= getLaneLength();
        if (isWithinPreviousLane) {
            values.readElements((getLaneLength() + firstStep) * LANE_COUNT, target, 1, stepCount * LANE_COUNT - 1);
        }
        double[] rows = new double[stepCount];
        for (int lane = 0; lane < (isWithinPreviousLane ? 1 : LANE_COUNT); lane++) {
            readRows((long) lane * getLaneLength() + firstStep, stepCount, rows);
            for (int i = 0; i < stepCount; i++) {
                target[i * LANE_COUNT + lane] = rows[i];
            }
        }
    }
}
