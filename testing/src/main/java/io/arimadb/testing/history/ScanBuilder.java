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

    void addRow(StoredRow row) {
        checksum += row.computeHash();
        rowCount++;
        if (row.key() < 0) {
            changeIds.add(Math.toIntExact(-row.key()));
        }
    }

    Event.Scan buildScan(Interval interval) {
        return new Event.Scan(table, interval, changeIds.build(), rowCount, checksum);
    }
}
