package io.arimadb.model.likelihood.filter;

import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskInput;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.util.List;

/**
 * Measures the segments of a series whose gaps are all long. A chunk outputs the lengths of its runs of readings: the one at its start, the
 * longest, and the one at its end, and then their count. The sum counts the chunks that have a short gap.
 */
public record SegmentLengthTask() implements ChunkTask {
    private static final int OUTPUT_LENGTH = 4;

    /**
     * @param maxLength the rows of the longest segment, or {@code Long.MAX_VALUE} if the series has a short gap
     * @param maxCount bounds the segments that belong to one chunk
     */
    record Lengths(long maxLength, int maxCount) {}

    private record CacheKey() implements StatisticKey {
        @Override
        public long estimateBytes() {
            return 64;
        }
    }

    static Lengths measureSegments(ChunkedSeries series) {
        return series.memoize(new CacheKey(), Lengths.class, () -> {
            TaskResult result = series.runTask(new SegmentLengthTask(), List.of());
            long maxLength = 0;
            long openLength = 0;
            int maxCount = 0;
            for (int index = 0; index < series.getChunkCount(); index++) {
                double[] lengths = result.chunkOutputs().get(index);
                openLength += (long) lengths[0];
                maxLength = Math.max(maxLength, Math.max(openLength, (long) lengths[1]));
                openLength = lengths[0] == series.getChunkRowCount(index) ? openLength : (long) lengths[2];
                maxCount = Math.max(maxCount, 1 + (int) lengths[3]);
            }
            return new Lengths(result.sums()[0] > 0 ? Long.MAX_VALUE : maxLength, maxCount);
        });
    }

    @Override
    public int historyLength() {
        return 0;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return TaskSize.ofDoubles(1, (long) OUTPUT_LENGTH * chunkCount, rowCount / 4);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] lengths = new double[OUTPUT_LENGTH];
        if (ChunkSegments.hasShortGap(chunk)) {
            return new TaskResult(new double[] {1}, List.of(lengths));
        }
        ImmutableIntArray boundaries = ChunkSegments.of(chunk).boundaries();
        for (int index = 0; index < boundaries.length(); index += 2) {
            int length = boundaries.get(index + 1) - boundaries.get(index);
            lengths[0] = boundaries.get(index) == 0 ? length : lengths[0];
            lengths[1] = Math.max(lengths[1], length);
            lengths[2] = boundaries.get(index + 1) == chunk.getRowCount() ? length : 0;
            lengths[3]++;
        }
        return new TaskResult(new double[] {0}, List.of(lengths));
    }
}
