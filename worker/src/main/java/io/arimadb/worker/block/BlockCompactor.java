package io.arimadb.worker.block;

import static com.google.common.base.Preconditions.checkArgument;

import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.proto.CompactBlocksRequest;
import io.arimadb.rpc.proto.CompactionSource;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.Tombstones;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.BlockCursor;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.block.EncodedBlock;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** Merges the visible rows of several blocks into a new block. The sources stay until the coordinator deletes them. */
final class BlockCompactor {
    private static final String QUEUE_KEY = "block compaction";
    /** The decoded rows with room to grow, their sorted copy, the permutation, and the encoded block. */
    private static final long HEAP_BYTES_PER_DECODED_BYTE = 6;
    /** The merged rows usually fit one block of the target size. */
    private static final long MAX_HEAP_BYTES = HEAP_BYTES_PER_DECODED_BYTE * BlockEncoder.TARGET_BYTE_SIZE;

    private static final Duration QUEUE_TIMEOUT = Duration.ofMinutes(1);

    private final BlockStore store;
    private final BlockReplicator replicator;
    private final BlockWriter writer;
    private final FairExecutor executor;
    private final MemoryBudget budget;

    BlockCompactor(
            BlockStore store,
            BlockReplicator replicator,
            BlockWriter writer,
            FairExecutor executor,
            MemoryBudget budget) {
        this.budget = budget;
        this.store = store;
        this.replicator = replicator;
        this.writer = writer;
        this.executor = executor;
    }

    WrittenBlock compactBlocks(CompactBlocksRequest request) {
        try (var reservation = budget.reserveStep("(compaction)", "a compaction", MAX_HEAP_BYTES, QUEUE_TIMEOUT)) {
            List<Block> sources =
                    request.getSourcesList().stream().map(this::openSource).toList();
            reservation.shrinkTo(sources.stream()
                    .mapToLong(BlockCompactor::estimateHeapBytes)
                    .sum());
            return mergeBlocks(request, sources);
        }
    }

    private static long estimateHeapBytes(Block source) {
        long fixedBytes = (long) Long.BYTES
                * source.getRowCount()
                * source.getColumnTypes().size();
        return HEAP_BYTES_PER_DECODED_BYTE * Math.max(fixedBytes, source.getByteCount());
    }

    private WrittenBlock mergeBlocks(CompactBlocksRequest request, List<Block> sources) {
        Block firstSource = sources.getFirst();
        Tombstones tombstones = BlockMessages.fromMessage(request.getTombstones());
        RowBatch.Builder rows = RowBatch.builder(firstSource.getColumnTypes());
        for (int index = 0; index < sources.size(); index++) {
            Block source = sources.get(index);
            checkArgument(
                    source.getColumnTypes().equals(firstSource.getColumnTypes()),
                    "blocks %s and %s have different column types",
                    firstSource.getId(),
                    source.getId());
            KeyRangeSet deletedKeys = BlockMessages.getDeletedKeys(
                    source, request.getSources(index).getBlock(), tombstones);
            executor.call(QUEUE_KEY, Executors.callable(() -> appendVisibleRows(source, deletedKeys, rows)));
        }
        if (rows.getRowCount() == 0) {
            return WrittenBlock.newBuilder().setId(request.getTarget().getId()).build();
        }
        BlockId id = BlockMessages.fromMessage(request.getTarget().getId());
        EncodedBlock block =
                executor.call(QUEUE_KEY, () -> BlockEncoder.encode(id, rows.build(), firstSource.getKeyColumnIndex()));
        return writer.write(block, request.getTarget());
    }

    private Block openSource(CompactionSource source) {
        BlockId id = BlockMessages.getBlockId(source.getBlock());
        return store.verify(id) ? store.open(id) : Block.wrap(replicator.fetchBlock(id, source.getWorkerIdsList()));
    }

    private static void appendVisibleRows(Block block, KeyRangeSet deletedKeys, RowBatch.Builder rows) {
        List<Integer> columnIndexes =
                IntStream.range(0, block.getColumnTypes().size()).boxed().toList();
        BlockCursor cursor = new BlockCursor(block, columnIndexes, KeyRange.ALL, deletedKeys, false);
        checkArgument(
                rows.getRowCount() + cursor.getRemainingRowCount() <= BlockEncoder.MAX_ROW_COUNT,
                "the sources have more than %s visible rows",
                BlockEncoder.MAX_ROW_COUNT);
        while (cursor.getRemainingRowCount() > 0) {
            RowBatch batch = cursor.readBatch(Integer.MAX_VALUE);
            rows.appendRows(batch, 0, batch.getRowCount());
        }
    }
}
