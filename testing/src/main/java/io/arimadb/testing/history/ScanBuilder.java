package io.arimadb.testing.history;

import com.google.common.collect.ImmutableSet;

/** Summarizes the rows that a client reads from one table. */
final class ScanBuilder {
    private final String table;
    private final ImmutableSet.Builder<Integer> changeIds = ImmutableSet.builder();
    private long rowCount;
    private long checksum;

    ScanBuilder(String table) {
        this.table = table;
    }

    /** {@code value} is NaN for NULL. */
    void addRow(int key, double value) {
        checksum += Rows.hashRow(key, value);
        rowCount++;
        if (key < 0) {
            changeIds.add(-key);
        }
    }

    Event.Scan buildScan(Interval interval) {
        return new Event.Scan(table, interval, changeIds.build(), rowCount, checksum);
    }
}
