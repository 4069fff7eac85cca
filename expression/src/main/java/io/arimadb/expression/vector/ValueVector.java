package io.arimadb.expression.vector;

import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.codec.PageCodec;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * A column of a {@link VectorBatch}, which its readers must not change. A fixed-width value is a long, as in {@link ColumnVector}, and a text is the index
 * of its string in a dictionary: large arrays of references would burden the garbage collector. The arrays may be longer than the
 * batch, and the value of a NULL row is arbitrary.
 *
 * @param dictionary empty unless the type is stored as text. It may repeat a string, and its unused elements may be null
 * @param nulls may be empty if no row is NULL
 */
public record ValueVector(ColumnType type, long[] longs, String[] dictionary, boolean[] nulls) {
    public static final boolean[] NO_NULLS = {};
    static final long[] NO_LONGS = {};
    static final String[] NO_TEXTS = {};

    /** Stands for a column that no later operator reads. */
    public static final ValueVector ABSENT = ofLongs(ColumnType.BOOLEAN, NO_LONGS, NO_NULLS);

    /** The headers of a string and of its array. */
    private static final int STRING_OVERHEAD_BYTES = 48;

    private static final int SMALL_DICTIONARY_SIZE = 16;

    public static ValueVector ofLongs(ColumnType type, long[] longs, boolean[] nulls) {
        return new ValueVector(type, longs, NO_TEXTS, nulls);
    }

    /** Shares the longs of {@code column}, which must not change while the result is in use. */
    public static ValueVector fromColumn(ColumnVector column) {
        BitSet nullBits = column.getNulls(0, column.size());
        boolean[] nulls = nullBits.isEmpty() ? NO_NULLS : new boolean[column.size()];
        for (int row = nullBits.nextSetBit(0); row >= 0; row = nullBits.nextSetBit(row + 1)) {
            nulls[row] = true;
        }
        if (!column.getType().isStoredAsText()) {
            return ofLongs(column.getType(), column.getLongs(), nulls);
        }
        VectorBuilder texts = new VectorBuilder(column.getType(), column.size());
        for (int row = 0; row < column.size(); row++) {
            texts.appendText(column.getText(row));
        }
        return new ValueVector(column.getType(), texts.toVector().longs, texts.toVector().dictionary, nulls);
    }

    @SuppressWarnings("ReferenceEquality") // An empty vector is no absent one.
    public boolean isAbsent() {
        return this == ABSENT;
    }

    public boolean isText() {
        return type.isStoredAsText();
    }

    public boolean hasNulls() {
        return nulls.length > 0;
    }

    public boolean isNull(int row) {
        return nulls.length > 0 && nulls[row];
    }

    public String getText(int row) {
        return dictionary[(int) longs[row]];
    }

    public double getDouble(int row) {
        return Double.longBitsToDouble(longs[row]);
    }

    /** Returns a long that is ordered as the non-null fixed-width value in {@code row}. */
    public long getRank(int row) {
        return type.isFloatingPoint() ? ColumnFilter.getRank(getDouble(row)) : longs[row];
    }

    /** Compares two non-null values of one type. */
    public int compareValues(int row, ValueVector other, int otherRow) {
        return isText()
                ? compareTexts(getText(row), other.getText(otherRow))
                : Long.compare(getRank(row), other.getRank(otherRow));
    }

    /** Compares in the order of the UTF-8 bytes, which is that of the code points. */
    public static int compareTexts(String left, String right) {
        for (int index = 0; index < Math.min(left.length(), right.length()); index++) {
            if (left.charAt(index) != right.charAt(index)) {
                return Integer.compare(left.codePointAt(index), right.codePointAt(index));
            }
        }
        return Integer.compare(left.length(), right.length());
    }

    /** Returns the values at the first {@code count} of {@code rows}. */
    public ValueVector selectRows(int[] rows, int count) {
        return selectRows(rows, count, NO_LONGS);
    }

    /** As {@link #selectRows(int[], int)}, but overwrites {@code buffer} and uses it in the result, if it is long enough. */
    public ValueVector selectRows(int[] rows, int count, long[] buffer) {
        if (isAbsent()) {
            return this;
        }
        boolean[] selectedNulls = hasNulls() ? new boolean[count] : NO_NULLS;
        for (int index = 0; index < selectedNulls.length; index++) {
            selectedNulls[index] = nulls[rows[index]];
        }
        long[] selected = buffer.length >= count ? buffer : new long[count];
        for (int index = 0; index < count; index++) {
            selected[index] = longs[rows[index]];
        }
        return new ValueVector(type, selected, dictionary, selectedNulls);
    }

    /** As {@link #selectRows}, where a negative row gives NULL. */
    public ValueVector selectRowsOrNull(int[] rows, int count) {
        if (isAbsent()) {
            return this;
        }
        VectorBuilder selected = new VectorBuilder(type, count);
        for (int index = 0; index < count; index++) {
            if (rows[index] < 0) {
                selected.appendNull();
            } else {
                selected.appendValue(this, rows[index]);
            }
        }
        return selected.toVector();
    }

    /** Appends the rows from {@code startRow} to before {@code endRow} to {@code column}. */
    public void appendTo(ColumnVector column, int startRow, int endRow) {
        if (!hasNulls() && !isText()) {
            column.appendLongs(longs, startRow, endRow - startRow);
            return;
        }
        if (!hasNulls()) {
            String[] texts = new String[endRow - startRow];
            for (int row = startRow; row < endRow; row++) {
                texts[row - startRow] = getText(row);
            }
            column.appendTexts(texts, 0, texts.length);
            return;
        }
        for (int row = startRow; row < endRow; row++) {
            if (isNull(row)) {
                column.appendNull();
            } else if (isText()) {
                column.appendText(getText(row));
            } else {
                column.appendLong(longs[row]);
            }
        }
    }

    /**
     * Returns about the larger of the heap and the encoded size of the first {@code rowCount} rows. Each page has a copy of the
     * strings that it uses.
     */
    public long estimateBytes(int rowCount) {
        long byteCount = isAbsent() ? 0 : (long) Long.BYTES * rowCount;
        int pageCount = Math.ceilDiv(rowCount, PageCodec.PAGE_ROW_COUNT);
        if (isText() && dictionary.length <= SMALL_DICTIONARY_SIZE && rowCount >= PageCodec.PAGE_ROW_COUNT) {
            for (String text : dictionary) {
                byteCount += text == null ? 0 : pageCount * estimateValueBytes(text);
            }
        } else if (isText()) {
            for (int row = 0; row < rowCount; row++) {
                byteCount += row > 0 && longs[row] == longs[row - 1]
                        ? getText(row).length()
                        : estimateValueBytes(getText(row));
            }
        }
        return byteCount;
    }

    /** Returns the heap of a row that holds {@code text}, or a fixed-width value if that is null. */
    public static long estimateValueBytes(@Nullable String text) {
        return Long.BYTES + (text == null ? 0 : STRING_OVERHEAD_BYTES + 2L * text.length());
    }
}
