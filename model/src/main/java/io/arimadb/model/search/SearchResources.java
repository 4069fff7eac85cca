package io.arimadb.model.search;

import java.util.function.Supplier;

/** The memory and the processor time that a process grants to a search on a series in its memory. They change no result. */
public interface SearchResources {
    SearchResources UNLIMITED = new SearchResources() {};

    /** As {@link ChunkedSeries#callWithMemory}. A search makes this call every few milliseconds, so it may also yield the processor. */
    default <T> T callWithMemory(String purpose, long byteCount, Supplier<T> action) {
        return action.get();
    }

    /** Counts memory that the search holds until it ends, beyond {@link ShortSearch#estimateBytes}. */
    default void holdBytes(long byteCount) {}
}
