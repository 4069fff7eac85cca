package io.arimadb.worker.fragment;

import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.worker.fragment.operator.BatchSource;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** Halves batches until they are small. A long text that a join or a constant repeats is one string, but is encoded many times. */
final class BatchSplitter implements BatchSource {
    private static final long MAX_BATCH_BYTES = 2 << 20;

    private final BatchSource input;
    private final Deque<VectorBatch> pendingBatches = new ArrayDeque<>();

    BatchSplitter(BatchSource input) {
        this.input = input;
    }

    @Override
    public @Nullable VectorBatch readBatch() {
        VectorBatch batch = pendingBatches.isEmpty() ? input.readBatch() : pendingBatches.pop();
        while (batch != null && batch.getRowCount() > 1 && batch.estimateBytes() > MAX_BATCH_BYTES) {
            int middleRow = batch.getRowCount() / 2;
            pendingBatches.push(batch.sliceRows(middleRow, batch.getRowCount()));
            batch = batch.sliceRows(0, middleRow);
        }
        return batch;
    }
}
