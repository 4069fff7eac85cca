package io.arimadb.model.series;

/** The codes of a validity mask, which has one byte for each row. The value of a row without a reading is only an estimate. */
public final class RowMask {
    public static final byte READING = 0;

    /** A missing reading. Its gap has one such row for each time without a reading. */
    public static final byte MISSING = 1;

    /** A row of a {@linkplain GapRule#isLong long gap}. It stands for no particular time, and the next reading begins a segment. */
    public static final byte LONG_GAP = 2;

    private RowMask() {}
}
