package io.arimadb.coordinator.table;

import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.table.TableReader.Page;
import io.arimadb.coordinator.table.TableReader.Position;
import io.arimadb.storage.RowBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Returns the blocks one after another, in the order in which they were written. */
final class UnorderedScan implements RowCursor {
    /** A narrow range of a shuffled table has a few rows in every block, so first pages are read ahead. */
    private static final int MAX_PREFETCH_COUNT = 16;

    private final TableReader reader;
    private final List<Integer> columnIndexes;
    private final List<Position> blockStarts;
    private final Deque<Page> pages = new ArrayDeque<>();
    private int openedCount;
    private long remainingLimit;

    UnorderedScan(TableReader reader, ScanRequest request) {
        this.reader = reader;
        this.columnIndexes = request.columnIndexes();
        this.blockStarts = reader.listBlocks().stream()
                .map(block -> new Position(block, 0))
                .toList();
        this.remainingLimit = request.limit();
    }

    @Override
    public @Nullable RowBatch readBatch() {
        while (remainingLimit > 0 && (!pages.isEmpty() || openedCount < blockStarts.size())) {
            if (pages.isEmpty()) {
                int end = Math.min(blockStarts.size(), openedCount + Math.clamp(openedCount, 1, MAX_PREFETCH_COUNT));
                pages.addAll(TaskGroup.mapConcurrently(blockStarts.subList(openedCount, end), this::readPage));
                openedCount = end;
            }
            Page page = pages.remove();
            int rowCount = (int) Math.min(remainingLimit, page.rows().getRowCount());
            remainingLimit -= rowCount;
            if (!page.isLast() && remainingLimit > 0) {
                pages.addFirst(readPage(page.end()));
            }
            if (rowCount > 0) {
                return rowCount == page.rows().getRowCount()
                        ? page.rows()
                        : page.rows().selectRows(IntStream.range(0, rowCount).toArray());
            }
        }
        return null;
    }

    @Override
    public void close() {
        pages.clear();
    }

    private Page readPage(Position start) {
        return reader.readPage(start, columnIndexes, false, remainingLimit);
    }
}
