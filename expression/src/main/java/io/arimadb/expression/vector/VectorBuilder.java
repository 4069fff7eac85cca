package io.arimadb.expression.vector;

import io.arimadb.storage.ColumnType;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Appends values of one type. Not thread-safe. */
public final class VectorBuilder {
    /** Equal strings share an element while the dictionary is smaller. Beyond that, a lookup would rarely succeed. */
    private static final int MAX_DEDUPLICATED_COUNT = 256;

    private final ColumnType type;
    private final Map<String, Integer> codesByText = new HashMap<>();
    private long[] longs;
    private String[] dictionary = ValueVector.NO_TEXTS;
    private boolean[] nulls = ValueVector.NO_NULLS;
    private int dictionarySize;
    private int size;

    public VectorBuilder(ColumnType type, int initialCapacity) {
        this.type = type;
        longs = new long[initialCapacity];
    }

    public void appendNull() {
        appendLong(type.isStoredAsText() ? getCode("") : 0);
        allocateNulls();
        nulls[size - 1] = true;
    }

    public void appendLong(long value) {
        reserveRows(1);
        longs[size++] = value;
    }

    public void appendDouble(double value) {
        appendLong(Double.doubleToLongBits(value));
    }

    public void appendText(String value) {
        appendLong(size > 0 && value.equals(dictionary[(int) longs[size - 1]]) ? longs[size - 1] : getCode(value));
    }

    public void appendValue(ValueVector source, int row) {
        if (source.isNull(row)) {
            appendNull();
        } else if (type.isStoredAsText()) {
            appendText(source.getText(row));
        } else {
            appendLong(source.longs()[row]);
        }
    }

    /** Appends the first {@code rowCount} rows of {@code source}. */
    public void appendRows(ValueVector source, int rowCount) {
        reserveRows(rowCount);
        if (source.hasNulls()) {
            allocateNulls();
            System.arraycopy(source.nulls(), 0, nulls, size, rowCount);
        }
        if (!type.isStoredAsText()) {
            System.arraycopy(source.longs(), 0, longs, size, rowCount);
            size += rowCount;
        } else if (source.dictionary().length > rowCount) {
            for (int row = 0; row < rowCount; row++) {
                appendText(source.getText(row));
            }
        } else {
            int[] codes = new int[source.dictionary().length];
            Arrays.fill(codes, -1);
            for (int row = 0; row < rowCount; row++) {
                int sourceCode = (int) source.longs()[row];
                if (codes[sourceCode] < 0) {
                    codes[sourceCode] = getCode(source.getText(row));
                }
                longs[size++] = codes[sourceCode];
            }
        }
    }

    /** Returns the rows so far without copying them. Later appends do not change those. */
    public ValueVector toVector() {
        return new ValueVector(type, longs, dictionary, nulls);
    }

    private int getCode(String text) {
        Integer code = dictionarySize < MAX_DEDUPLICATED_COUNT ? codesByText.putIfAbsent(text, dictionarySize) : null;
        if (code != null) {
            return code;
        }
        if (dictionarySize == dictionary.length) {
            dictionary = Arrays.copyOf(dictionary, Math.max(1, 2 * dictionarySize));
        }
        dictionary[dictionarySize] = text;
        return dictionarySize++;
    }

    private void allocateNulls() {
        if (nulls.length == 0) {
            nulls = new boolean[longs.length];
        }
    }

    /** Makes room for {@code count} more rows. */
    void reserveRows(int count) {
        if (size + count > longs.length) {
            longs = Arrays.copyOf(longs, Math.max(size + count, 2 * longs.length));
            nulls = nulls.length == 0 ? nulls : Arrays.copyOf(nulls, longs.length);
        }
    }
}
