package io.arimadb.coordinator.table;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.ScanBlockRequest;
import io.arimadb.rpc.proto.ScanBlockResponse;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Reads the selected rows of one block in pages, fetching each page while the previous one is consumed. */
final class BlockScan {
    /** What a row's estimate adds for each text, since a block stores a repeated text once. */
    private static final long BYTES_PER_TEXT = 256;

    private final TableReader reader;
    private final BlockEntry block;
    private final Permits permits;
    private final ScanBlockRequest.Builder request;
    private final long limit;
    private final long storedRowBytes;

    /** Grows with the mean row of a page, as the reservation of {@link BudgetedScan} does. */
    private long maxPageBytes;

    /** At least {@link #storedRowBytes}, and the mean of the last page. */
    private long rowByteCount;

    private @Nullable FutureTask<Page> nextPage;
    private boolean isExhausted;
    private long returnedRowCount;
    /** The offset of the request for the last returned page. */
    private int pageOffset;
    /** The matching rows from {@code pageOffset} to the end of that page. */
    private int pageMatchCount;

    /**
     * The limits that one user's scans share.
     *
     * @param fetches bounds the pages in flight
     * @param cores bounds the pages being decoded, which occupy the carriers of all users' virtual threads
     */
    record Permits(Semaphore fetches, Semaphore cores) {}

    private record Page(RowBatch rows, int nextOffset, boolean isLast) {}

    BlockScan(TableReader reader, BlockEntry block, ScanRequest scan, Permits permits) {
        this.reader = reader;
        this.permits = permits;
        this.block = block;
        request = ScanBlockRequest.newBuilder()
                .setBlock(block.toVisibleBlock())
                .setTombstones(reader.selectTombstones(List.of(block)))
                .addAllColumnIndexes(scan.columnIndexes())
                .setKeyCodec(BlockMessages.toMessage(reader.getTable().schema().getKeyCodec()))
                .setRange(BlockMessages.toMessage(reader.getRange()))
                .addAllFilters(Lists.transform(scan.filters(), BlockMessages::toMessage))
                .setDescending(scan.order() == ScanRequest.RowOrder.DESCENDING);
        limit = scan.limit();
        storedRowBytes = estimateRowBytes(block, scan);
        rowByteCount = storedRowBytes;
        maxPageBytes = computeMaxPageBytes(reader.getTable().schema(), block, scan);
    }

    /** Returns the estimated size of the rows that {@code scan} reads of {@code block}. No page of several rows exceeds it, until one has shown larger rows. */
    static long computeMaxPageBytes(TableSchema schema, BlockEntry block, ScanRequest scan) {
        long textCount = scan.columnIndexes().stream()
                .filter(index ->
                        index >= 0 && schema.columns().get(index).type().isStoredAsText())
                .count();
        return Math.min(block.rowCount(), scan.limit()) * (estimateRowBytes(block, scan) + BYTES_PER_TEXT * textCount);
    }

    private static long estimateRowBytes(BlockEntry block, ScanRequest scan) {
        return Math.max(Long.BYTES * (scan.columnIndexes().size() + 1L), block.byteCount() / block.rowCount());
    }

    /** Returns {@link #computeMaxPageBytes} of this scan. */
    long getMaxPageBytes() {
        return maxPageBytes;
    }

    BlockEntry getBlock() {
        return block;
    }

    /**
     * Returns the page of the last {@link #prefetchPage}, or null at the end, and prefetches about
     * {@code nextPageByteCount}.
     */
    @Nullable
    RowBatch readPage(int nextPageByteCount) {
        if (isExhausted) {
            return null;
        }
        Page page = Blocking.await(requireNonNull(nextPage));
        nextPage = null;
        pageOffset = request.getOffset();
        pageMatchCount = request.getSkippedMatchCount() + page.rows.getRowCount();
        request.setOffset(page.nextOffset).clearSkippedMatchCount();
        returnedRowCount += page.rows.getRowCount();
        rowByteCount =
                Math.max(storedRowBytes, Math.ceilDiv(page.rows.getByteSize(), Math.max(1, page.rows.getRowCount())));
        maxPageBytes = Math.max(maxPageBytes, Math.min(block.rowCount(), limit) * rowByteCount);
        isExhausted = page.isLast || returnedRowCount >= limit;
        prefetchPage(nextPageByteCount);
        return page.rows.getRowCount() == 0 ? null : page.rows;
    }

    /** Drops the prefetched page. The next page starts with the last {@code unreadRowCount} rows that were returned. */
    void suspend(int unreadRowCount) {
        if (nextPage != null) {
            nextPage.cancel(true);
            nextPage = null;
        }
        if (unreadRowCount > 0) {
            request.setOffset(pageOffset).setSkippedMatchCount(pageMatchCount - unreadRowCount);
            returnedRowCount -= unreadRowCount;
            isExhausted = false;
        }
    }

    /** Starts fetching a page of one row or at most {@code pageByteCount}, unless there is one already or no row remains. */
    void prefetchPage(int pageByteCount) {
        if (isExhausted || nextPage != null) {
            return;
        }
        long rowCount = Math.min(pageByteCount / rowByteCount, limit - returnedRowCount);
        ScanBlockRequest pageRequest = request.setLimit((int) Math.max(1, rowCount))
                .setMaxByteCount(Math.clamp(maxPageBytes, 1, Math.max(1, pageByteCount)))
                .build();
        nextPage = new FutureTask<>(() -> Blocking.callWithPermit(permits.fetches(), () -> {
            ScanBlockResponse response = reader.scanBlock(block, pageRequest);
            return new Page(
                    Blocking.callWithPermit(
                            permits.cores(),
                            () -> RowBatchCodec.decode(response.getRows().toByteArray())),
                    response.getNextOffset(),
                    response.getRemainingRowCount() == 0);
        }));
        Thread.startVirtualThread(nextPage);
    }
}
