package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Holds the rows of a running statement outside its table: in a write buffer, and beyond that in blocks, which become garbage
 * unless a statement takes them. Not thread-safe.
 */
final class RowSpool implements AutoCloseable {
    private static final int SLICE_ROW_COUNT = 1024;

    private final WriteContext context;
    private final List<WrittenBlock> blocks = new ArrayList<>();
    private final PendingRows rows;

    /** Holds rows of {@code table} as a block stores them. */
    RowSpool(WriteContext context, TableSnapshot table) {
        this.context = context;
        rows = new WriteBuffers(
                        context,
                        statement -> blocks.addAll(statement.getAppend().getBlocksList()),
                        null)
                .openRows(table);
    }

    /** Returns a spool for rows that have a key and then {@code valueTypes}. */
    static RowSpool openForValues(WriteContext context, String tableName, List<ColumnType> valueTypes) {
        List<Column> columns = Lists.newArrayList(new Column("key", ColumnType.BIGINT));
        valueTypes.forEach(type -> columns.add(new Column("value " + columns.size(), type)));
        return new RowSpool(
                context,
                TableSnapshot.createEmpty(
                        TableSnapshot.UNCOMMITTED_ID, tableName, context.user().name(), new TableSchema(columns, 0)));
    }

    void append(RowBatch batch) {
        rows.append(batch);
    }

    void addBlocks(List<WrittenBlock> writtenBlocks) {
        blocks.addAll(writtenBlocks);
    }

    /** Returns the ascending keys of all rows, if there are any and all are in memory. */
    Optional<long[]> findKeysInMemory() {
        rows.awaitWrites();
        return blocks.isEmpty() && !rows.isEmpty() ? Optional.of(rows.sortBufferedKeys(0)) : Optional.empty();
    }

    /** Writes all rows as blocks, and returns those. */
    List<WrittenBlock> writeBlocks() {
        rows.flush();
        return blocks;
    }

    /** Adds the rows to those of their table. Rows in memory stay there. */
    void moveRows(PendingRows target) {
        rows.awaitWrites();
        blocks.forEach(target::addWrittenBlock);
        Optional<RowBatch> buffered = rows.copyBuffer();
        rows.discard();
        buffered.ifPresent(target::append);
    }

    /** Returns all rows in the order of their key, which is their first column. */
    RowCursor openSortedRows() {
        rows.awaitWrites();
        if (!blocks.isEmpty()) {
            return context.scanRows(
                    context.openBlocks(rows.getTable(), writeBlocks()),
                    rows.getTable().schema().listColumnIndexes(),
                    List.of(),
                    ScanRequest.RowOrder.ASCENDING);
        }
        // A copy, its sorted form, and the permutation.
        MemoryBudget.Reservation reservation = context.chargeBytes(3 * rows.getBufferedBytes());
        try {
            return new SliceCursor(
                    rows.copyBuffer().map(batch -> batch.sortByKey(0)).orElse(new RowBatch(List.of(), 0)), reservation);
        } catch (RuntimeException e) {
            reservation.close();
            throw e;
        }
    }

    @Override
    public void close() {
        rows.discard();
    }

    private static final class SliceCursor implements RowCursor {
        private final RowBatch rows;
        private final MemoryBudget.Reservation reservation;
        private int offset;

        SliceCursor(RowBatch rows, MemoryBudget.Reservation reservation) {
            this.reservation = reservation;
            this.rows = rows;
        }

        @Override
        public @Nullable RowBatch readBatch() {
            int count = Math.min(SLICE_ROW_COUNT, rows.getRowCount() - offset);
            RowBatch.Builder slice = RowBatch.builder(rows.getColumnTypes());
            slice.appendRows(rows, offset, count);
            offset += count;
            return count == 0 ? null : slice.build();
        }

        @Override
        public void close() {
            reservation.close();
        }
    }
}
