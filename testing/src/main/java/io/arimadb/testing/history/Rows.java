package io.arimadb.testing.history;

import com.google.common.hash.Hashing;
import io.arimadb.model.readings.Readings;
import io.arimadb.model.series.ChunkBoundaries;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Rows of a table {@code (ts, value)}, sorted by key. NaN stands for NULL. */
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

    /** The sum of these hashes is a checksum that does not depend on the order of the rows. */
    static long hashRow(long key, double value) {
        return Hashing.murmur3_128()
                .newHasher()
                .putLong(key)
                .putDouble(value)
                .hash()
                .asLong();
    }

    int getCount() {
        return count;
    }

    long computeChecksum() {
        return IntStream.range(0, count)
                .mapToLong(index -> hashRow(keys[index], values[index]))
                .sum();
    }

    /** Returns the key and value, separated by a comma. */
    String formatRow(int index) {
        return keys[index] + "," + (Double.isNaN(values[index]) ? "NULL" : Double.toString(values[index]));
    }

    /** Returns the row counts of the chunks of {@code series}, which was selected from these rows. */
    int[] countChunkRows(Readings.Series series, int chunkRows) {
        return ChunkBoundaries.of(row -> keys[(int) row], count, chunkRows)
                .countRows(row -> series.keys()[(int) row], series.keys().length);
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
