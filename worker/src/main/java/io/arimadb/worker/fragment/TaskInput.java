package io.arimadb.worker.fragment;

import io.arimadb.worker.fragment.operator.BatchSource;

/** The first source of a task. {@link #readBatch} runs on a compute thread, and so never waits for the network. */
interface TaskInput extends BatchSource {
    /** Returns the heap that reading needs for its largest batch. */
    long estimateBytes();

    /** Returns whether {@link #readBatch} needs no {@link #fetchBatches} first. */
    default boolean isReady() {
        return true;
    }

    default void fetchBatches() {}
}
