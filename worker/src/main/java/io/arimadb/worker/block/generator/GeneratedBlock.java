package io.arimadb.worker.block.generator;

import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.EncodedBlock;
import io.arimadb.storage.codec.PageCodec;
import java.util.List;

/** A block of a generated table under construction. Rows arrive in key order and are encoded a few pages at a time. */
final class GeneratedBlock {
    private static final int BUFFERED_ROW_COUNT = 16 * PageCodec.PAGE_ROW_COUNT;

    private final ColumnVector keys = new ColumnVector(ColumnType.BIGINT);
    private final ColumnVector values = new ColumnVector(ColumnType.DOUBLE_PRECISION);
    private final BlockEncoder encoder;

    GeneratedBlock(BlockId id) {
        encoder = new BlockEncoder(id, List.of(keys.getType(), values.getType()), 0);
    }

    void appendRow(long key, double value) {
        keys.appendLong(key);
        values.appendDouble(value);
        if (keys.size() == BUFFERED_ROW_COUNT) {
            encodeBufferedRows();
        }
    }

    EncodedBlock finish() {
        encodeBufferedRows();
        return encoder.finish();
    }

    private void encodeBufferedRows() {
        encoder.appendSortedRows(new RowBatch(List.of(keys, values), keys.size()));
        keys.clear();
        values.clear();
    }
}
