package io.arimadb.coordinator.table;

import com.google.common.collect.ImmutableList;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.table.TableReader.Page;
import io.arimadb.coordinator.table.TableReader.Position;
import io.arimadb.storage.RowBatch;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Merges the sorted blocks by time. A block is opened only when the merge reaches its first key. */
final class OrderedScan implements RowCursor {
    private static final int MAX_BUFFERED_VALUE_COUNT = 1 << 22;
    private static final int MAX_CONCURRENT_READS = 64;
    private static final int BATCH_ROW_COUNT = 1 << 14;

    private final TableReader reader;
    private final boolean isDescending;
    /** The requested columns, then the time column. */
    private final List<Integer> columnIndexes;

    private final int pageRowCount;
    private final RowBatch.Builder output;
    private final PriorityQueue<BlockEntry> unopenedBlocks =
            new PriorityQueue<>(Comparator.comparingLong(this::getFirstRank));
    private final PriorityQueue<Head> heads = new PriorityQueue<>(Comparator.comparingLong(Head::rank));
    private long remainingLimit;

    /** The next row of an open block. Ranks ascend in the order of the scan. */
    private record Head(Page page, int rowIndex, long rank) {}

    OrderedScan(TableReader reader, ScanRequest request) {
        this.reader = reader;
        isDescending = request.order() == ScanRequest.RowOrder.DESCENDING;
        columnIndexes = ImmutableList.<Integer>builder()
                .addAll(request.columnIndexes())
                .add(reader.table().schema().timeColumnIndex())
                .build();
        output = RowBatch.builder(columnIndexes.stream()
                .map(reader.table().schema().getColumnTypes()::get)
                .toList());
        unopenedBlocks.addAll(reader.listBlocks());
        pageRowCount = MAX_BUFFERED_VALUE_COUNT / columnIndexes.size() / Math.max(1, unopenedBlocks.size());
        remainingLimit = request.limit();
    }

    @Override
    public @Nullable RowBatch readBatch() {
        while (remainingLimit > 0 && output.getRowCount() < BATCH_ROW_COUNT && openReachedBlocks()) {
            Head head = heads.remove();
            output.appendRows(head.page.rows(), head.rowIndex, 1);
            remainingLimit--;
            if (head.rowIndex + 1 < head.page.rows().getRowCount()) {
                addHead(head.page, head.rowIndex + 1);
            } else if (!head.page.isLast() && remainingLimit > 0) {
                addHead(readPage(head.page.end()), 0);
            }
        }
        RowBatch rows = output.build();
        return rows.getRowCount() == 0
                ? null
                : new RowBatch(
                        IntStream.range(0, columnIndexes.size() - 1)
                                .mapToObj(rows::getColumn)
                                .toList(),
                        rows.getRowCount());
    }

    @Override
    public void close() {
        heads.clear();
    }

    /** Opens every block that could hold the next row, and returns whether there is one. */
    private boolean openReachedBlocks() {
        while (!unopenedBlocks.isEmpty()
                && (heads.isEmpty() || getFirstRank(unopenedBlocks.element()) < heads.element().rank)) {
            long rank = getFirstRank(unopenedBlocks.element());
            List<Position> starts = new ArrayList<>();
            while (!unopenedBlocks.isEmpty() && getFirstRank(unopenedBlocks.element()) == rank) {
                starts.add(new Position(unopenedBlocks.remove(), 0));
            }
            TaskGroup.mapConcurrently(starts, MAX_CONCURRENT_READS, this::readPage)
                    .forEach(page -> addHead(page, 0));
        }
        return !heads.isEmpty();
    }

    private void addHead(Page page, int rowIndex) {
        if (rowIndex < page.rows().getRowCount()) {
            long key = page.rows().getLong(columnIndexes.size() - 1, rowIndex);
            heads.add(new Head(page, rowIndex, isDescending ? ~key : key));
        }
    }

    private long getFirstRank(BlockEntry block) {
        return isDescending
                ? ~Math.min(block.keyRange().lastKey(), reader.range().lastKey())
                : Math.max(block.keyRange().firstKey(), reader.range().firstKey());
    }

    private Page readPage(Position start) {
        return reader.readPage(start, columnIndexes, isDescending, Math.min(pageRowCount, remainingLimit));
    }
}
