package io.arimadb.coordinator.table;

import io.arimadb.storage.RowBatch;

/** One UPDATE, DELETE or upsert. It changes nothing until all its rows are known. Not thread-safe. */
public interface RowEditor extends AutoCloseable {
    /** Adds rows with the columns that the method of {@link Transaction} that returned this editor describes. */
    void addRows(RowBatch rows);

    /** Applies the statement to the transaction, and returns the number of rows that it has changed. */
    long applyChanges();

    @Override
    void close();
}
