package io.arimadb.worker.fragment.operator;

import com.google.common.collect.Iterators;
import io.arimadb.expression.vector.VectorBatch;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An operator that collects rows before it returns some. */
abstract class BufferingOperator implements BatchSource {
    private final BatchSource input;
    private LongConsumer sizeListener = _ -> {};
    private Iterator<VectorBatch> output = Collections.emptyIterator();
    private boolean isFinished;

    BufferingOperator(BatchSource input) {
        this.input = input;
    }

    /** Takes a batch that has rows, and returns the batches that can be passed on now. */
    abstract Iterator<VectorBatch> acceptBatch(VectorBatch batch);

    /** Returns the remaining batches, after the last input. */
    abstract Iterator<VectorBatch> finishInput();

    /** Returns the estimated heap of the rows or groups that it holds now. */
    abstract long getRowBytes();

    /** Has {@code memory} count {@link #getRowBytes} after each batch, which covers the next growth of the arrays. */
    final BatchSource trackRows(TaskMemory memory) {
        sizeListener = memory.trackBuffer();
        return this;
    }

    @Override
    public final @Nullable VectorBatch readBatch() {
        if (!output.hasNext() && !isFinished) {
            VectorBatch batch = input.readBatch();
            isFinished = batch == null;
            output = batch == null ? finishInput() : batch.getRowCount() == 0 ? output : acceptBatch(batch);
            sizeListener.accept(getRowBytes());
        }
        return output.hasNext() ? output.next() : isFinished ? null : VectorBatch.EMPTY;
    }

    /** Returns the result of {@code factory} for the first row of each slice of {@code rowCount} rows, lazily. */
    static Iterator<VectorBatch> generateSlices(int rowCount, IntFunction<VectorBatch> factory) {
        return Iterators.transform(
                IntStream.range(0, Math.ceilDiv(rowCount, VectorBatch.TARGET_ROW_COUNT))
                        .iterator(),
                index -> factory.apply(index * VectorBatch.TARGET_ROW_COUNT));
    }

    static Iterator<VectorBatch> sliceBatch(VectorBatch batch) {
        return generateSlices(batch.getRowCount(), batch::sliceRows);
    }
}
