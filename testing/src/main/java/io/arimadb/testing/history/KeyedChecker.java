package io.arimadb.testing.history;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.arimadb.testing.history.Event.KeyedScan;
import io.arimadb.testing.history.Event.KeyedWrite;
import io.arimadb.testing.history.Event.RowKey;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Checks the history of the table of a {@link KeyedWorkload}. */
final class KeyedChecker {
    private final Map<Integer, KeyedWrite> writesById;
    private final List<KeyedScan> scans;
    private final Consumer<Violation> reporter;

    KeyedChecker(History table, Consumer<Violation> reporter) {
        writesById = Maps.uniqueIndex(table.getEvents(KeyedWrite.class), KeyedWrite::id);
        scans = ImmutableList.sortedCopyOf(
                Comparator.comparingLong(scan -> scan.interval().start()), table.getEvents(KeyedScan.class));
        this.reporter = reporter;
    }

    void checkHistory() {
        writesById.values().stream()
                .filter(write -> write.rowCount() == KeyedWrite.DUPLICATE_KEY)
                .forEach(this::checkRefusal);
        for (int index = 0; index < scans.size(); index++) {
            KeyedScan scan = scans.get(index);
            Map<RowKey, List<Integer>> rows = indexRows(scan);
            rows.forEach((key, ids) -> checkRow(scan, key, ids));
            checkWrites(scan, rows);
            scans.subList(0, index).reversed().stream()
                    .filter(earlier ->
                            earlier.interval().end() < scan.interval().start())
                    .findFirst()
                    .ifPresent(earlier -> checkPrefixes(earlier, scan, rows));
        }
    }

    private void checkRefusal(KeyedWrite refused) {
        if (writesById.values().stream()
                .noneMatch(write -> mayPrecede(write, refused.interval())
                        && write.kind() != KeyedWrite.Kind.UPDATE
                        && !Collections.disjoint(write.keys(), refused.keys()))) {
            reporter.accept(Violation.Kind.UNEXPECTED_ERROR.createViolation("no key of %s can have existed", refused));
        }
    }

    private Map<RowKey, List<Integer>> indexRows(KeyedScan scan) {
        Map<RowKey, List<Integer>> rows = new HashMap<>();
        for (var row : scan.rows()) {
            if (rows.put(row.getKey(), row.getValue()) != null) {
                reporter.accept(Violation.Kind.DUPLICATE_KEY.createViolation(
                        "%s has %s twice during %s", scan.table(), row.getKey(), scan.interval()));
            }
        }
        return rows;
    }

    /** Only an upsert can both create and change a row. */
    private void checkRow(KeyedScan scan, RowKey key, List<Integer> ids) {
        for (int index = 0; index < ids.size(); index++) {
            KeyedWrite write = writesById.get(ids.get(index));
            if (write == null || !mayPrecede(write, scan.interval())) {
                reporter.accept(Violation.Kind.UNCOMMITTED_READ.createViolation(
                        "%s has the writes %s during %s, including %s", key, ids, scan.interval(), write));
            } else if (!write.keys().contains(key)
                    || ids.indexOf(write.id()) < index
                    || (write.kind() != KeyedWrite.Kind.UPSERT
                            && (index > 0) != (write.kind() == KeyedWrite.Kind.UPDATE))) {
                reporter.accept(Violation.Kind.WRONG_ROWS.createViolation(
                        "%s has the writes %s, which %s cannot explain", key, ids, write));
            }
        }
    }

    /** A write is in none of the rows, or in as many as it has reported. An insertion then leaves a row for each of its keys. */
    private void checkWrites(KeyedScan scan, Map<RowKey, List<Integer>> rows) {
        Multiset<Integer> rowCounts = HashMultiset.create(Iterables.concat(rows.values()));
        for (KeyedWrite write : writesById.values()) {
            boolean isAcknowledged = write.outcome() == Outcome.ACKNOWLEDGED;
            int rowCount = rowCounts.count(write.id());
            if (rowCount == 0
                    && !(isAcknowledged
                            && write.interval().end() < scan.interval().start())) {
                continue;
            }
            boolean writesAllKeys = write.kind() == KeyedWrite.Kind.INSERT || write.kind() == KeyedWrite.Kind.UPSERT;
            if ((isAcknowledged && rowCount != write.rowCount())
                    || (writesAllKeys && rowCount != write.keys().size())
                    || (write.kind() == KeyedWrite.Kind.DO_NOTHING
                            && !rows.keySet().containsAll(write.keys()))) {
                reporter.accept(Violation.Kind.LOST_WRITE.createViolation(
                        "%s has reported %d rows, and is in %d during %s",
                        write, write.rowCount(), rowCount, scan.interval()));
            }
        }
    }

    private void checkPrefixes(KeyedScan earlier, KeyedScan scan, Map<RowKey, List<Integer>> rows) {
        for (var row : earlier.rows()) {
            List<Integer> ids = rows.getOrDefault(row.getKey(), List.of());
            if (Collections.indexOfSubList(ids, row.getValue()) != 0) {
                reporter.accept(Violation.Kind.LOST_WRITE.createViolation(
                        "%s had the writes %s during %s, and %s during %s",
                        row.getKey(), row.getValue(), earlier.interval(), ids, scan.interval()));
            }
        }
    }

    private static boolean mayPrecede(KeyedWrite write, Interval interval) {
        return write.outcome() != Outcome.ABORTED && write.interval().start() <= interval.end();
    }
}
