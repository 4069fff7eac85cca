package io.arimadb.testing.history;

import io.arimadb.model.readings.Readings;
import io.arimadb.model.series.ChunkBoundaries;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The times and values of a table, sorted by key. NaN stands for NULL. */
final class Rows {
    private final long[] keys;
    private final double[] values;
    private int count;

    private Rows(int capacity) {
        keys = new long[capacity];
        values = new double[capacity];
    }

    /** Returns the rows, markers included, that {@code changes} leave in an empty table. */
    static Rows applyChanges(Collection<Change> changes) {
        List<Change> ordered =
                changes.stream().sorted(Comparator.comparingInt(Change::id)).toList();
        List<Change.Run> runs =
                ordered.stream().flatMap(change -> change.runs().stream()).toList();
        int firstKey = runs.stream().mapToInt(Change.Run::firstKey).min().orElse(0);
        double[] valuesByKey =
                new double[runs.stream().mapToInt(Change.Run::getEndKey).max().orElse(0) - firstKey];
        Arrays.fill(valuesByKey, Double.NaN);
        for (Change.Run run : runs) {
            for (int index = 0; index < run.values().length(); index++) {
                valuesByKey[run.firstKey() - firstKey + index] = run.values().get(index);
            }
        }
        Rows rows = new Rows(ordered.size() + valuesByKey.length);
        ordered.reversed().forEach(change -> rows.addRow(-change.id(), Double.NaN));
        for (int index = 0; index < valuesByKey.length; index++) {
            if (!Double.isNaN(valuesByKey[index])) {
                rows.addRow((long) firstKey + index, valuesByKey[index]);
            }
        }
        return rows;
    }

    int getCount() {
        return count;
    }

    long computeChecksum() {
        return IntStream.range(0, count)
                .mapToLong(index -> getRow(index).computeHash())
                .sum();
    }

    StoredRow getRow(int index) {
        return StoredRow.create(keys[index], values[index]);
    }

    ChunkBoundaries findChunks() {
        return ChunkBoundaries.ofDefaultSize(keys, count);
    }

    /** Returns the rows from {@code firstKey} on, which must not be negative. */
    Readings toReadings(long firstKey) {
        int position = Arrays.binarySearch(keys, 0, count, firstKey);
        int start = position < 0 ? -position - 1 : position;
        return new Readings(
                Arrays.copyOfRange(keys, start, count), Arrays.copyOfRange(values, start, count), count - start);
    }

    private void addRow(long key, double value) {
        keys[count] = key;
        values[count++] = value;
    }
}
