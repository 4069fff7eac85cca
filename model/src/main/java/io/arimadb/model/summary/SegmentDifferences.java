package io.arimadb.model.summary;

import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.GapRule;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Arrays;
import java.util.BitSet;
import java.util.DoubleSummaryStatistics;
import java.util.List;

/** The differences of a filled series that depend on one segment alone. As a task, it gives their sum and their count. */
public record SegmentDifferences(Differencing differencing, GapRule rule) implements ChunkTask {
    /** The rows exist as a chunk's copy, joined to their history, and twice as differences. */
    private static final int COPY_COUNT = 4;

    /** Returns one difference for each of {@code rows}, or NaN. Unless they start the series, the first {@link #historyLength} are not valid. */
    double[] computeDifferences(SeriesRows rows) {
        double[] values = rows.values().clone();
        int lag = differencing.getLag();
        BitSet lagRows = new BitSet();
        lagRows.set(0, lag);
        for (int row = 0, segmentStart = 0, gapStart = 0; row < rows.mask().length; row++) {
            byte code = rows.mask()[row];
            if (code == RowMask.READING) {
                gapStart = row + 1;
            } else if (code == RowMask.LONG_GAP) {
                segmentStart = row + 1;
                lagRows.set(row, segmentStart + lag);
            } else if (rule.period() > 1 && gapStart - segmentStart <= rule.period()) {
                // This gap has the shape of the season before it, which lies in the long gap.
                values[row] = Double.NaN;
            }
        }
        double[] differences = differencing.apply(values);
        System.arraycopy(differences, 0, values, values.length - differences.length, differences.length);
        lagRows.stream().takeWhile(row -> row < values.length).forEach(row -> values[row] = Double.NaN);
        return values;
    }

    @Override
    public int historyLength() {
        return differencing.getLag() + rule.period() + 1 + rule.maxShortLength();
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return new TaskSize(2 * Double.BYTES, 0, estimateRowBytes((long) rowCount + historyLength()));
    }

    static long estimateRowBytes(long rowCount) {
        return COPY_COUNT * SeriesRows.BYTES_PER_ROW * rowCount;
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] differences = computeDifferences(input.readRowsWithHistory(chunk));
        DoubleSummaryStatistics sums = Arrays.stream(differences, input.history().length, differences.length)
                .filter(value -> !Double.isNaN(value))
                .summaryStatistics();
        return new TaskResult(new double[] {sums.getSum(), (double) sums.getCount()}, List.of(new double[0]));
    }
}
