package io.arimadb.storage.block;

import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.PageCodec;

/**
 * Decodes the output of {@link BlockReader#writeSlices}. A slice holds consecutive rows of one page: a byte with their
 * count minus one, a byte that is 1 for a floating-point column, a key page and a value page. Not thread-safe.
 */
public final class SliceDecoder {
    private final PageCodec pageCodec = new PageCodec();
    private final KeyValueBuffer pairs = new KeyValueBuffer();

    public SliceDecoder() {
        pairs.reserve(PageCodec.PAGE_ROW_COUNT);
    }

    /** Returns the pairs of the next slice, in key order. The next call overwrites them. */
    public KeyValueBuffer decodeSlice(ByteReader input) {
        pairs.resize(input.readUnsignedByte() + 1);
        ColumnType type = input.readUnsignedByte() == 1 ? ColumnType.DOUBLE_PRECISION : ColumnType.BIGINT;
        pageCodec.decodeKeys(input, pairs.size(), pairs.getKeys());
        pageCodec.decodeNumbers(input, type, pairs.size(), pairs.getValues());
        return pairs;
    }
}
