package io.arimadb.storage.codec;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.KeyValueBuffer;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Encodes a page: at most {@link #PAGE_ROW_COUNT} values of one column. A page is a length-prefixed null bitmap, then a
 * {@link DoubleCodec} frame for a floating-point column, or a {@link LongCodec} frame for any other. For text, that frame
 * holds indexes into a dictionary that follows it: a varint count and length-prefixed UTF-8 strings.
 *
 * <p>An instance reuses its scratch memory and is not thread-safe.
 */
public final class PageCodec {
    public static final int PAGE_ROW_COUNT = LongCodec.FRAME_SIZE;
    /** {@link #slicePage} can load this many bytes of the array that follow the page. */
    public static final int PADDING_BYTES = Long.BYTES;

    /** The headers of a string and of its array. */
    private static final int STRING_OVERHEAD_BYTES = 48;

    private final LongCodec longCodec = new LongCodec();
    private final DoubleCodec doubleCodec = new DoubleCodec();
    private final long[] longs = new long[PAGE_ROW_COUNT];
    private final double[] doubles = new double[PAGE_ROW_COUNT];
    private final BitSet emptyBitmap = new BitSet();
    private long decodedTextBytes;

    public void encode(ColumnVector column, int offset, int count, ByteWriter output) {
        BitSet nulls = column.getNulls(offset, count);
        writeLengthPrefixed(nulls.toByteArray(), output);
        if (column.getType().isStoredAsText()) {
            encodeTexts(column, offset, count, output);
            return;
        }
        System.arraycopy(column.getLongs(), offset, longs, 0, count);
        // A NULL repeats a neighbour, so that it widens no range.
        int firstValidIndex = Math.min(nulls.nextClearBit(0), count - 1);
        for (int index = nulls.nextSetBit(0); index >= 0; index = nulls.nextSetBit(index + 1)) {
            longs[index] = longs[Math.max(index - 1, firstValidIndex)];
        }
        if (column.getType().isFloatingPoint()) {
            for (int index = 0; index < count; index++) {
                doubles[index] = Double.longBitsToDouble(longs[index]);
            }
            doubleCodec.encode(doubles, 0, count, output);
        } else {
            longCodec.encode(longs, 0, count, output);
        }
    }

    /** Encodes the keys {@code firstKey + index * keyStep}. */
    public void encodeProgression(long firstKey, long keyStep, ByteWriter output) {
        output.writeByte(0);
        LongCodec.encodeProgression(firstKey, keyStep, output);
    }

    /** Encodes values of a floating-point column, none of which is NULL. */
    public void encodeDoubles(double[] values, int offset, int count, ByteWriter output) {
        output.writeByte(0);
        doubleCodec.encode(values, offset, count, output);
    }

    /** Appends a page of {@code count} values to {@code column}. */
    public void decode(ByteReader input, int count, ColumnVector column) {
        BitSet nulls = readNulls(input, count);
        if (column.getType().isFloatingPoint()) {
            doubleCodec.decode(input, doubles, 0, count);
            for (int index = 0; index < count; index++) {
                longs[index] = Double.doubleToRawLongBits(doubles[index]);
            }
        } else {
            longCodec.decode(input, longs, 0, count);
        }
        String[] dictionary = column.getType().isStoredAsText() ? readDictionary(input, count) : null;
        if (nulls.isEmpty()) {
            if (dictionary == null) {
                column.appendLongs(longs, 0, count);
            } else {
                column.appendTexts(lookUpTexts(dictionary, count), 0, count);
            }
            return;
        }
        for (int index = 0; index < count; index++) {
            if (nulls.get(index)) {
                column.appendNull();
            } else if (dictionary == null) {
                column.appendLong(longs[index]);
            } else {
                column.appendText(
                        dictionary[ByteReader.checkBounds("dictionary index", longs[index], 0, dictionary.length - 1)]);
            }
        }
    }

    /** Returns the heap of the strings that were decoded since the last call. The equal texts of a page share one. */
    public long takeDecodedTextBytes() {
        long byteCount = decodedTextBytes;
        decodedTextBytes = 0;
        return byteCount;
    }

    /** Decodes a page of a key column into the start of {@code keys}. */
    public void decodeKeys(ByteReader input, int count, long[] keys) {
        input.readBoundedVarint("null bitmap length of a key page", 0);
        longCodec.decode(input, keys, 0, count);
    }

    /** Reads a page of a key column, and sets {@code ends} to its first and its last key. */
    public void readKeyEnds(ByteReader input, int count, long[] ends) {
        input.readBoundedVarint("null bitmap length of a key page", 0);
        longCodec.readEnds(input, count, ends);
    }

    /** Moves {@code input} past a page of {@code count} values. */
    public void skipPage(ByteReader input, ColumnType type, int count) {
        readNulls(input, count);
        if (type.isFloatingPoint()) {
            DoubleCodec.skipFrame(input, count);
            return;
        }
        LongCodec.skipFrame(input, count);
        for (int textCount = type.isStoredAsText() ? input.readBoundedVarint("dictionary size", count) : 0;
                textCount > 0;
                textCount--) {
            input.advance(input.readBoundedVarint("text length", Integer.MAX_VALUE));
        }
    }

    /** Decodes a page of a numeric column into the start of {@code values}, with {@link KeyValueBuffer#NULL_VALUE}. */
    public void decodeNumbers(ByteReader input, ColumnType type, int count, double[] values) {
        BitSet nulls = readNulls(input, count);
        if (type.isFloatingPoint()) {
            doubleCodec.decode(input, values, 0, count);
        } else {
            longCodec.decode(input, longs, 0, count);
            for (int index = 0; index < count; index++) {
                values[index] = (double) longs[index];
            }
        }
        for (int index = nulls.nextSetBit(0); index >= 0; index = nulls.nextSetBit(index + 1)) {
            values[index] = KeyValueBuffer.NULL_VALUE;
        }
    }

    /**
     * Writes {@code count} rows from {@code offset} of a page of {@code pageRowCount}, which is all of {@code input}, as a new page. Only text is
     * unpacked for that.
     */
    public void slicePage(
            ByteReader input, ColumnType type, int pageRowCount, int offset, int count, ByteWriter output) {
        if (count == pageRowCount) {
            output.writeRemaining(input);
            return;
        }
        if (type.isStoredAsText()) {
            ColumnVector texts = new ColumnVector(type);
            decode(input, pageRowCount, texts);
            encode(texts, offset, count, output);
            return;
        }
        BitSet nulls = readNulls(input, pageRowCount);
        if (nulls.isEmpty()) {
            output.writeByte(0);
        } else {
            writeLengthPrefixed(nulls.get(offset, offset + count).toByteArray(), output);
        }
        if (type.isFloatingPoint()) {
            doubleCodec.sliceFrame(input, pageRowCount, offset, count, output);
        } else {
            LongCodec.sliceFrame(input, pageRowCount, offset, count, output);
        }
    }

    private void encodeTexts(ColumnVector column, int offset, int count, ByteWriter output) {
        Map<String, Integer> dictionary = new LinkedHashMap<>();
        for (int index = 0; index < count; index++) {
            String text = column.getText(offset + index);
            longs[index] = index > 0 && text.equals(column.getText(offset + index - 1))
                    ? longs[index - 1]
                    : dictionary.computeIfAbsent(text, _ -> dictionary.size());
        }
        longCodec.encode(longs, 0, count, output);
        output.writeVarint(dictionary.size());
        dictionary.keySet().forEach(text -> writeLengthPrefixed(text.getBytes(UTF_8), output));
    }

    private String[] lookUpTexts(String[] dictionary, int count) {
        String[] texts = new String[count];
        for (int index = 0; index < count; index++) {
            texts[index] =
                    dictionary[ByteReader.checkBounds("dictionary index", longs[index], 0, dictionary.length - 1)];
        }
        return texts;
    }

    private String[] readDictionary(ByteReader input, int maxSize) {
        String[] dictionary = new String[input.readBoundedVarint("dictionary size", maxSize)];
        for (int index = 0; index < dictionary.length; index++) {
            byte[] bytes = input.readBytes(input.readBoundedVarint("text length", Integer.MAX_VALUE));
            dictionary[index] = new String(bytes, UTF_8);
            int length = dictionary[index].length();
            decodedTextBytes += STRING_OVERHEAD_BYTES + (length == bytes.length ? length : 2L * length);
        }
        return dictionary;
    }

    private BitSet readNulls(ByteReader input, int count) {
        int byteCount = input.readBoundedVarint("null bitmap length", Math.ceilDiv(count, Byte.SIZE));
        return byteCount == 0 ? emptyBitmap : BitSet.valueOf(input.readBytes(byteCount));
    }

    private static void writeLengthPrefixed(byte[] bytes, ByteWriter output) {
        output.writeVarint(bytes.length);
        output.writeBytes(bytes);
    }
}
