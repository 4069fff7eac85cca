package io.arimadb.coordinator.table;

import io.arimadb.storage.RowBatch;
import java.util.List;
import java.util.function.Consumer;

/** What an upsert does with the proposed rows whose keys exist. */
public interface ConflictAction {
    /** Returns the columns of the existing rows that {@link #updateRows} needs. */
    List<Integer> getExistingColumnIndexes();

    /** Returns whether {@link #updateRows} always returns all proposed rows as they are. */
    default boolean replacesWholeRows() {
        return false;
    }

    /** {@code existing} and {@code proposed} have a row for each key. {@code proposed} has all columns of the table. */
    void updateRows(RowBatch existing, RowBatch proposed, Consumer<Updates> consumer);

    /** The new {@code rows}, each with the index of the row that it replaces. The other rows stay as they are. */
    record Updates(List<Integer> rowIndexes, RowBatch rows) {}
}
