package io.arimadb.storage;

import java.util.Arrays;
import java.util.BitSet;
import java.util.function.LongUnaryOperator;

/**
 * A growable column of nullable values. A fixed-width value is held as a long: integers and times as they are, booleans
 * as 0 or 1, and floating-point values as {@link Double#doubleToLongBits}. A NULL row holds 0 or the empty string.
 */
public final class ColumnVector {
    /** The maximum number of UTF-8 bytes for one UTF-16 code unit. */
    private static final int MAX_BYTES_PER_CHAR = 3;

    private final ColumnType type;
    private final BitSet nulls = new BitSet();
    private long[] longs = {};
    private String[] texts = {};
    private int size;
    private long charCount;

    public ColumnVector(ColumnType type) {
        this.type = type;
    }

    /** Takes ownership of {@code values}. */
    public static ColumnVector ofLongs(ColumnType type, long[] values) {
        ColumnVector vector = new ColumnVector(type);
        vector.longs = values;
        vector.size = values.length;
        return vector;
    }

    public ColumnType getType() {
        return type;
    }

    public int size() {
        return size;
    }

    /** Returns an upper bound of the encoded size of the values, not counting page headers. */
    public long getByteSize() {
        return (long) Long.BYTES * size + MAX_BYTES_PER_CHAR * charCount;
    }

    /** Returns what the value at {@code index} adds to {@link #getByteSize()}. */
    long getByteSize(int index) {
        return Long.BYTES + (type.isStoredAsText() ? (long) MAX_BYTES_PER_CHAR * texts[index].length() : 0);
    }

    public boolean isNull(int index) {
        return nulls.get(index);
    }

    /** Returns the null flags of {@code count} rows; bit 0 is the row at {@code offset}. */
    public BitSet getNulls(int offset, int count) {
        return nulls.get(offset, offset + count);
    }

    /** Returns the backing array of a fixed-width column. It is valid up to {@link #size()}, until the next append. */
    public long[] getLongs() {
        return longs;
    }

    /** Returns a copy of the values of a fixed-width column. */
    public long[] copyLongs() {
        return Arrays.copyOf(longs, size);
    }

    /** Returns a value of a numeric column as a double. */
    public double getDouble(int index) {
        return type.isFloatingPoint() ? Double.longBitsToDouble(longs[index]) : (double) longs[index];
    }

    public String getText(int index) {
        return texts[index];
    }

    public void appendNull() {
        nulls.set(size);
        if (type.isStoredAsText()) {
            appendText("");
        } else {
            appendLong(0);
        }
    }

    public void appendLong(long value) {
        reserveLongs(1);
        longs[size++] = value;
    }

    public void appendLongs(long[] values, int offset, int count) {
        reserveLongs(count);
        System.arraycopy(values, offset, longs, size, count);
        size += count;
    }

    public void appendDouble(double value) {
        appendLong(Double.doubleToLongBits(value));
    }

    public void appendTexts(String[] values, int offset, int count) {
        if (size + count > texts.length) {
            texts = Arrays.copyOf(texts, Math.max(size + count, 2 * size));
        }
        System.arraycopy(values, offset, texts, size, count);
        size += count;
        for (int index = offset; index < offset + count; index++) {
            charCount += values[index].length();
        }
    }

    public void appendText(String value) {
        if (size == texts.length) {
            texts = Arrays.copyOf(texts, 2 * size + 1);
        }
        texts[size++] = value;
        charCount += value.length();
    }

    /** Appends {@code count} rows of {@code source}, which has the same type, from {@code offset}. */
    public void appendRange(ColumnVector source, int offset, int count) {
        int firstIndex = size;
        if (type.isStoredAsText()) {
            appendTexts(source.texts, offset, count);
        } else {
            appendLongs(source.longs, offset, count);
        }
        BitSet sourceNulls = source.nulls.isEmpty() ? source.nulls : source.getNulls(offset, count);
        for (int start = sourceNulls.nextSetBit(0); start >= 0; ) {
            int end = sourceNulls.nextClearBit(start);
            nulls.set(firstIndex + start, firstIndex + end);
            start = sourceNulls.nextSetBit(end);
        }
    }

    /** Returns a new vector of the rows at {@code indexes}. */
    public ColumnVector selectRows(int[] indexes) {
        ColumnVector result = new ColumnVector(type);
        result.reserveLongs(type.isStoredAsText() ? 0 : indexes.length);
        for (int index : indexes) {
            if (nulls.get(index)) {
                result.appendNull();
            } else if (type.isStoredAsText()) {
                result.appendText(texts[index]);
            } else {
                result.appendLong(longs[index]);
            }
        }
        return result;
    }

    /** Returns a vector of {@code resultType} with {@code function} of each value. This vector has no NULL. */
    public ColumnVector mapLongs(ColumnType resultType, LongUnaryOperator function) {
        long[] results = new long[size];
        Arrays.setAll(results, index -> function.applyAsLong(longs[index]));
        return ofLongs(resultType, results);
    }

    /** Removes all rows and keeps the capacity. */
    public void clear() {
        nulls.clear();
        size = 0;
        charCount = 0;
    }

    /** Makes room for {@code count} more fixed-width values. */
    public void reserveLongs(int count) {
        if (size + count > longs.length) {
            longs = Arrays.copyOf(longs, Math.max(size + count, 2 * size));
        }
    }
}
