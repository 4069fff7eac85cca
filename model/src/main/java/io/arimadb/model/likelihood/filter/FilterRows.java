package io.arimadb.model.likelihood.filter;

import static io.arimadb.model.series.ChunkValues.LANE_COUNT;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import com.google.common.primitives.Bytes;
import io.arimadb.model.likelihood.LikelihoodSpec;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A range of a series' rows, by their index in the series. All rows before the range read as a long gap. */
final class FilterRows {
    /** Consecutive ranges of {@code length} rows each, from {@code firstRow}. A <i>step</i> is one row of each. */
    record Lanes(long firstRow, int count, long length) {
        long getRow(int lane, long step) {
            return firstRow + lane * length + step;
        }
    }

    private interface Reader {
        SeriesRows readRows(long firstRow, int count);
    }

    private final Reader reader;
    private final long firstRow;
    private final long endRow;

    /** The chunk that ends the range, whose lanes need no copy into row order. */
    private final @Nullable ChunkValues chunk;

    private FilterRows(Reader reader, long firstRow, long endRow, @Nullable ChunkValues chunk) {
        this.reader = reader;
        this.firstRow = firstRow;
        this.endRow = endRow;
        this.chunk = chunk;
    }

    static FilterRows of(ChunkedSeries series) {
        return new FilterRows(series::readRows, 0, series.getRowCount(), null);
    }

    static FilterRows of(SeriesRows rows) {
        return new FilterRows(
                (first, count) -> rows.slice((int) first, (int) first + count), 0, rows.getRowCount(), null);
    }

    /** Returns a chunk with its history. */
    static FilterRows of(ChunkValues chunk, TaskInput input) {
        SeriesRows history = input.historyRows();
        long firstRow = input.firstRowIndex() - history.getRowCount();
        Reader reader = (first, count) -> {
            int historyCount = Math.clamp(input.firstRowIndex() - first, 0, count);
            List<SeriesRows> parts = new ArrayList<>();
            if (historyCount > 0) {
                parts.add(history.slice((int) (first - firstRow), (int) (first - firstRow) + historyCount));
            }
            if (historyCount < count) {
                parts.add(chunk.readRows((int) (first + historyCount - input.firstRowIndex()), count - historyCount));
            }
            return SeriesRows.concat(parts);
        };
        return new FilterRows(reader, firstRow, input.firstRowIndex() + chunk.getRowCount(), chunk);
    }

    long getEndRow() {
        return endRow;
    }

    /** The rows must be in the range. */
    SeriesRows readRows(long first, int count) {
        return count == 0 ? SeriesRows.EMPTY : reader.readRows(first, count);
    }

    /** Returns whether the row before {@code row} is in a segment, and not one of its lag rows. The range must have as many rows before it. */
    boolean followsLagRows(LikelihoodSpec spec, long row) {
        int count = spec.getLagRowCount(false) + 1;
        return row > spec.getLagRowCount(true)
                && !Bytes.contains(readRows(row - count, count).mask(), RowMask.LONG_GAP);
    }

    /** Interleaves {@code stepCount} steps. More than one lane must be the chunk's own. Negative steps precede a lane. */
    void readSteps(Lanes lanes, long firstStep, int stepCount, double[] values, byte[] codes) {
        int gatheredCount = chunk != null && lanes.count > 1 ? Math.clamp(-firstStep, 0, stepCount) : stepCount;
        for (int lane = 0; lane < lanes.count && gatheredCount > 0; lane++) {
            long first = lanes.getRow(lane, firstStep);
            int absentCount = Math.clamp(firstRow - first, 0, gatheredCount);
            SeriesRows rows = readRows(first + absentCount, gatheredCount - absentCount);
            double[] laneValues = rows.values();
            for (int step = 0; step < gatheredCount; step++) {
                int index = step * lanes.count + lane;
                values[index] = step < absentCount ? 0 : laneValues[step - absentCount];
                codes[index] = step < absentCount ? RowMask.LONG_GAP : rows.getCode(step - absentCount);
            }
        }
        if (chunk != null && gatheredCount < stepCount) {
            long element = (firstStep + gatheredCount) * LANE_COUNT;
            int index = gatheredCount * LANE_COUNT;
            int count = stepCount * LANE_COUNT - index;
            chunk.readElements(element, values, index, count);
            if (chunk.hasMask()) {
                MemorySegment.copy(chunk.getMaskSegment(), JAVA_BYTE, element, codes, index, count);
            } else {
                Arrays.fill(codes, index, index + count, RowMask.READING);
            }
        }
    }
}
