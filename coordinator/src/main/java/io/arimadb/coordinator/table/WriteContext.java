package io.arimadb.coordinator.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.arimadb.common.Blocking;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogMessages;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.placement.ReplicaPolicy;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.Tombstones;
import io.arimadb.storage.block.BlockCursor;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.pcollections.TreePMap;

/** What the parts of one transaction need in order to write blocks and to read them back before the commit. */
record WriteContext(
        Catalog catalog,
        BlockClient client,
        ReplicaPolicy policy,
        ReplicatedTables tables,
        UserIdentity user,
        CatalogTransaction transaction) {
    static final int BATCH_BYTES = 4 << 20;
    /** A batch in a growing buffer, its copies in other orders, and the counts of its keys. */
    private static final int HEAP_BYTES_PER_BATCH_BYTE = 6;

    /** The rows of one key extend a batch up to this size. */
    private static final int MAX_BATCH_BYTES = BATCH_BYTES / 4 * 5;

    /** A batch of mere keys grows to this size while memory is spare, since each batch may probe every block of the table. */
    private static final int MAX_BATCH_KEY_COUNT = 1 << 23;

    /** What a key of such a batch may add: a run of its own. */
    private static final int HEAP_BYTES_PER_RUN = 64;

    /** Returns a reader of all rows of {@code blocks}, which have the schema of {@code table} and are in no statement yet. */
    TableReader openBlocks(TableSnapshot table, List<WrittenBlock> blocks) {
        Map<BlockId, WrittenBlock> blocksById =
                Maps.uniqueIndex(blocks, block -> BlockMessages.fromMessage(block.getId()));
        return new TableReader(
                table.withManifest(
                        TreePMap.from(Maps.transformValues(
                                blocksById, block -> CatalogMessages.toBlockEntry(block, CommitOrder.FIRST))),
                        Tombstones.EMPTY),
                KeyRangeSet.ALL,
                client,
                id -> catalog.getLocalState()
                        .getAllReplicas()
                        .getOrDefault(id, requireNonNull(blocksById.get(id)).getReplicaWorkerIdsList()),
                catalog::readUnconfirmed);
    }

    RowCursor scanRows(
            TableReader reader, List<Integer> columnIndexes, List<ColumnFilter> filters, ScanRequest.RowOrder order) {
        return tables.openScan(
                user,
                reader,
                new ScanRequest(
                        reader.getTable().name(),
                        columnIndexes,
                        reader.getRange(),
                        filters,
                        order,
                        ScanRequest.NO_LIMIT));
    }

    /** Accounts for copies of rows that hold a reservation already, and so must not wait for another. */
    MemoryBudget.Reservation chargeBytes(long byteCount) {
        return tables.getBudget().chargeBytes(user, "a batch of keys", byteCount);
    }

    /** Passes the keys of the rows that pass {@code filters} to {@code consumer}, in ascending order and in batches. */
    void readKeys(TableReader reader, List<ColumnFilter> filters, Consumer<long[]> consumer) {
        readBatches(
                scanRows(reader, List.of(BlockCursor.KEY_COLUMN), filters, ScanRequest.RowOrder.ASCENDING),
                rows -> consumer.accept(rows.getColumn(0).copyLongs()));
    }

    /** As the other {@code readBatches}, for a {@code consumer} that refuses a repeated key. It gets such a key at least twice in one batch. */
    void readBatches(RowCursor cursor, Consumer<RowBatch> consumer) {
        readBatches(cursor, consumer, rows -> {
            consumer.accept(rows);
            return rows.selectRows(new int[0]);
        });
    }

    /**
     * Gathers the rows of {@code cursor}, which are sorted by a key in their first column, into large batches, and closes
     * it. The rows of one key are in one batch.
     *
     * @param reducer takes a full batch whose last key is repeated and has further rows, and returns the rows that are to precede those
     */
    void readBatches(RowCursor cursor, Consumer<RowBatch> consumer, UnaryOperator<RowBatch> reducer) {
        try (cursor;
                var reservation = chargeBytes(0);
                var growth = chargeBytes(0)) {
            RowBatch rows = cursor.readBatch();
            if (rows == null) {
                return;
            }
            RowBatch.Builder batch = RowBatch.builder(rows.getColumnTypes());
            for (; rows != null; rows = cursor.readBatch()) {
                Blocking.checkInterrupted();
                boolean isFull = batch.getByteSize() >= BATCH_BYTES
                        && !(rows.getColumnCount() == 1
                                && batch.getRowCount() < MAX_BATCH_KEY_COUNT
                                && growth.tryResizeOptional((long) HEAP_BYTES_PER_RUN * batch.getRowCount()));
                int count = isFull ? countRowsOfLastKey(batch, rows) : rows.getRowCount();
                if (isFull && count > 0 && batch.getByteSize() > MAX_BATCH_BYTES && repeatsLastKey(batch)) {
                    RowBatch reduced = reducer.apply(batch.build());
                    batch.appendRows(reduced, 0, reduced.getRowCount());
                }
                batch.appendRows(rows, 0, count);

                reservation.forceResize(HEAP_BYTES_PER_BATCH_BYTE * batch.getByteSize());
                if (count < rows.getRowCount()) {
                    consumer.accept(batch.build());
                    batch.appendRows(rows, count, rows.getRowCount() - count);
                }
            }
            consumer.accept(batch.build());
        }
    }

    private static boolean repeatsLastKey(RowBatch.Builder batch) {
        long[] keys = batch.getColumn(0).getLongs();
        return batch.getRowCount() > 1 && keys[batch.getRowCount() - 2] == keys[batch.getRowCount() - 1];
    }

    private static int countRowsOfLastKey(RowBatch.Builder batch, RowBatch rows) {
        long lastKey = batch.getColumn(0).getLongs()[batch.getRowCount() - 1];
        int count = 0;
        while (count < rows.getRowCount() && rows.getLong(0, count) == lastKey) {
            count++;
        }
        return count;
    }
}
