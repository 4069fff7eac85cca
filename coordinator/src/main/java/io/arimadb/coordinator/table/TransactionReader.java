package io.arimadb.coordinator.table;

import io.arimadb.common.Blocking;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.storage.KeyRangeSet;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Chooses the committed state that a transaction reads, and opens views of its tables. Not thread-safe. */
final class TransactionReader implements AutoCloseable {
    private final Catalog catalog;
    private final BlockClient client;
    private final ReplicatedTables tables;
    private final UserIdentity user;
    private @Nullable HeldSnapshot snapshot;

    private record HeldSnapshot(CatalogState state, SnapshotPins.Reader pins) {}

    TransactionReader(Catalog catalog, BlockClient client, ReplicatedTables tables, UserIdentity user) {
        this.catalog = catalog;
        this.client = client;
        this.tables = tables;
        this.user = user;
    }

    /** Returns the held snapshot, or else the latest state, in which the part that {@code selector} returns is confirmed. */
    CatalogState readState(Function<CatalogState, ?> selector) {
        Blocking.checkInterrupted();
        CatalogState state = catalog.read(selector);
        state.checkUserExists(user);
        return snapshot != null ? snapshot.state() : state;
    }

    /** As {@link #readState}. A held snapshot first receives the later grants on {@code tableName}, and keeps them for the replay of its statements. */
    CatalogState readStateWithGrants(String tableName) {
        CatalogState state = readState(Function.identity());
        if (snapshot == null) {
            return state;
        }
        // The read has brought the local state up to date.
        snapshot = new HeldSnapshot(state.withLaterGrants(tableName, catalog.getLocalState()), snapshot.pins());
        return snapshot.state();
    }

    boolean isSnapshotHeld() {
        return snapshot != null;
    }

    /** Pins all tables of the latest state, unless a snapshot is held already. */
    void holdSnapshot() {
        if (snapshot == null) {
            CatalogState state = catalog.read();
            snapshot = new HeldSnapshot(state, tables.getPins().openReader(state));
            for (TableSnapshot table : state.getTables()) {
                snapshot.pins().addTable(table.id());
            }
        }
    }

    SnapshotView createView(CatalogState state) {
        return new SnapshotView(
                catalog,
                state,
                client,
                tables.getPins().openReader(state),
                (reader, request) -> tables.openScan(user, reader, request));
    }

    /** Releases the held snapshot. A later {@link #holdSnapshot} holds a new one. */
    @Override
    public void close() {
        if (snapshot != null) {
            snapshot.pins().close();
            snapshot = null;
        }
    }

    /** Returns whether two versions of a table have the same rows with {@code keys}. */
    boolean hasSameRows(TableSnapshot first, TableSnapshot second, KeyRangeSet keys) {
        try (SnapshotView view = createView(catalog.getLocalState())) {
            TableReader firstReader = view.openReader(first, keys);
            TableReader secondReader = view.openReader(second, keys);
            return DeletionCounter.countRows(firstReader) == DeletionCounter.countRows(secondReader)
                    && computeDigest(firstReader).equals(computeDigest(secondReader));
        }
    }

    private RowDigest computeDigest(TableReader reader) {
        TableSnapshot table = reader.getTable();
        ScanRequest request = new ScanRequest(
                table.name(),
                table.schema().listColumnIndexes(),
                reader.getRange(),
                ScanRequest.RowOrder.UNORDERED,
                ScanRequest.NO_LIMIT);
        try (RowCursor cursor = tables.openScan(user, reader, request)) {
            return RowDigest.computeDigest(cursor);
        }
    }
}
