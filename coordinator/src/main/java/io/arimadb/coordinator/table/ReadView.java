package io.arimadb.coordinator.table;

import io.arimadb.storage.KeyRange;
import java.util.List;
import java.util.Optional;

/** A consistent snapshot of all tables. Its blocks are not garbage-collected until it is closed. Thread-safe. */
public interface ReadView extends AutoCloseable {
    /** Returns the tables in order of name. */
    List<TableDescription> listTables();

    Optional<TableDescription> findTable(String tableName);

    /** Like {@link #findTable}, but throws {@code UNDEFINED_TABLE}. */
    TableDescription getTable(String tableName);

    /** Starts a scan, which must be closed before this view. */
    RowCursor scanRows(ScanRequest request);

    /** Aggregates the rows in {@code range} on the workers. With no {@code columnIndexes}, it only counts them. */
    Aggregates aggregateRows(String tableName, KeyRange range, List<Integer> columnIndexes);

    @Override
    void close();
}
