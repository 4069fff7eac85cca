package io.arimadb.coordinator.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.rpc.proto.ScanBlockRequest;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockCursor;
import io.arimadb.storage.codec.RowBatchCodec;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/**
 * Caches the keys of small blocks, including deleted ones. The block of a batch of commits spans many series, so until it is compacted, nearly every
 * statement would probe it on a worker. Thread-safe.
 */
final class SmallBlockKeys {
    private static final int MAX_ROW_COUNT = 1 << 13;
    private static final long MAX_BYTES =
            Math.min(16 << 20, Runtime.getRuntime().maxMemory() / 128);
    private static final int ENTRY_BYTES = 384;

    private final Cache<BlockEntry, Future<Optional<long[]>>> keysByBlock = CacheBuilder.newBuilder()
            .maximumWeight(MAX_BYTES)
            .<BlockEntry, Future<Optional<long[]>>>weigher(
                    (block, _) -> ENTRY_BYTES + Long.BYTES * (int) block.rowCount())
            .expireAfterAccess(Duration.ofSeconds(30))
            .build();

    /** Returns the ascending keys of {@code block}, if they have been read. */
    Optional<long[]> findKeys(BlockEntry block) {
        return Optional.ofNullable(keysByBlock.getIfPresent(block))
                .filter(keys -> keys.state() == Future.State.SUCCESS)
                .flatMap(Future::resultNow);
    }

    /** As {@link #findKeys}, but reads the keys of a small block. Concurrent callers share one read. Returns empty if that fails. */
    Optional<long[]> readKeys(TableReader reader, BlockEntry block) {
        if (block.rowCount() > MAX_ROW_COUNT) {
            return Optional.empty();
        }
        return Blocking.await(keysByBlock.asMap().computeIfAbsent(block, _ -> {
            FutureTask<Optional<long[]>> read = new FutureTask<>(() -> scanKeys(reader, block));
            Thread.startVirtualThread(read);
            return read;
        }));
    }

    /** The caller's own probe repeats a failed read, and reports the error. */
    private Optional<long[]> scanKeys(TableReader reader, BlockEntry block) {
        ScanBlockRequest request = ScanBlockRequest.newBuilder()
                .setBlock(block.toVisibleBlock())
                .addColumnIndexes(BlockCursor.KEY_COLUMN)
                .build();
        try {
            RowBatch rows = RowBatchCodec.decode(reader.getClient()
                    .readReplica(reader.getReplicas(block), stub -> stub.scanBlock(request))
                    .getRows()
                    .toByteArray());
            checkState(
                    rows.getRowCount() == block.rowCount(),
                    "block %s has %s keys, expected %s",
                    block.id(),
                    rows.getRowCount(),
                    block.rowCount());
            return Optional.of(rows.getColumn(0).copyLongs());
        } catch (ArimadbException _) {
            keysByBlock.invalidate(block);
            return Optional.empty();
        }
    }
}
