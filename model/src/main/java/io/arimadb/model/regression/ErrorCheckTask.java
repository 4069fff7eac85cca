package io.arimadb.model.regression;

import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.List;

/** Outputs, for each chunk of a regression series: its first row whose error is not finite, or -1; its first time; and its last time. */
public record ErrorCheckTask(RegressionErrors errors) implements ChunkTask {
    static final int INVALID_ROW = 0;
    static final int FIRST_TIME = 1;
    static final int LAST_TIME = 2;

    @Override
    public int historyLength() {
        return 0;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        long tileBytes = (long) Double.BYTES * errors.design().getSeriesColumnCount() * DesignReader.TILE_ROW_COUNT;
        return new TaskSize(
                0,
                3L * Double.BYTES * chunkCount,
                errors.design().estimateBytes() + tileBytes + 2L * SeriesRows.BYTES_PER_ROW * rowCount);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] values = errors.computeErrors(SeriesRows.EMPTY, chunk).values();
        return new TaskResult(new double[0], List.of(new double[] {
            findInvalidRow(values), readTime(chunk, 0), readTime(chunk, values.length - 1)
        }));
    }

    private static int findInvalidRow(double[] errors) {
        for (int row = 0; row < errors.length; row++) {
            if (!Double.isFinite(errors[row])) {
                return row;
            }
        }
        return -1;
    }

    private static double readTime(ChunkValues chunk, int row) {
        return chunk.readRows(row, 1).columns().get(Design.TIME_COLUMN)[0];
    }
}
