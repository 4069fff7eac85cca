package io.arimadb.worker.fragment;

import com.google.common.collect.Lists;
import io.arimadb.expression.copy.ColumnarDecoder;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.proto.CopyFrameInput;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads a {@link CopyFrameInput}. */
final class CopyFrameSource implements TaskInput {
    /** A copy of a batch's bytes, and its strings. */
    private static final int HEAP_BYTES_PER_BYTE = 3;

    private final ColumnarDecoder decoder;
    private final @Nullable SeriesKeys series;
    private final int byteCount;

    /** @param series null if the table has no series column */
    CopyFrameSource(CopyFrameInput message, @Nullable SeriesKeys series) {
        this.series = series;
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
                        index -> series != null && index == series.getColumnIndex()
                                ? lookUpIds(rows.getColumn(index), series.getExpectedIds())
                                : ValueVector.fromColumn(rows.getColumn(index)));
    }

    private static ValueVector lookUpIds(ColumnVector indexColumn, VectorBatch ids) {
        int[] indexes = new int[indexColumn.size()];
        boolean hasNull = false;
        for (int row = 0; row < indexes.length; row++) {
            long index = indexColumn.getLongs()[row];
            if (indexColumn.isNull(row)) {
                hasNull = true;
                index = -1;
            } else if (index < 0 || index >= ids.getRowCount()) {
                throw ColumnarDecoder.createFormatError(
                        "a row has the series index %d, but its frame has %d ids".formatted(index, ids.getRowCount()));
            }
            indexes[row] = (int) index;
        }
        return hasNull
                ? ids.getColumn(0).selectRowsOrNull(indexes, indexes.length)
                : ids.getColumn(0).selectRows(indexes, indexes.length);
    }
}
