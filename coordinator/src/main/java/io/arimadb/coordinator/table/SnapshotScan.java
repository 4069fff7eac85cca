package io.arimadb.coordinator.table;

import com.google.common.collect.ImmutableList;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.RowBatch;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** An unordered scan of any version of a table, outside a transaction. The caller pins the blocks, and reserves the memory. */
public final class SnapshotScan implements RowCursor {
    /** The pages are this much smaller than those of a query. */
    private static final int PAGE_DIVISOR = 4;

    private static final int MAX_FETCH_COUNT = 4;

    private final UnorderedScan scan;

    public SnapshotScan(Catalog catalog, BlockClient client, TableSnapshot table, ScanRequest request) {
        TableReader reader = new TableReader(
                table,
                request.keys(),
                client,
                blockId -> catalog.getLocalState().getAllReplicas().getOrDefault(blockId, ImmutableList.of()),
                catalog::readUnconfirmed);
        scan = new UnorderedScan(
                reader, request, new BlockScan.Permits(new Semaphore(MAX_FETCH_COUNT), new Semaphore(1)));
        scan.resume(PAGE_DIVISOR);
    }

    @Override
    public @Nullable RowBatch readBatch() {
        return scan.readBatch();
    }

    @Override
    public void close() {
        scan.suspend();
    }
}
