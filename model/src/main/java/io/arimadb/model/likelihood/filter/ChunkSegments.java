package io.arimadb.model.likelihood.filter;

import com.google.common.primitives.ImmutableIntArray;
import io.arimadb.model.kernel.Segment;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.RowMask;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskInput;
import java.util.ArrayList;
import java.util.List;

/**
 * The runs of rows between the long gaps of a chunk.
 *
 * @param boundaries the first row and the end row of each run
 */
record ChunkSegments(ImmutableIntArray boundaries, int missingCount) {
    /** A long gap has at least 16 rows, and two boundaries take 8 bytes. */
    private record CacheKey(int rowCount) implements StatisticKey {
        @Override
        public long estimateBytes() {
            return 64 + rowCount / 2;
        }
    }

    static ChunkSegments of(ChunkValues chunk) {
        if (!chunk.hasMask()) {
            return new ChunkSegments(ImmutableIntArray.of(0, chunk.getRowCount()), 0);
        }
        return chunk.memoize(new CacheKey(chunk.getRowCount()), ChunkSegments.class, () -> scanMask(chunk));
    }

    /**
     * Returns the segments that belong to {@code chunk}: those that a gap in it follows, and the last one of the series. The history must
     * be longer than a segment, and no reading missing.
     */
    List<Segment> listSegments(ChunkValues chunk, TaskInput input, long seriesRowCount) {
        SeriesRows history = input.historyRows();
        int earlierCount = 0;
        while (earlierCount < history.getRowCount() && history.isReading(history.getRowCount() - 1 - earlierCount)) {
            earlierCount++;
        }
        List<Segment> segments = new ArrayList<>();
        if (earlierCount > 0 && (boundaries.isEmpty() || boundaries.get(0) > 0)) {
            segments.add(new Segment(-earlierCount, 0));
        }
        for (int index = 0; index < boundaries.length(); index += 2) {
            int firstRow = boundaries.get(index);
            int endRow = boundaries.get(index + 1);
            if (endRow < chunk.getRowCount() || input.firstRowIndex() + endRow == seriesRowCount) {
                segments.add(new Segment(firstRow == 0 ? -earlierCount : firstRow, endRow));
            }
        }
        return segments;
    }

    private static ChunkSegments scanMask(ChunkValues chunk) {
        byte[] codes = chunk.readMask(0, chunk.getRowCount());
        ImmutableIntArray.Builder boundaries = ImmutableIntArray.builder();
        int missingCount = 0;
        for (int row = 0; row < codes.length; row++) {
            int firstRow = row;
            row = RowMask.findFilledRow(codes, row);
            for (; row < codes.length && codes[row] == RowMask.MISSING; row = RowMask.findFilledRow(codes, row + 1)) {
                missingCount++;
            }
            if (row > firstRow) {
                boundaries.add(firstRow).add(row);
            }
        }
        return new ChunkSegments(boundaries.build().trimmed(), missingCount);
    }
}
