package io.arimadb.coordinator.table;

import io.arimadb.storage.RowBatch;
import org.jspecify.annotations.Nullable;

/** The result of a scan, for one thread at a time. Interrupting that thread cancels the scan. */
public interface RowCursor extends AutoCloseable {
    /** Returns the next non-empty batch, or null at the end. */
    @Nullable
    RowBatch readBatch();

    @Override
    void close();
}
