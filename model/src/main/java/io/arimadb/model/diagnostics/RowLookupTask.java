package io.arimadb.model.diagnostics;

import com.google.common.primitives.Doubles;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Looks up single rows of a series whose missing readings are NaN. A chunk's input has their ascending indexes in that chunk, which must
 * {@linkplain ChunkValues#withKeys have its keys}.
 */
public record RowLookupTask() implements ChunkTask {
    /** The two halves of the key, the value, and the distance. */
    private static final int FIELD_COUNT = 4;

    /**
     * @param key that of the row, or if its reading is missing, of the next reading
     * @param distance the number of rows up to that reading
     */
    record Row(long key, double value, int distance) {}

    /** Returns the rows of {@code series} at the ascending {@code rowIndexes}. The caller bounds their number. */
    static List<Row> readRows(ChunkedSeries series, long[] rowIndexes) {
        if (rowIndexes.length == 0) {
            return List.of();
        }
        List<double[]> chunkInputs = new ArrayList<>();
        long firstRowIndex = 0;
        for (int chunk = 0, start = 0; chunk < series.getChunkCount(); chunk++) {
            long originIndex = firstRowIndex;
            firstRowIndex += series.getChunkRowCount(chunk);
            int position = Arrays.binarySearch(rowIndexes, firstRowIndex);
            int end = position < 0 ? -position - 1 : position;
            chunkInputs.add(Arrays.stream(rowIndexes, start, end)
                    .mapToDouble(index -> (double) (index - originIndex))
                    .toArray());
            start = end;
        }
        double[] fields = Doubles.concat(
                series.runTask(new RowLookupTask(), chunkInputs).chunkOutputs().toArray(double[][]::new));
        return IntStream.iterate(0, start -> start < fields.length, start -> start + FIELD_COUNT)
                .mapToObj(start -> new Row(
                        ((long) fields[start] << Integer.SIZE) + (long) fields[start + 1], fields[start + 2], (int)
                                fields[start + 3]))
                .toList();
    }

    @Override
    public int historyLength() {
        return 0;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        // The values and the keys, whose runs take up to six times as much while they are decoded.
        return TaskSize.ofDoubles(0, (long) FIELD_COUNT * ReadingEstimates.PAGE_LENGTH, 8L * rowCount);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] rows = input.chunkInput();
        double[] fields = new double[FIELD_COUNT * rows.length];
        if (rows.length > 0) {
            long[] keys = chunk.readKeys();
            double[] values = chunk.readValues(0, chunk.getRowCount());
            for (int index = 0, readingRow = 0; index < rows.length; index++) {
                int row = (int) rows[index];
                readingRow = Math.max(readingRow, row);
                while (Double.isNaN(values[readingRow])) {
                    readingRow++;
                }
                fields[FIELD_COUNT * index] = (double) (keys[readingRow] >> Integer.SIZE);
                fields[FIELD_COUNT * index + 1] = (double) Integer.toUnsignedLong((int) keys[readingRow]);
                fields[FIELD_COUNT * index + 2] = values[row];
                fields[FIELD_COUNT * index + 3] = readingRow - row;
            }
        }
        return new TaskResult(new double[0], List.of(fields));
    }
}
