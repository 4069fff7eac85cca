package io.arimadb.worker.block;

import static com.google.common.base.Preconditions.checkArgument;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.block.BlockWriter;
import io.arimadb.rpc.proto.CompactBlocksRequest;
import io.arimadb.rpc.proto.CompactionSource;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyCodec;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/** Merges the visible rows of several blocks into a new block. The sources stay until the coordinator deletes them. */
final class BlockCompactor {
    private static final String QUEUE_KEY = "block compaction";
    /** The decoded rows with room to grow, their sorted copy, the permutation, and the encoded block. */
    private static final long HEAP_BYTES_PER_DECODED_BYTE = 6;
    /** The merged rows usually fit one block of the target size. */
    private static final long MAX_HEAP_BYTES = HEAP_BYTES_PER_DECODED_BYTE * BlockEncoder.TARGET_BYTE_SIZE;

    /** A column has up to twice the capacity that it needs. */
    private static final long HEAP_BYTES_PER_VALUE = 2 * Long.BYTES;

    /** The keys and indexes of a permutation, and the sorter's copy. */
    private static final long HEAP_BYTES_PER_SORTED_ROW = 36;

    /** What a merge may add to the planned size. Interleaved rows share fewer texts in a page, without any bound. */
    private static final long MAX_GROWTH_BYTES = 4 << 20;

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
        // This is only the initial size of a reservation that grows with each allocation.
        long initialBytes = Math.min(MAX_HEAP_BYTES, budget.getMaxStepBytes());
        MemoryBudget.Reservation reservation =
                budget.reserveStep("(compaction)", "a compaction", initialBytes, QUEUE_TIMEOUT);
        try (var memory = new RewriteMemory(budget, reservation)) {
            List<Block> sources = request.getSourcesList().stream()
                    .map(source -> openSource(source, memory))
                    .toList();
            reservation.shrinkTo(sources.stream()
                    .mapToLong(BlockCompactor::estimateHeapBytes)
                    .sum());
            return mergeBlocks(request, sources, memory);
        }
    }

    private static long estimateHeapBytes(Block source) {
        return HEAP_BYTES_PER_DECODED_BYTE * Math.max(computeFixedBytes(source), source.getByteCount());
    }

    private static long computeFixedBytes(Block source) {
        return (long) Long.BYTES
                * source.getRowCount()
                * source.getColumnTypes().size();
    }

    private WrittenBlock mergeBlocks(CompactBlocksRequest request, List<Block> sources, RewriteMemory memory) {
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
            executor.call(QUEUE_KEY, Executors.callable(() -> appendVisibleRows(source, deletedKeys, rows, memory)));
        }
        if (rows.getRowCount() == 0) {
            return WrittenBlock.newBuilder().setId(request.getTarget().getId()).build();
        }
        BlockId id = BlockMessages.fromMessage(request.getTarget().getId());
        EncodedBlock block = executor.call(QUEUE_KEY, () -> encodeBlock(id, rows.build(), sources, memory));
        // On a disk that is nearly full, dropping deleted rows and the headers of tiny blocks is what frees space.
        boolean freesSpace = sources.size() == 1
                || 2L * block.bytes().length
                        <= sources.stream().mapToLong(Block::getByteCount).sum();
        return writer.write(
                block,
                request.getTarget().toBuilder().setKeepsDiskReserve(!freesSpace).build());
    }

    private static EncodedBlock encodeBlock(BlockId id, RowBatch rows, List<Block> sources, RewriteMemory memory) {
        if (sources.size() > 1) {
            memory.addBytes(
                    rows.getRowCount() * (HEAP_BYTES_PER_SORTED_ROW + (long) Long.BYTES * rows.getColumnCount()));
        }
        long maxBytes = MAX_GROWTH_BYTES
                + sources.stream()
                        .mapToLong(source -> computeFixedBytes(source) + 2L * source.getByteCount())
                        .sum();
        AtomicLong encodedBytes = new AtomicLong();
        int keyColumnIndex = sources.getFirst().getKeyColumnIndex();
        BlockEncoder encoder = new BlockEncoder(id, rows.getColumnTypes(), keyColumnIndex, pageBytes -> {
            if (encodedBytes.addAndGet(pageBytes) > maxBytes) {
                throw new ArimadbException(
                        ErrorCode.LIMIT_EXCEEDED,
                        "merging %d blocks would enlarge them beyond %d bytes".formatted(sources.size(), maxBytes));
            }
            memory.addBytes(RewriteMemory.BYTES_PER_ENCODED_BYTE * pageBytes);
        });
        encoder.appendSortedRows(rows.sortByKey(keyColumnIndex));
        return encoder.finish();
    }

    private Block openSource(CompactionSource source, RewriteMemory memory) {
        BlockId id = BlockMessages.getBlockId(source.getBlock());
        if (store.verify(id)) {
            return store.open(id);
        }
        byte[] bytes = replicator.fetchBlock(id, source.getWorkerIdsList());
        memory.addBytes(bytes.length);
        return Block.wrap(bytes);
    }

    private static void appendVisibleRows(
            Block block, KeyRangeSet deletedKeys, RowBatch.Builder rows, RewriteMemory memory) {
        List<Integer> columnIndexes =
                IntStream.range(0, block.getColumnTypes().size()).boxed().toList();
        BlockCursor cursor = new BlockCursor(block, KeyCodec.IDENTITY, columnIndexes, KeyRange.ALL, deletedKeys, false);
        checkArgument(
                rows.getRowCount() + cursor.getRemainingRowCount() <= BlockEncoder.MAX_ROW_COUNT,
                "the sources have more than %s visible rows",
                BlockEncoder.MAX_ROW_COUNT);
        memory.addBytes(HEAP_BYTES_PER_VALUE * cursor.getRemainingRowCount() * columnIndexes.size());
        while (cursor.getRemainingRowCount() > 0) {
            RowBatch batch = cursor.readBatch(Integer.MAX_VALUE);
            memory.addBytes(cursor.takeDecodedTextBytes());
            rows.appendRows(batch, 0, batch.getRowCount());
        }
    }
}
