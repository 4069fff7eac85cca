package io.arimadb.coordinator.catalog;

/**
 * A table as it was just before a transaction removed rows from it.
 *
 * @param table has no change log and no grants
 * @param sinceMicros the time of the table's previous removal, or of its creation. From then on {@code table} only gained rows,
 *     so it has every row that the table had at any time after {@code sinceMicros} and up to {@code removedMicros}.
 * @param removedRowCount an estimate that assumes evenly spaced keys, and at least 1
 */
public record RestorePoint(
        TableSnapshot table,
        UserIdentity owner,
        Operation operation,
        long sinceMicros,
        long removedMicros,
        long removedRowCount) {

    /** In ascending order of effect. The names are stored. */
    public enum Operation {
        DELETE,
        TRUNCATE,
        DROP
    }

    boolean coversTime(long timeMicros) {
        return sinceMicros < timeMicros && timeMicros <= removedMicros;
    }
}
