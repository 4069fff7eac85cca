package io.arimadb.worker.fragment;

import com.google.common.collect.Lists;
import io.arimadb.expression.copy.ColumnarDecoder;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.proto.CopyFrameInput;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.RowBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a {@link CopyFrameInput}. Its series column stays an index, as {@link SeriesKeys} takes it. */
final class CopyFrameSource implements TaskInput {
    /** A copy of a batch's bytes, and its strings. */
    private static final int HEAP_BYTES_PER_BYTE = 3;

    private final ColumnarDecoder decoder;
    private final int byteCount;

    /** @param series null if the table has no series column */
    CopyFrameSource(CopyFrameInput message, @Nullable SeriesKeys series) {
        List<ColumnType> types = new ArrayList<>(Lists.transform(message.getColumnTypesList(), ColumnType::fromCode));
        if (series != null) {
            types.set(series.getColumnIndex(), ColumnType.BIGINT);
        }
        byteCount = message.getBatches().size();
        decoder = new ColumnarDecoder(message.getBatches().asReadOnlyByteBuffer(), types);
    }

    @Override
    public long estimateBytes() {
        return (long) HEAP_BYTES_PER_BYTE * byteCount + ColumnarDecoder.MAX_BATCH_HEAP_BYTES;
    }

    @Override
    public @Nullable VectorBatch readBatch() {
        RowBatch rows = decoder.readBatch();
        return rows == null
                ? null
                : new VectorBatch(
                        rows.getColumnCount(),
                        rows.getRowCount(),
                        index -> ValueVector.fromColumn(rows.getColumn(index)));
    }
}
