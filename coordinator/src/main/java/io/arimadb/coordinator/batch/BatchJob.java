package io.arimadb.coordinator.batch;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An operation that gives at most one result for each input, which names one series. See {@link SeriesBatches#mapInOrder}. */
public interface BatchJob<I, T> {
    /**
     * @param value null if the input has no result, or is deferred
     * @param deferredBytes 0 unless the input is deferred, because its result needs that many bytes and its task lacked them
     */
    record Outcome<T>(@Nullable T value, long deferredBytes) {}

    /**
     * @param inputCount the most inputs of a task
     * @param maxResultBytes see {@link #runBatch}
     * @param runningBytes what a task takes while it runs, and while its results become rows
     */
    record TaskSize(int inputCount, long maxResultBytes, long runningBytes) {}

    /** Returns a negative number if the table lacks the series. */
    int findOrdinal(I input);

    long estimateInputBytes(I input);

    /**
     * Waits for an outcome for each of {@code inputs}. It is called from many threads, and interruption cancels it.
     *
     * @param ownerId as in {@link SeriesBatches#runBatch(SeriesBatches.Operation, List, int)}
     * @param maxResultBytes bounds the results as messages, objects and rows together
     */
    List<Outcome<T>> runBatch(List<I> inputs, int ownerId, long maxResultBytes);

    void writeInput(I input, DataOutput output) throws IOException;

    I readInput(DataInput input) throws IOException;
}
