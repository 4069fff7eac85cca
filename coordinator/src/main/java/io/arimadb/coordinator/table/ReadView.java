package io.arimadb.coordinator.table;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.SeriesDictionary;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** A consistent snapshot of all tables. Thread-safe. */
public interface ReadView extends AutoCloseable {
    /** Returns the state that this view reads. */
    CatalogState getCatalogState();

    /** Does not wait for the confirmation of the table's last commit, so the result may decide only a warning. */
    default Optional<TableSnapshot> findUnconfirmedTable(String tableName) {
        return getCatalogState().findTable(tableName);
    }

    /** As {@link #findUnconfirmedTable}, for all tables. */
    default Collection<TableSnapshot> listUnconfirmedTables() {
        return getCatalogState().getTables();
    }

    /** Returns the id that exactly the tables committed after this snapshot exceed. Does not wait for a confirmation. */
    long getLastTableId();

    /** Returns the tables in order of name. */
    List<TableDescription> listTables();

    Optional<TableDescription> findTable(String tableName);

    /**
     * Like {@link #findTable}, but throws {@code UNDEFINED_TABLE}, and keeps the table's blocks from garbage collection
     * until this view is closed. A statement must call it for all its tables when it starts: a scan that opens later
     * would pin too late.
     */
    TableDescription getTable(String tableName);

    /** Returns the view that a user has created under {@code name}. */
    default Optional<StoredView> findView(String name) {
        return getCatalogState().findView(name);
    }

    /** Returns a dictionary with the series of all rows of the table, including those that the view's transaction has added. */
    default SeriesDictionary getSeries(String tableName) {
        return getCatalogState().getTable(tableName).series();
    }

    /** Keeps the blocks of all tables until this view is closed, for a statement that learns their names later. */
    void pinAllTables();

    /** Starts a scan, which must be closed before this view. */
    RowCursor scanRows(ScanRequest request);

    /** Divides an unordered scan without a limit into at most {@code maxPartCount} scans of different blocks. Each supplier opens one. */
    default List<Supplier<RowCursor>> splitScan(ScanRequest request, int maxPartCount) {
        return List.of(() -> scanRows(request));
    }

    /**
     * Aggregates, on the workers, the rows with {@code keys}, which is not empty, that pass all {@code filters}. With no
     * {@code columnIndexes}, it only counts them.
     */
    Aggregates aggregateRows(
            String tableName, KeyRangeSet keys, List<ColumnFilter> filters, List<Integer> columnIndexes);

    default Aggregates aggregateRows(
            String tableName, KeyRange range, List<ColumnFilter> filters, List<Integer> columnIndexes) {
        return aggregateRows(tableName, KeyRangeSet.of(range), filters, columnIndexes);
    }

    default Aggregates aggregateRows(String tableName, KeyRange range, List<Integer> columnIndexes) {
        return aggregateRows(tableName, range, List.of(), columnIndexes);
    }

    /** Returns the blocks that can hold a row with {@code keys} that passes {@code filters}. They stay readable until this view is closed. */
    TableBlocks listBlocks(String tableName, KeyRangeSet keys, List<ColumnFilter> filters);

    default TableBlocks listBlocks(String tableName, KeyRangeSet keys) {
        return listBlocks(tableName, keys, List.of());
    }

    @Override
    void close();
}
