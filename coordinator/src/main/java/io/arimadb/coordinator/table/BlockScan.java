package io.arimadb.coordinator.table;

import io.arimadb.common.Blocking;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.ScanBlockRequest;
import io.arimadb.rpc.proto.ScanBlockResponse;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/** Reads the selected rows of one block in pages, fetching each page while the previous one is consumed. */
final class BlockScan implements AutoCloseable {
    private final TableReader reader;
    private final BlockEntry block;
    private final ScanBlockRequest.Builder request;
    private final long limit;
    private final long rowByteCount;
    private @Nullable FutureTask<Page> nextPage;

    private record Page(RowBatch rows, boolean isLast) {}

    /** Starts fetching a first page of about {@code pageByteCount}. */
    BlockScan(TableReader reader, BlockEntry block, ScanRequest scan, int pageByteCount) {
        this.reader = reader;
        this.block = block;
        request = ScanBlockRequest.newBuilder()
                .setBlock(reader.toVisibleBlock(block))
                .addAllColumnIndexes(scan.columnIndexes())
                .setRange(BlockMessages.toMessage(reader.getRange()))
                .setDescending(scan.order() == ScanRequest.RowOrder.DESCENDING);
        limit = scan.limit();
        rowByteCount = estimateRowBytes(block, scan);
        startFetch(pageByteCount);
    }

    static long estimateRowBytes(BlockEntry block, ScanRequest scan) {
        return Math.max(Long.BYTES * (scan.columnIndexes().size() + 1L), block.byteCount() / block.rowCount());
    }

    BlockEntry getBlock() {
        return block;
    }

    /** Returns the next non-empty page, or null at the end, and starts fetching about {@code nextPageByteCount}. */
    @Nullable
    RowBatch readPage(int nextPageByteCount) {
        if (nextPage == null) {
            return null;
        }
        Page page = Blocking.await(nextPage);
        nextPage = null;
        request.setOffset(request.getOffset() + page.rows.getRowCount());
        if (!page.isLast && request.getOffset() < limit) {
            startFetch(nextPageByteCount);
        }
        return page.rows.getRowCount() == 0 ? null : page.rows;
    }

    @Override
    public void close() {
        if (nextPage != null) {
            nextPage.cancel(true);
        }
    }

    private void startFetch(int pageByteCount) {
        long rowCount = Math.min(pageByteCount / rowByteCount, limit - request.getOffset());
        ScanBlockRequest pageRequest =
                request.setLimit((int) Math.max(1, rowCount)).build();
        nextPage = new FutureTask<>(() -> {
            ScanBlockResponse response = reader.readBlock(block, stub -> stub.scanBlock(pageRequest));
            return new Page(
                    RowBatchCodec.decode(response.getRows().toByteArray()), response.getRemainingRowCount() == 0);
        });
        Thread.startVirtualThread(nextPage);
    }
}
