package io.arimadb.model.series;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The codes of a validity mask, which has one byte for each row. The value of a row without a reading is only an estimate. */
public final class RowMask {
    public static final byte READING = 0;

    /** A missing reading. Its gap has one such row for each time without a reading. */
    public static final byte MISSING = 1;

    /** A row of a {@linkplain GapRule#isLong long gap}. It stands for no particular time, and the next reading begins a segment. */
    public static final byte LONG_GAP = 2;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private RowMask() {}

    /** Returns the first row from {@code firstRow} on that is not a reading, or {@code mask.length}. */
    public static int findFilledRow(byte[] mask, int firstRow) {
        int row = firstRow;
        for (; row <= mask.length - Long.BYTES; row += Long.BYTES) {
            long codes = (long) WORDS.get(mask, row);
            if (codes != 0) {
                return row + Long.numberOfTrailingZeros(codes) / Byte.SIZE;
            }
        }
        while (row < mask.length && mask[row] == READING) {
            row++;
        }
        return row;
    }
}
