package io.arimadb.expression.vector;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Concatenates batches that have the same columns. Not thread-safe. */
public final class BatchBuilder {
    /** Null for an absent column. */
    private final List<@Nullable VectorBuilder> columns = new ArrayList<>();

    private final long expectedBytes;
    private int rowCount;
    private long byteCount;

    public BatchBuilder() {
        this(0);
    }

    /** Once the rows take an eighth of {@code expectedBytes}, the arrays grow to that size at once, instead of by copies. */
    public BatchBuilder(long expectedBytes) {
        this.expectedBytes = expectedBytes;
    }

    public void appendBatch(VectorBatch batch) {
        if (batch.getRowCount() == 0) {
            return;
        }
        for (int index = 0; index < batch.getColumnCount(); index++) {
            ValueVector source = batch.getColumn(index);
            if (rowCount == 0) {
                columns.add(source.isAbsent() ? null : new VectorBuilder(source.type(), 0));
            }
            VectorBuilder column = columns.get(index);
            if (column != null) {
                column.appendRows(source, batch.getRowCount());
            }
        }
        boolean wasSmall = byteCount < expectedBytes / 8;
        rowCount += batch.getRowCount();
        // Operators keep an index for each row, even of no column.
        byteCount += Math.max(batch.estimateBytes(), (long) Long.BYTES * batch.getRowCount());
        if (wasSmall && byteCount >= expectedBytes / 8) {
            int addedCount =
                    (int) ((expectedBytes - byteCount) * rowCount / byteCount) + 2 * VectorBatch.TARGET_ROW_COUNT;
            columns.stream().filter(Objects::nonNull).forEach(column -> column.reserveRows(addedCount));
        }
    }

    public int getRowCount() {
        return rowCount;
    }

    /** Returns the estimated heap of the rows, which depends only on the appended batches. */
    public long getByteCount() {
        return byteCount;
    }

    /** Returns the rows so far without copying them. */
    public VectorBatch toBatch() {
        return new VectorBatch(
                columns.stream()
                        .map(column -> column == null ? ValueVector.ABSENT : column.toVector())
                        .toList(),
                rowCount);
    }

    /** Returns the rows so far, and empties this builder. */
    public VectorBatch takeBatch() {
        VectorBatch batch = toBatch();
        columns.clear();
        rowCount = 0;
        byteCount = 0;
        return batch;
    }
}
