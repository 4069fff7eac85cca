package io.arimadb.coordinator.catalog;

/**
 * A table as it was just before a transaction removed rows from it.
 *
 * @param table has no change log and no grants
 * @param sinceMicros the time of the table's previous removal, or of its creation. From then on {@code table} only gained rows,
 *     so it has every row that the table had at any time after {@code sinceMicros} and up to {@code removedMicros}.
 * @param renamedMicros when the table got its name, if that was after {@code sinceMicros}; otherwise 0
 * @param removedRowCount at least 1; see {@link RemovalRecorder}
 */
public record RestorePoint(
        TableSnapshot table,
        UserIdentity owner,
        Operation operation,
        long sinceMicros,
        long renamedMicros,
        long removedMicros,
        long removedRowCount) {

    /** In ascending order of effect. The names are stored. */
    public enum Operation {
        DELETE,
        TRUNCATE,
        DROP
    }

    /** Returns the time after which the point covers the table under the name that it has in {@link #table}. */
    public long getNamedSinceMicros() {
        return Math.max(sinceMicros, renamedMicros);
    }

    RestorePoint withTable(TableSnapshot newTable) {
        return new RestorePoint(newTable, owner, operation, sinceMicros, renamedMicros, removedMicros, removedRowCount);
    }

    boolean coversTime(long timeMicros) {
        return sinceMicros < timeMicros && timeMicros <= removedMicros;
    }
}
