package io.arimadb.model.series;

import java.util.function.Supplier;

/** A series that is computed from another for each task, row by row and where the chunks are. It has the same chunks, and is never stored. */
public interface DerivedSeries extends ChunkedSeries {
    ChunkedSeries getSourceRows();

    @Override
    default long getRowCount() {
        return getSourceRows().getRowCount();
    }

    @Override
    default int getChunkCount() {
        return getSourceRows().getChunkCount();
    }

    @Override
    default int getChunkRowCount(int chunkIndex) {
        return getSourceRows().getChunkRowCount(chunkIndex);
    }

    @Override
    default int[] listDefaultChunkRowCounts() {
        return getSourceRows().listDefaultChunkRowCounts();
    }

    @Override
    default <T> T callWithMemory(String purpose, long byteCount, Supplier<T> action) {
        return getSourceRows().callWithMemory(purpose, byteCount, action);
    }
}
