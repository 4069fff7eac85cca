package io.arimadb.sql.command;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/** The expected state of a transaction on a table that maps keys to values. No two writes store the same value. */
final class ModelTransaction {
    private final Map<Integer, Long> committedRows;
    /** The same map as {@link #committedRows} in READ COMMITTED, and a copy in REPEATABLE READ. */
    private final Map<Integer, Long> snapshotRows;

    private final Map<Integer, Optional<Long>> writesByKey = new HashMap<>();
    /** By key, the committed value that the transaction saw when it first wrote that key. */
    private final Map<Integer, Optional<Long>> originalsByKey = new HashMap<>();

    /** Shared with the savepoints, since a key stays upserted after a rollback to one. */
    private final Set<Integer> upsertedKeys;

    private final Set<Integer> insertedKeys = new HashSet<>();
    /** The keys whose change may cause a conflict, each with the committed value that a statement saw. */
    private final Set<Map.Entry<Integer, Optional<Long>>> coveredRows = new HashSet<>();

    ModelTransaction(Map<Integer, Long> committedRows, boolean isRepeatableRead) {
        this.committedRows = committedRows;
        upsertedKeys = new HashSet<>();
        snapshotRows = isRepeatableRead ? Map.copyOf(committedRows) : committedRows;
    }

    /** Copies {@code source}, as a savepoint does. */
    ModelTransaction(ModelTransaction source) {
        committedRows = source.committedRows;
        snapshotRows = source.snapshotRows;
        upsertedKeys = source.upsertedKeys;
        writesByKey.putAll(source.writesByKey);
        originalsByKey.putAll(source.originalsByKey);
        insertedKeys.addAll(source.insertedKeys);
        coveredRows.addAll(source.coveredRows);
    }

    SortedMap<Integer, Long> readRows() {
        SortedMap<Integer, Long> rows = new TreeMap<>(snapshotRows);
        applyWrites(rows);
        return rows;
    }

    void insertRow(int key, long value) {
        insertedKeys.add(key);
        writeRow(key, Optional.of(value));
    }

    void upsertRow(int key, long value) {
        upsertedKeys.add(key);
        coverKeys(Set.of(key));
        insertRow(key, value);
    }

    /** An empty {@code value} deletes the row. */
    void writeRow(int key, Optional<Long> value) {
        var _ = originalsByKey.computeIfAbsent(key, _ -> findValue(snapshotRows, key));
        writesByKey.put(key, value);
    }

    /** Records that another transaction's change to one of {@code keys} may fail this one with {@code 40001}. */
    void coverKeys(Collection<Integer> keys) {
        keys.forEach(key -> coveredRows.add(Map.entry(key, findValue(snapshotRows, key))));
    }

    /** Returns the SQLSTATEs that other transactions' commits justify. */
    Set<String> listConflictStates() {
        Set<String> sqlStates = new HashSet<>();
        if (coveredRows.stream()
                .anyMatch(row -> !findValue(committedRows, row.getKey()).equals(row.getValue()))) {
            sqlStates.add("40001");
        }
        for (int key : insertedKeys) {
            if (isChanged(key) && committedRows.containsKey(key)) {
                sqlStates.addAll(upsertedKeys.contains(key) ? Set.of("23505", "40001") : Set.of("23505"));
            }
        }
        return sqlStates;
    }

    /** Returns whether the commit would overwrite a change that the transaction has not seen. */
    boolean hasLostUpdate() {
        return writesByKey.keySet().stream().anyMatch(this::isChanged);
    }

    void applyWrites(Map<Integer, Long> rows) {
        writesByKey.forEach((key, value) -> rows.compute(key, (_, _) -> value.orElse(null)));
    }

    private static Optional<Long> findValue(Map<Integer, Long> rows, int key) {
        return Optional.ofNullable(rows.get(key));
    }

    private boolean isChanged(int key) {
        return !findValue(committedRows, key).equals(originalsByKey.get(key));
    }
}
