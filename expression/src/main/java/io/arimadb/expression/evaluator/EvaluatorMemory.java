package io.arimadb.expression.evaluator;

import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** Measures the heap that the functions of one {@link VectorEvaluator} hold. Not thread-safe. */
final class EvaluatorMemory {
    /** A text and the operands from which it is computed, at two bytes for a character. */
    private static final int TEMPORARY_BYTES_PER_CHAR = 4;

    private final LongConsumer listener;
    private int maxTemporaryLength;

    /** @param listener receives each change in bytes, and may throw to stop the evaluation */
    EvaluatorMemory(LongConsumer listener) {
        this.listener = listener;
    }

    /** {@code byteCount} is negative for a release. */
    void addBytes(long byteCount) {
        listener.accept(byteCount);
    }

    /** Returns a listener for the row count of each batch for which {@code vectorCount} vectors are about to be computed. */
    IntConsumer trackVectors(long vectorCount) {
        return new IntConsumer() {
            private int maxRowCount;

            @Override
            public void accept(int rowCount) {
                if (rowCount > maxRowCount) {
                    addBytes(Long.BYTES * vectorCount * (rowCount - maxRowCount));
                    maxRowCount = rowCount;
                }
            }
        };
    }

    /** Accounts for a text that lives only while its row is evaluated. */
    void addTemporaryText(int length) {
        if (length > maxTemporaryLength) {
            addBytes((long) TEMPORARY_BYTES_PER_CHAR * (length - maxTemporaryLength));
            maxTemporaryLength = length;
        }
    }
}
