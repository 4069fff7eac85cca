package io.arimadb.coordinator.table;

import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.KeyRange;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the tables of one catalog state. */
final class SnapshotView implements ReadView {
    private static final Logger LOGGER = LoggerFactory.getLogger(SnapshotView.class);
    /** A shorter read is covered by garbage collection's grace period, and costs no log record. */
    private static final int PIN_DELAY_SECONDS = 2;

    private final Catalog catalog;
    private final CatalogState state;
    private final BlockClient client;
    private final Set<Long> readTableIds = ConcurrentHashMap.newKeySet();
    private final CountDownLatch closed = new CountDownLatch(1);

    SnapshotView(Catalog catalog, CatalogState state, BlockClient client) {
        this.catalog = catalog;
        this.state = state;
        this.client = client;
    }

    @Override
    public List<TableDescription> listTables() {
        return state.getTables().stream().map(SnapshotView::describeTable).toList();
    }

    @Override
    public Optional<TableDescription> findTable(String tableName) {
        return state.findTable(tableName).map(SnapshotView::describeTable);
    }

    @Override
    public TableDescription getTable(String tableName) {
        return describeTable(state.getTable(tableName));
    }

    @Override
    public RowCursor scanRows(ScanRequest request) {
        TableReader reader = openReader(request.tableName(), request.range());
        return request.order() == ScanRequest.RowOrder.UNORDERED
                ? new UnorderedScan(reader, request)
                : new OrderedScan(reader, request);
    }

    @Override
    public Aggregates aggregateRows(String tableName, KeyRange range, List<Integer> columnIndexes) {
        return TableAggregator.aggregateRows(openReader(tableName, range), columnIndexes);
    }

    @Override
    public void close() {
        closed.countDown();
    }

    private TableReader openReader(String tableName, KeyRange range) {
        TableSnapshot table = state.getTable(tableName);
        if (readTableIds.add(table.id())) {
            Thread.startVirtualThread(() -> pinUntilClosed(table.id()));
        }
        return new TableReader(
                table,
                range,
                client,
                blockId -> catalog.getLocalState().getAllReplicas().getOrDefault(blockId, state.getReplicas(blockId)));
    }

    private void pinUntilClosed(long tableId) {
        try {
            if (!closed.await(PIN_DELAY_SECONDS, TimeUnit.SECONDS)) {
                long transactionId = LoggedTransactions.begin(catalog, CatalogCommands.pinTable(state, tableId));
                closed.await();
                LoggedTransactions.abortInBackground(catalog, transactionId);
            }
        } catch (InterruptedException | ArimadbException e) {
            LOGGER.warn("Cannot pin table {}, so a long scan of it may fail: {}", tableId, e.getMessage());
        }
    }

    private static TableDescription describeTable(TableSnapshot table) {
        return new TableDescription(
                table.id(),
                table.name(),
                table.owner(),
                table.schema(),
                table.version(),
                table.blocksById().size(),
                table.getBlocks().stream().mapToLong(BlockEntry::rowCount).sum(),
                table.getBlocks().stream().mapToLong(BlockEntry::byteCount).sum());
    }
}
