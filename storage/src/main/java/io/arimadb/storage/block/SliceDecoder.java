package io.arimadb.storage.block;

import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.codec.ByteReader;
import io.arimadb.storage.codec.PageCodec;
import java.util.List;

/**
 * Decodes the output of {@link BlockReader#writeSlices}. A slice holds consecutive rows of one page: a byte with their
 * count minus one, a key page, and for each column a byte that is 1 if it is floating-point, and a page.
 * Not thread-safe.
 */
public final class SliceDecoder {
    private final PageCodec pageCodec = new PageCodec();
    private final KeyValueBuffer pairs = new KeyValueBuffer();
    private final double[] maskValues = new double[PageCodec.PAGE_ROW_COUNT];

    public SliceDecoder() {
        pairs.reserve(PageCodec.PAGE_ROW_COUNT);
    }

    /** Returns the pairs of the next slice of one numeric column, in key order. The next call overwrites them. */
    public KeyValueBuffer decodeSlice(ByteReader input) {
        decodeKeys(input);
        decodeNumbers(input, pairs.getValues());
        return pairs;
    }

    /** As {@link #decodeSlice} for the first of two numeric columns. A value becomes NULL where the second column is NULL. */
    public KeyValueBuffer decodeMaskedSlice(ByteReader input) {
        double[] values = decodeSlice(input).getValues();
        decodeNumbers(input, maskValues);
        for (int index = 0; index < pairs.size(); index++) {
            values[index] = KeyValueBuffer.isNull(maskValues[index]) ? KeyValueBuffer.NULL_VALUE : values[index];
        }
        return pairs;
    }

    /** Appends the next slice to {@code columns}, and returns its keys, each with its row's index in them. */
    KeyValueBuffer decodeRows(ByteReader input, List<ColumnVector> columns, int firstRowIndex) {
        decodeKeys(input);
        for (ColumnVector column : columns) {
            input.readUnsignedByte();
            pageCodec.decode(input, pairs.size(), column);
        }
        for (int index = 0; index < pairs.size(); index++) {
            pairs.getValues()[index] = (double) firstRowIndex + index;
        }
        return pairs;
    }

    long takeDecodedTextBytes() {
        return pageCodec.takeDecodedTextBytes();
    }

    private void decodeNumbers(ByteReader input, double[] values) {
        ColumnType type = input.readUnsignedByte() == 1 ? ColumnType.DOUBLE_PRECISION : ColumnType.BIGINT;
        pageCodec.decodeNumbers(input, type, pairs.size(), values);
    }

    private void decodeKeys(ByteReader input) {
        pairs.resize(input.readUnsignedByte() + 1);
        pageCodec.decodeKeys(input, pairs.size(), pairs.getKeys());
    }
}
