package io.arimadb.storage;

import java.util.Locale;

/**
 * The unit in which the key of a table with many series counts time. Of a key's 64 bits, a finer unit leaves fewer for the
 * series. An integer time column is taken to count in this unit.
 */
public enum TimeResolution {
    SECOND(1_000_000, 21, 24),
    MILLISECOND(1_000, 31, 21),
    MICROSECOND(1, 41, 11);

    final long microsPerUnit;
    /** The low bits of a time, which follow the series' ordinal. They make partitions of 24 to 26 days. */
    final int offsetBitCount;

    final int ordinalBitCount;

    TimeResolution(long microsPerUnit, int offsetBitCount, int ordinalBitCount) {
        this.microsPerUnit = microsPerUnit;
        this.offsetBitCount = offsetBitCount;
        this.ordinalBitCount = ordinalBitCount;
    }

    /** Returns the value of the table parameter {@code time_resolution}. */
    public String getSqlName() {
        return name().toLowerCase(Locale.ROOT);
    }
}
