package io.arimadb.model.series;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class ReferenceSeriesTest {
    private static final int ROW_COUNT = 1_200_000;

    private record TestKey() implements StatisticKey {
        @Override
        public long estimateBytes() {
            return Integer.BYTES;
        }
    }

    /** Shares the chunks and the cache of {@code delegate}, as a time range does after a write outside it has moved the default chunks. */
    private record RangeSeries(LocalSeries delegate, int firstDefaultRowCount) implements ChunkedSeries {
        @Override
        public long getRowCount() {
            return delegate.getRowCount();
        }

        @Override
        public int getChunkCount() {
            return delegate.getChunkCount();
        }

        @Override
        public int getChunkRowCount(int chunkIndex) {
            return delegate.getChunkRowCount(chunkIndex);
        }

        @Override
        public int[] listDefaultChunkRowCounts() {
            return new int[] {firstDefaultRowCount, ROW_COUNT - firstDefaultRowCount};
        }

        @Override
        public TaskResult runTask(ChunkTask task, List<double[]> chunkInputs) {
            return delegate.runTask(task, chunkInputs);
        }

        @Override
        public SeriesRows readRows(long firstRowIndex, int count) {
            return delegate.readRows(firstRowIndex, count);
        }

        @Override
        public long getFilledRowCount() {
            return delegate.getFilledRowCount();
        }

        @Override
        public <T> T memoize(StatisticKey key, Class<T> type, Supplier<T> computation) {
            return delegate.memoize(key, type, computation);
        }
    }

    @Test
    void statisticIsSharedOnlyByEqualReferenceChunks() {
        LocalSeries chunks = LocalSeries.of(new double[ROW_COUNT], 5);

        assertThat(memoizeValue(new RangeSeries(chunks, 500_000), 1)).isEqualTo(1);
        assertThat(memoizeValue(new RangeSeries(chunks, 700_000), 2)).isEqualTo(2);
        assertThat(memoizeValue(new RangeSeries(chunks, 500_000), 3)).isEqualTo(1);
    }

    private static int memoizeValue(ChunkedSeries series, int value) {
        return ReferenceSeries.of(series).memoize(new TestKey(), Integer.class, () -> value);
    }
}
