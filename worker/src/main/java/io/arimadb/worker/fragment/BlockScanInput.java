package io.arimadb.worker.fragment;

import com.google.common.base.Suppliers;
import io.arimadb.expression.vector.ValueVector;
import io.arimadb.expression.vector.VectorBatch;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockInput;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.BlockCursor;
import io.arimadb.worker.block.BlockQueries;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads a {@link BlockInput}. */
final class BlockScanInput implements TaskInput {
    private final Block block;
    private final boolean readsKeys;
    private final List<Integer> columnIndexes;
    private final List<ColumnFilter> filters;
    private final Supplier<BlockCursor> cursor;

    BlockScanInput(Block block, BlockInput message) {
        this.block = block;
        readsKeys = message.getReadsKeys();
        columnIndexes = readsKeys ? List.of(BlockCursor.KEY_COLUMN) : List.copyOf(message.getColumnIndexesList());
        filters = BlockMessages.toFilters(message.getFiltersList());
        cursor = Suppliers.memoize(() -> openCursor(message));
    }

    private BlockCursor openCursor(BlockInput message) {
        BlockCursor opened = new BlockCursor(
                block,
                BlockMessages.fromMessage(message.getKeyCodec()),
                columnIndexes,
                BlockMessages.fromMessage(message.getRange()),
                BlockMessages.getDeletedKeys(
                        block, message.getBlock(), BlockMessages.fromMessage(message.getTombstones())),
                false);
        opened.reuseColumns();
        return opened;
    }

    @Override
    public long estimateBytes() {
        return (long) BlockCursor.countBatchPages(block, columnIndexes)
                * BlockQueries.estimatePageBytes(block, columnIndexes, List.of());
    }

    @Override
    public @Nullable VectorBatch readBatch() {
        if (cursor.get().getRemainingRowCount() == 0) {
            return null;
        }
        RowBatch rows = cursor.get().readMatches(filters, Integer.MAX_VALUE);
        if (readsKeys) {
            return new VectorBatch(List.of(ValueVector.fromColumn(rows.getColumn(0))), rows.getRowCount());
        }
        return new VectorBatch(block.getColumnTypes().size(), rows.getRowCount(), index -> {
            int position = columnIndexes.indexOf(index);
            return position < 0 ? ValueVector.ABSENT : ValueVector.fromColumn(rows.getColumn(position));
        });
    }
}
