package io.arimadb.model.kernel;

import static io.arimadb.model.kernel.BlockMoments.BLOCK_LENGTH;
import static io.arimadb.model.kernel.LagNodes.MIN_LAG;
import static io.arimadb.model.series.ChunkValues.LANE_COUNT;

import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableDoubleArray;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Reduces each chunk of a series with {@code differenceCount} plain differences to the input of a {@link StatePrediction}. It
 * depends on no coefficient.
 *
 * <p>A lag is a distance from the chunk's last row. The output is the rows at the lags below {@link LagNodes#MIN_LAG}, followed
 * by the {@link LagNodes} moments of as many further rows as the chunk has. Before the series, the differenced rows are zero.
 */
public record ChunkMomentsTask(int differenceCount) implements ChunkTask {
    static final int OUTPUT_LENGTH = MIN_LAG + LagNodes.COUNT;

    /** The nodes of a lane's first block can precede the lane by almost a block. */
    static final int MAX_ROW_COUNT = LagNodes.MAX_LAG - BLOCK_LENGTH;

    private record Key(int differenceCount, ImmutableDoubleArray history) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return ((long) OUTPUT_LENGTH + history.length()) * Double.BYTES;
        }
    }

    @Override
    public int historyLength() {
        return MIN_LAG + differenceCount;
    }

    @Override
    public boolean isSummary() {
        return true;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return TaskSize.ofDoubles(0, (long) chunkCount * OUTPUT_LENGTH, 2L * LANE_COUNT * BLOCK_LENGTH + rowCount / 64);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] history = padHistory(input.history(), chunk);
        ChunkRows rows = new ChunkRows(chunk, history);
        // A memoized computation cannot use the cache itself.
        double[] blocks =
                hasBlocks(rows) ? BlockMoments.getMoments(rows, getFormat()).values() : new double[0];
        double[] output = chunk.memoize(
                new Key(differenceCount, ImmutableDoubleArray.copyOf(history)),
                double[].class,
                () -> computeOutput(chunk, history, blocks));
        return new TaskResult(new double[0], List.of(output));
    }

    /** Returns {@code head}, the first values of a series, differenced as in the output. */
    double[] differenceHead(double[] head) {
        ChunkValues values = ChunkValues.copyOf(head);
        return new DifferencedChunk(
                        values, padHistory(new double[0], values), getFormat().lags())
                .readRows(0, head.length);
    }

    private static boolean hasBlocks(ChunkRows rows) {
        return rows.getLaneLength() >= BLOCK_LENGTH;
    }

    private double[] computeOutput(ChunkValues chunk, double[] history, double[] blocks) {
        int rowCount = chunk.getRowCount();
        int laneLength = chunk.getLaneLength();
        LagNodes.Moments moments = new LagNodes.Moments();
        for (int i = 0; i < blocks.length; i++) {
            int lane = i % LANE_COUNT;
            int lag = rowCount - (lane + 1) * laneLength + BlockMoments.getLag(i);
            if (lane < LANE_COUNT - 1 || BlockMoments.getLag(i) >= BLOCK_LENGTH) {
                moments.addRow(lag, blocks[i]);
            }
        }
        // The last block is too near for its moments, and the history has none.
        DifferencedChunk differenced =
                new DifferencedChunk(chunk, history, getFormat().lags());
        int firstRow = blocks.length == 0 ? 0 : LANE_COUNT * laneLength - BLOCK_LENGTH;
        double[] rows = Doubles.concat(
                differenced.readRows(-MIN_LAG, MIN_LAG), differenced.readRows(firstRow, rowCount - firstRow));
        double[] lastRows = new double[MIN_LAG];
        for (int i = 0; i < rows.length; i++) {
            int lag = rowCount - 1 - (i < MIN_LAG ? 0 : firstRow) - (i - MIN_LAG);
            if (lag < MIN_LAG) {
                lastRows[lag] = rows[i];
            } else {
                moments.addRow(lag, rows[i]);
            }
        }
        return Doubles.concat(lastRows, moments.getValues());
    }

    /** Zeros before the series would give differences as large as its values, whose rounding error would remain in the states. */
    private double[] padHistory(double[] history, ChunkValues chunk) {
        double[] padding = new double[historyLength() - history.length];
        if (differenceCount > 0) {
            Arrays.fill(padding, history.length > 0 ? history[0] : chunk.readValues(0, 1)[0]);
        }
        return Doubles.concat(padding, history);
    }

    private DifferencedRows.Format getFormat() {
        return new DifferencedRows.Format(Collections.nCopies(differenceCount, 1), Precision.DOUBLE);
    }
}
