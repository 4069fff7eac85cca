package io.arimadb.model.summary;

import io.arimadb.model.kernel.DifferencedChunk;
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
import java.util.List;
import java.util.stream.IntStream;

/** The differences of a filled series that depend on one segment alone. As a task, it gives their sum and their count. */
public record SegmentDifferences(Differencing differencing, GapRule rule) implements ChunkTask {
    /** Two copies of the mask, and the index of each row. */
    static final long WORKING_BYTES_PER_ROW = 2 + 2 * Integer.BYTES;

    /** Bounds the buffers of a {@link DifferencedChunk}, in doubles for each row of the history. */
    private static final long WORKING_VALUES_PER_HISTORY_ROW = 100;

    /**
     * Returns those of {@code rowCount} rows that have no difference. Unless the rows start the series, the result is not valid for the first
     * {@link #historyLength}.
     *
     * @param mask as in {@link SeriesRows}
     */
    BitSet findUndefinedRows(byte[] mask, int rowCount) {
        int lag = differencing.getLag();
        BitSet undefined = new BitSet();
        undefined.set(0, lag);
        BitSet shapedRows = new BitSet();
        int segmentStart = 0;
        int gapStart = 0;
        for (int row = RowMask.findFilledRow(mask, 0); row < mask.length; row = RowMask.findFilledRow(mask, row + 1)) {
            gapStart = row > 0 && mask[row - 1] == RowMask.READING ? row : gapStart;
            if (mask[row] == RowMask.LONG_GAP) {
                segmentStart = row + 1;
                undefined.set(row, segmentStart + lag);
            } else if (rule.period() > 1 && gapStart - segmentStart <= rule.period()) {
                // This gap has the shape of the season before it, which lies in the long gap.
                shapedRows.set(row);
            }
        }
        for (int period : differencing.periods()) {
            IntStream.of(shapedRows.stream().toArray()).forEach(row -> shapedRows.set(row + period));
        }
        undefined.or(shapedRows);
        return undefined.get(0, rowCount);
    }

    /** Returns the ascending rows without a difference in {@code chunk} and in the last {@code historyCount} rows of {@code history}, which are negative. */
    int[] listUndefinedRows(ChunkValues chunk, SeriesRows history, int historyCount) {
        int offset = history.getRowCount();
        byte[] mask = Arrays.copyOf(history.mask(), offset + chunk.getRowCount());
        System.arraycopy(chunk.readMask(0, chunk.getRowCount()), 0, mask, offset, chunk.getRowCount());
        return findUndefinedRows(mask, mask.length).stream()
                .map(row -> row - offset)
                .filter(row -> row >= -historyCount)
                .toArray();
    }

    @Override
    public int historyLength() {
        return differencing.getLag() + rule.period() + 1 + rule.maxShortLength();
    }

    @Override
    public boolean isSummary() {
        return true;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return new TaskSize(
                2 * Double.BYTES,
                0,
                WORKING_BYTES_PER_ROW * ((long) rowCount + historyLength())
                        + WORKING_VALUES_PER_HISTORY_ROW * Double.BYTES * historyLength());
    }

    /** The last difference telescopes, so only the ends of each run of defined rows are read. */
    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        List<Integer> periods = differencing.periods();
        int period = periods.getLast();
        DifferencedChunk terms = new DifferencedChunk(chunk, input.history(), periods.subList(0, periods.size() - 1));
        int[] undefinedRows = listUndefinedRows(chunk, input.historyRows(), 0);
        double sum = 0;
        for (int index = 0; index <= undefinedRows.length; index++) {
            int start = index == 0 ? 0 : undefinedRows[index - 1] + 1;
            int end = index == undefinedRows.length ? chunk.getRowCount() : undefinedRows[index];
            int count = Math.min(period, end - start);
            if (count > 0) {
                double[] firstTerms = terms.readRows(start - period, count);
                double[] lastTerms = terms.readRows(end - count, count);
                for (int i = 0; i < count; i++) {
                    sum += lastTerms[i] - firstTerms[i];
                }
            }
        }
        return new TaskResult(new double[] {sum, chunk.getRowCount() - undefinedRows.length}, List.of(new double[0]));
    }
}
