package io.arimadb.expression.vector;

import io.arimadb.storage.ColumnType;
import java.util.Arrays;

/** Appends values of one type. Not thread-safe. */
public final class VectorBuilder {
    private final ColumnType type;
    private long[] longs = ValueVector.NO_LONGS;
    private String[] texts = ValueVector.NO_TEXTS;
    private boolean[] nulls = ValueVector.NO_NULLS;
    private int capacity;
    private int size;

    public VectorBuilder(ColumnType type, int initialCapacity) {
        this.type = type;
        reserveRows(initialCapacity);
    }

    public void appendNull() {
        reserveRows(1);
        allocateNulls();
        nulls[size] = true;
        if (type.isStoredAsText()) {
            texts[size] = "";
        }
        size++;
    }

    public void appendLong(long value) {
        reserveRows(1);
        longs[size++] = value;
    }

    public void appendDouble(double value) {
        appendLong(Double.doubleToLongBits(value));
    }

    public void appendText(String value) {
        reserveRows(1);
        texts[size++] = value;
    }

    public void appendValue(ValueVector source, int row) {
        if (source.isNull(row)) {
            appendNull();
        } else if (type.isStoredAsText()) {
            appendText(source.texts()[row]);
        } else {
            appendLong(source.longs()[row]);
        }
    }

    /** Appends the first {@code rowCount} rows of {@code source}. */
    public void appendRows(ValueVector source, int rowCount) {
        reserveRows(rowCount);
        if (type.isStoredAsText()) {
            System.arraycopy(source.texts(), 0, texts, size, rowCount);
        } else {
            System.arraycopy(source.longs(), 0, longs, size, rowCount);
        }
        if (source.hasNulls()) {
            allocateNulls();
            System.arraycopy(source.nulls(), 0, nulls, size, rowCount);
        }
        size += rowCount;
    }

    /** Returns the rows so far without copying them. Later appends do not change those. */
    public ValueVector toVector() {
        return new ValueVector(type, longs, texts, nulls);
    }

    private void allocateNulls() {
        if (nulls.length == 0) {
            nulls = new boolean[capacity];
        }
    }

    private void reserveRows(int count) {
        if (size + count > capacity) {
            capacity = Math.max(size + count, 2 * capacity);
            if (type.isStoredAsText()) {
                texts = Arrays.copyOf(texts, capacity);
            } else {
                longs = Arrays.copyOf(longs, capacity);
            }
            nulls = nulls.length == 0 ? nulls : Arrays.copyOf(nulls, capacity);
        }
    }
}
