package io.arimadb.worker.fragment.operator;

import io.arimadb.expression.vector.VectorBatch;
import org.jspecify.annotations.Nullable;

/** The output of an operator. */
@FunctionalInterface
public interface BatchSource {
    /**
     * Returns the next batch, or null at the end. It reads at most one batch of its own source, so that a task can pause
     * between any two, and returns an empty batch if that gives no row yet. The next call may overwrite the batch, so a caller copies
     * the rows that it keeps.
     */
    @Nullable
    VectorBatch readBatch();
}
