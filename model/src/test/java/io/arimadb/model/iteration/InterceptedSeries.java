package io.arimadb.model.iteration;

import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.ChunkedSeries;
import io.arimadb.model.series.SeriesRows;
import io.arimadb.model.series.StatisticKey;
import io.arimadb.model.series.TaskResult;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** A series whose tasks go to {@code taskRunner}, which can observe them or inject a fault. */
public record InterceptedSeries(ChunkedSeries delegate, BiFunction<ChunkTask, List<double[]>, TaskResult> taskRunner)
        implements ChunkedSeries {
    @Override
    public TaskResult runTask(ChunkTask task, List<double[]> chunkInputs) {
        return taskRunner.apply(task, chunkInputs);
    }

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

    /** A long series' own chunks are its reference chunks, so that the passes of a fit's path are intercepted too. */
    @Override
    public int[] listDefaultChunkRowCounts() {
        return IntStream.range(0, getChunkCount()).map(this::getChunkRowCount).toArray();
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
