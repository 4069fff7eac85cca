package io.arimadb.model.likelihood.filter;

import com.google.common.math.LongMath;
import com.google.common.primitives.Doubles;
import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import io.arimadb.model.summary.Differencing;
import java.nio.DoubleBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Finds the {@link LagRank} of the runs between a chunk's long gaps. Its sum is the number of undetermined lag rows of the runs inside the chunk.
 * It outputs the runs at the chunk's ends, which can continue in other chunks.
 *
 * @param skippedRowCount the rows at the start of the series whose readings do not count
 */
public record LagRankTask(Differencing differencing, int skippedRowCount) implements ChunkTask {
    private static final int HEADER_LENGTH = 3;

    /** Bounds a row of the echelon form. */
    private static final int DOUBLES_PER_PIVOT = 256;

    /** @param basis as in {@link LagRank#getBasis}; empty if the run {@code isDetermined} */
    record Run(long firstRow, long endRow, boolean isDetermined, List<Long> basis) {}

    static List<Run> decodeRuns(double[] output) {
        List<Run> runs = new ArrayList<>();
        for (DoubleBuffer buffer = DoubleBuffer.wrap(output); buffer.hasRemaining(); ) {
            long firstRow = (long) buffer.get();
            long endRow = (long) buffer.get();
            int count = (int) buffer.get();
            List<Long> basis = LongStream.range(0, count)
                    .mapToObj(_ -> (long) buffer.get())
                    .toList();
            runs.add(new Run(firstRow, endRow, count < 0, basis));
        }
        return runs;
    }

    @Override
    public int historyLength() {
        return 0;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return TaskSize.ofDoubles(
                1,
                2L * (HEADER_LENGTH + differencing.getLag()) * chunkCount,
                rowCount / 2 + (long) DOUBLES_PER_PIVOT * differencing.getLag());
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        byte[] codes = chunk.readMask(0, chunk.getRowCount());
        ImmutableIntArray boundaries = ChunkSegments.of(chunk).boundaries();
        long offset = input.firstRowIndex();
        List<Number> output = new ArrayList<>();
        double undeterminedCount = 0;
        for (int index = 0; index < boundaries.length(); index += 2) {
            int start = boundaries.get(index);
            int end = boundaries.get(index + 1);
            if (start == 0 || end == codes.length) {
                LagRank rank = computeRank(codes, start, end, offset);
                boolean isDetermined = rank.countUndeterminedLags() == 0;
                output.addAll(List.of(
                        offset + start,
                        offset + end,
                        isDetermined ? -1 : rank.getBasis().size()));
                output.addAll(isDetermined ? List.of() : rank.getBasis());
            } else if (end - start > differencing.getLag()) {
                undeterminedCount += computeRank(codes, start, end, offset).countUndeterminedLags();
            }
        }
        return new TaskResult(new double[] {undeterminedCount}, List.of(Doubles.toArray(output)));
    }

    /** On a phase of all periods, the sequences are polynomials of a lower degree than the number of differences. Further readings there add nothing. */
    LagRank computeRank(byte[] codes, int start, int end, long offset) {
        LagRank rank = new LagRank(differencing);
        long commonPeriod = differencing.periods().stream()
                .mapToLong(Integer::longValue)
                .reduce(1, (left, right) -> left / LongMath.gcd(left, right) * right);
        byte[] readingCounts = new byte[(int) Math.min(commonPeriod, end - start)];
        for (int row = Math.clamp(skippedRowCount - offset, start, end); row < end; row++) {
            int phase = (row - start) % readingCounts.length;
            if (codes[row] == RowMask.READING
                    && readingCounts[phase] < differencing.periods().size()) {
                readingCounts[phase]++;
                rank.addReading(offset + row);
                if (rank.countUndeterminedLags() == 0) {
                    break;
                }
            }
        }
        return rank;
    }
}
