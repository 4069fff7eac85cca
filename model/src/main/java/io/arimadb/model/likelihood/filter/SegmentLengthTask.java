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
import java.util.Optional;

/**
 * Measures the segments of a series. A chunk outputs the lengths of its runs between long gaps: the one at its start, the
 * longest, and the one at its end, and then their count and that of its missing readings.
 */
public record SegmentLengthTask() implements ChunkTask {
    private static final int OUTPUT_LENGTH = 5;

    /** A lane runs over up to a segment before its own rows. */
    private static final int MAX_LANES_PER_SEGMENT = 2;

    private static final int MAX_SEGMENT_LENGTH = (1 << 18) - 1;

    private record CacheKey() implements StatisticKey {
        @Override
        public long estimateBytes() {
            return 64;
        }

        @Override
        public boolean dependsOnValues() {
            return false;
        }
    }

    /** Returns the lengths if all segments of {@code series} are so short that one chunk can evaluate each. */
    public static Optional<SegmentLengths> findShortSegments(ChunkedSeries series) {
        if (!series.mayHaveLongGap()) {
            return Optional.empty();
        }
        long chunkRowCount = series.getRowCount() / series.getChunkCount();
        long maxLength = Math.min(MAX_SEGMENT_LENGTH, MAX_LANES_PER_SEGMENT * chunkRowCount / ChunkValues.LANE_COUNT);
        return Optional.of(measureSegments(series)).filter(lengths -> lengths.maxLength() <= maxLength);
    }

    public static boolean hasLongGap(ChunkedSeries series) {
        return series.mayHaveLongGap() && measureSegments(series).maxLength() < series.getRowCount();
    }

    private static SegmentLengths measureSegments(ChunkedSeries series) {
        return series.memoize(new CacheKey(), SegmentLengths.class, () -> {
            TaskResult result = series.runTask(new SegmentLengthTask(), List.of());
            long maxLength = 0;
            long openLength = 0;
            int maxCount = 0;
            long maxMissingCount = 0;
            long openMissingCount = 0;
            for (int index = 0; index < series.getChunkCount(); index++) {
                double[] lengths = result.chunkOutputs().get(index);
                openLength += (long) lengths[0];
                maxLength = Math.max(maxLength, Math.max(openLength, (long) lengths[1]));
                openMissingCount += (long) lengths[4];
                maxMissingCount = Math.max(maxMissingCount, openMissingCount);
                if (lengths[0] < series.getChunkRowCount(index)) {
                    openLength = (long) lengths[2];
                    openMissingCount = (long) Math.min(lengths[2], lengths[4]);
                }
                maxCount = Math.max(maxCount, 1 + (int) lengths[3]);
            }
            return new SegmentLengths(maxLength, maxCount, maxMissingCount);
        });
    }

    @Override
    public int historyLength() {
        return 0;
    }

    @Override
    public boolean isSummary() {
        return true;
    }

    @Override
    public TaskSize estimateSize(int chunkCount, int rowCount) {
        return TaskSize.ofDoubles(0, (long) OUTPUT_LENGTH * chunkCount, rowCount / 4);
    }

    @Override
    public TaskResult execute(ChunkValues chunk, TaskInput input) {
        double[] lengths = new double[OUTPUT_LENGTH];
        ChunkSegments segments = ChunkSegments.of(chunk);
        lengths[4] = segments.missingCount();
        ImmutableIntArray boundaries = segments.boundaries();
        for (int index = 0; index < boundaries.length(); index += 2) {
            int length = boundaries.get(index + 1) - boundaries.get(index);
            lengths[0] = boundaries.get(index) == 0 ? length : lengths[0];
            lengths[1] = Math.max(lengths[1], length);
            lengths[2] = boundaries.get(index + 1) == chunk.getRowCount() ? length : 0;
            lengths[3]++;
        }
        return new TaskResult(new double[0], List.of(lengths));
    }
}
