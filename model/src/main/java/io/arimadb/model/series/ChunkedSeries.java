package io.arimadb.model.series;

import java.util.List;
import java.util.function.Supplier;

/**
 * An immutable series of finite values, cut into consecutive, non-empty chunks that may be on other machines. If it has
 * {@linkplain #getFilledRowCount filled rows}, a {@link RowMask} tells them from the readings. Its first and last rows are readings.
 *
 * <p>Implementations are thread-safe. Calls block, retry machine failures themselves, and throw an
 * {@code ArimadbException} on timeout or when the calling thread is interrupted.
 */
public interface ChunkedSeries {
    long getRowCount();

    /** Returns the number of rows that are not {@link RowMask#READING}. */
    long getFilledRowCount();

    /** Returns false if no row is a {@link RowMask#LONG_GAP}, and that is known without a pass. */
    default boolean mayHaveLongGap() {
        return getFilledRowCount() > 0;
    }

    int getChunkCount();

    int getChunkRowCount(int chunkIndex);

    /** Returns the row counts of the chunks that a cluster with the default chunk size has. By default the keys are the row indexes. */
    default int[] listDefaultChunkRowCounts() {
        return ChunkBoundaries.countConsecutiveRows(getRowCount(), ChunkBoundaries.DEFAULT_CHUNK_ROWS);
    }

    /** Returns whether a fit may compute on other threads besides its own. That changes no result. */
    default boolean allowsHelperThreads() {
        return true;
    }

    /**
     * Runs {@code task} once on every chunk. Concurrent calls may share one scan of the rows.
     *
     * @param chunkInputs one array per chunk, such as its start state, or an empty list to give every chunk an empty
     *     array
     * @return the chunks' sums added along a fixed tree, and one output per chunk
     */
    TaskResult runTask(ChunkTask task, List<double[]> chunkInputs);

    /** Returns a copy of the {@code count} rows that start at {@code firstRowIndex}. */
    SeriesRows readRows(long firstRowIndex, int count);

    default double[] readValues(long firstRowIndex, int count) {
        return readRows(firstRowIndex, count).values();
    }

    /**
     * Computes a statistic of the rows once for all fits of this series. Concurrent callers with an equal
     * {@code key} wait for one computation.
     */
    <T> T memoize(StatisticKey key, Class<T> type, Supplier<T> computation);

    /**
     * Runs {@code action} once the heap has room for {@code byteCount}, which must cover the tasks that it runs. The action
     * must not wait for another fit.
     *
     * @param purpose a constant noun phrase for errors and metrics
     */
    default <T> T callWithMemory(String purpose, long byteCount, Supplier<T> action) {
        return action.get();
    }
}
