package io.arimadb.model.search;

import io.arimadb.model.FitListener;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkValues;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.LocalSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Rows in this process as a series of at most one chunk. All work on it runs on the calling thread. */
record SingleChunk(LocalSeries rows, SearchResources resources, FitListener listener) implements ChunkedSeries {
    static SingleChunk of(SeriesRows rows, long[] keys, SearchResources resources) {
        return new SingleChunk(
                new LocalSeries(
                        rows.getRowCount() == 0
                                ? List.of()
                                : List.of(ChunkValues.copyOf(rows)
                                        .withKeys(() -> keys)
                                        .withMaskStatistics())),
                resources,
                FitListener.NONE);
    }

    SingleChunk withListener(FitListener value) {
        return new SingleChunk(rows, resources, value);
    }

    @Override
    public long getRowCount() {
        return rows.getRowCount();
    }

    @Override
    public long getFilledRowCount() {
        return rows.getFilledRowCount();
    }

    @Override
    public int getChunkCount() {
        return rows.getChunkCount();
    }

    @Override
    public int getChunkRowCount(int chunkIndex) {
        return rows.getChunkRowCount(chunkIndex);
    }

    /** Filled rows do not count towards the size of a chunk. */
    @Override
    public int[] listDefaultChunkRowCounts() {
        return new int[] {(int) getRowCount()};
    }

    @Override
    public boolean allowsHelperThreads() {
        return false;
    }

    @Override
    public TaskResult runTask(ChunkTask task, List<double[]> chunkInputs) {
        TaskSize size = task.estimateSize(1, (int) getRowCount());
        long startNanos = System.nanoTime();
        TaskResult result = callWithMemory(
                "a pass",
                size.workingBytes() + size.outputBytes() + size.sumBytes(),
                () -> rows.runTask(task, chunkInputs));
        listener.onTask(1, getRowCount(), 0, Duration.ofNanos(System.nanoTime() - startNanos));
        return result;
    }

    @Override
    public SeriesRows readRows(long firstRowIndex, int count) {
        return rows.readRows(firstRowIndex, count);
    }

    @Override
    public <T> T memoize(StatisticKey key, Class<T> type, Supplier<T> computation) {
        return rows.memoize(key, type, computation);
    }

    @Override
    public <T> T callWithMemory(String purpose, long byteCount, Supplier<T> action) {
        return resources.callWithMemory(purpose, byteCount, action);
    }
}
