package io.arimadb.expression.vector;

import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.ColumnVector;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * An immutable column of a {@link VectorBatch}, in the representation of {@link ColumnVector}. Its arrays may be longer than
 * the batch, and the long of a NULL row is arbitrary.
 *
 * @param longs empty for a type that is stored as text
 * @param texts empty for any other type; no element is null
 * @param nulls may be empty if no row is NULL
 */
public record ValueVector(ColumnType type, long[] longs, String[] texts, boolean[] nulls) {
    public static final boolean[] NO_NULLS = {};
    static final long[] NO_LONGS = {};
    static final String[] NO_TEXTS = {};

    /** Stands for a column that no later operator reads. */
    public static final ValueVector ABSENT = ofLongs(ColumnType.BOOLEAN, NO_LONGS, NO_NULLS);

    /** The headers of a string and of its array. */
    private static final int STRING_OVERHEAD_BYTES = 48;

    public static ValueVector ofLongs(ColumnType type, long[] longs, boolean[] nulls) {
        return new ValueVector(type, longs, NO_TEXTS, nulls);
    }

    public static ValueVector ofTexts(ColumnType type, String[] texts, boolean[] nulls) {
        return new ValueVector(type, NO_LONGS, texts, nulls);
    }

    /** Shares the longs of {@code column}, which must not change afterwards. */
    public static ValueVector fromColumn(ColumnVector column) {
        BitSet nullBits = column.getNulls(0, column.size());
        boolean[] nulls = nullBits.isEmpty() ? NO_NULLS : new boolean[column.size()];
        for (int row = nullBits.nextSetBit(0); row >= 0; row = nullBits.nextSetBit(row + 1)) {
            nulls[row] = true;
        }
        if (!column.getType().isStoredAsText()) {
            return ofLongs(column.getType(), column.getLongs(), nulls);
        }
        String[] texts = new String[column.size()];
        for (int row = 0; row < texts.length; row++) {
            texts[row] = column.getText(row);
        }
        return ofTexts(column.getType(), texts, nulls);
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
                ? compareTexts(texts[row], other.texts[otherRow])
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
        if (isAbsent()) {
            return this;
        }
        boolean[] selectedNulls = hasNulls() ? new boolean[count] : NO_NULLS;
        for (int index = 0; index < selectedNulls.length; index++) {
            selectedNulls[index] = nulls[rows[index]];
        }
        if (isText()) {
            String[] selected = new String[count];
            for (int index = 0; index < count; index++) {
                selected[index] = texts[rows[index]];
            }
            return ofTexts(type, selected, selectedNulls);
        }
        long[] selected = new long[count];
        for (int index = 0; index < count; index++) {
            selected[index] = longs[rows[index]];
        }
        return ofLongs(type, selected, selectedNulls);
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
        if (!hasNulls()) {
            if (isText()) {
                column.appendTexts(texts, startRow, endRow - startRow);
            } else {
                column.appendLongs(longs, startRow, endRow - startRow);
            }
            return;
        }
        for (int row = startRow; row < endRow; row++) {
            if (isNull(row)) {
                column.appendNull();
            } else if (isText()) {
                column.appendText(texts[row]);
            } else {
                column.appendLong(longs[row]);
            }
        }
    }

    /** Returns the heap of the first {@code rowCount} rows. A text that equals its predecessor is assumed to share its string. */
    public long estimateBytes(int rowCount) {
        if (!isText()) {
            return isAbsent() ? 0 : (long) Long.BYTES * rowCount;
        }
        long byteCount = 0;
        for (int row = 0; row < rowCount; row++) {
            byteCount += row > 0 && texts[row].equals(texts[row - 1])
                    ? Integer.BYTES + texts[row].length()
                    : estimateValueBytes(texts[row]);
        }
        return byteCount;
    }

    /** Returns the heap of a row that holds {@code text}, or a fixed-width value if that is null. */
    public static long estimateValueBytes(@Nullable String text) {
        return Long.BYTES + (text == null ? 0 : STRING_OVERHEAD_BYTES + 2L * text.length());
    }
}
