package io.arimadb.model.series;

/** Names a statistic of a series or of a chunk. Equal keys stand for equal values. */
public interface StatisticKey {
    /** Returns a bound on the heap that this key and its value take, which is reserved before the value is computed. */
    long estimateBytes();

    /** Returns false for a statistic of the mask alone. */
    default boolean dependsOnValues() {
        return true;
    }

    /** Returns true for a value that depends on no rows, so that the chunks of a cache share one. */
    default boolean isSharedByChunks() {
        return false;
    }

    /** Returns whether the value's bits can differ between two chunkings of the same rows. */
    default boolean dependsOnChunks() {
        return true;
    }
}
