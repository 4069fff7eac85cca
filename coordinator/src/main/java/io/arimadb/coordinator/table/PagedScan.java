package io.arimadb.coordinator.table;

import io.arimadb.storage.RowBatch;
import org.jspecify.annotations.Nullable;

/** A scan that can drop its pages, and read them again when it continues. It is created suspended. */
interface PagedScan {
    /** Returns the memory that the pages take at their full size. */
    long getMaxMemoryBytes();

    /** Starts fetching pages of the full size divided by {@code pageDivisor}. */
    void resume(int pageDivisor);

    /** Returns the next non-empty batch, or null at the end. The scan must not be suspended. */
    @Nullable
    RowBatch readBatch();

    /** Drops all pages and cancels their fetches. It does not block. */
    void suspend();
}
