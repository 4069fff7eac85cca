package io.arimadb.cli.load;

import io.arimadb.cli.load.file.Row;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * The rows of a few keys: those with the lowest hashes. Every part of a file chooses the same keys, so the merged
 * samples show repeated times wherever they are in the file, for one multiplication and comparison per row.
 */
final class KeySample {
    private static final int KEY_COUNT = 32;
    private static final int MAX_ROWS_PER_KEY = 2000;

    private final TreeMap<Long, List<Row>> rowsByHash = new TreeMap<>();
    private long maxHash = Long.MAX_VALUE;

    /** The last key that was found to have all its rows. In a file that is sorted by time, many more follow. */
    private OptionalLong fullHash = OptionalLong.empty();

    /** An odd factor makes this a bijection, so the hash identifies the key. */
    static long hashKey(long key) {
        return (key ^ (key >>> 29)) * 0x9E3779B97F4A7C15L;
    }

    void addRow(long key, Row row) {
        long hash = hashKey(key);
        if (hash <= maxHash && (fullHash.isEmpty() || fullHash.getAsLong() != hash)) {
            addRowByHash(hash, row);
        }
    }

    void addAll(KeySample other) {
        other.rowsByHash
                .headMap(maxHash, true)
                .forEach((hash, rows) -> rows.stream()
                        .limit(MAX_ROWS_PER_KEY
                                - rowsByHash.getOrDefault(hash, List.of()).size())
                        .forEach(row -> addRowByHash(hash, row.copyCells())));
    }

    /** Returns the rows of each sampled key. */
    Collection<List<Row>> getGroups() {
        return rowsByHash.values();
    }

    /** Returns whether {@code column} has about the same values at each key of {@code groups}, as a label has and a reading has not. */
    static boolean hasRecurringValues(Collection<List<Row>> groups, int column) {
        long valueCount = groups.stream()
                .flatMap(List::stream)
                .map(row -> row.getCell(column))
                .distinct()
                .count();
        return 2 * valueCount <= 3L * groups.stream().mapToInt(List::size).max().orElse(0);
    }

    private void addRowByHash(long hash, Row row) {
        List<Row> rows = rowsByHash.computeIfAbsent(hash, _ -> new ArrayList<>());
        if (rows.size() < MAX_ROWS_PER_KEY) {
            rows.add(row);
        } else {
            fullHash = OptionalLong.of(hash);
        }
        if (rowsByHash.size() > KEY_COUNT) {
            rowsByHash.pollLastEntry();
            maxHash = rowsByHash.lastKey();
        }
    }
}
