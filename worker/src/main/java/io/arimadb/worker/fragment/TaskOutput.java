package io.arimadb.worker.fragment;

import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.proto.FragmentTaskResult;

/** Receives the rows of a task. Its methods that encode run on a compute thread, and do no I/O. */
interface TaskOutput {
    /** Returns the heap that it needs once its buffers are full. */
    long estimateBytes();

    /** Returns the heap that it needs beside its buffers. */
    default long estimateFixedBytes() {
        return 0;
    }

    /** Returns the estimated heap of the rows that it buffers now. */
    long getRowBytes();

    /** Takes a batch of a {@link BatchSplitter} that has rows. */
    void acceptBatch(VectorBatch batch);

    /** Encodes the rows that are still buffered. */
    void encodeBufferedRows();

    /** Returns whether {@link #writeEncodedRows} should run before more rows are accepted. */
    boolean needsWrite();

    /** Returns false if the task cannot continue, which {@link #createResult} then reports. */
    boolean writeEncodedRows();

    FragmentTaskResult createResult();
}
