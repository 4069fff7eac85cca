package io.arimadb.worker.chunk;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.FairExecutor;
import io.arimadb.common.MemoryBudget;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.chunk.ChunkMessages;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.BlockSource;
import io.arimadb.rpc.proto.CountKeysRequest;
import io.arimadb.rpc.proto.CountKeysResponse;
import io.arimadb.rpc.proto.FetchRowsRequest;
import io.arimadb.rpc.proto.FetchRowsResponse;
import io.arimadb.rpc.proto.KeyCodecMessage;
import io.arimadb.rpc.proto.KeyRangeMessage;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.KeyValueBuffer;
import io.arimadb.storage.SeriesKeys;
import io.arimadb.storage.Tombstones;
import io.arimadb.storage.block.Block;
import io.arimadb.storage.block.BlockReader;
import io.arimadb.storage.codec.ByteWriter;
import io.arimadb.worker.block.RewriteMemory;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/** The sending side of a redistribution: counts and reads key ranges of this worker's blocks. */
final class BlockSliceReader {
    /** The limit of a message. A request that a relay has combined can reach it, and so can rows with long texts. */
    private static final int MAX_RESPONSE_BYTES = 64 << 20;

    /** The growing buffer, and the response. */
    private static final int HEAP_BYTES_PER_SLICE_BYTE = 3;

    /** The frame headers of a slice, which exceed its rows if a series has few in a partition. */
    private static final int HEADER_BYTES_PER_SLICE = 48;

    private static final Duration SEND_TIMEOUT = Duration.ofSeconds(5);

    private final Function<BlockId, Block> blockOpener;
    private final FairExecutor executor;
    private final MemoryBudget budget;
    private final SendQueue sendQueue;

    BlockSliceReader(Function<BlockId, Block> blockOpener, FairExecutor executor, MemoryBudget budget) {
        this.budget = budget;
        sendQueue = new SendQueue(budget, SEND_TIMEOUT);
        this.blockOpener = blockOpener;
        this.executor = executor;
    }

    CountKeysResponse countKeys(CountKeysRequest request) {
        List<KeyRange> intervals = request.hasCornerCodec()
                ? toRanges(request.getCornersList())
                : ChunkMessages.listIntervals(request.getGridsList());
        KeyRangeSet keys = new KeyRangeSet(intervals);
        List<SeriesKeys> rectangles =
                request.hasCornerCodec() ? toRectangles(request.getCornerCodec(), intervals) : List.of();
        AtomicLongArray rowCounts = new AtomicLongArray(intervals.size());
        Tombstones tombstones = BlockMessages.fromMessage(request.getTombstones());
        List<Callable<SourceBlock>> tasks = Lists.transform(listBlocks(request.getBlocksList()), source -> () -> {
            Block block = blockOpener.apply(source.id);
            try (Scratch scratch = Scratch.acquireForReading()) {
                BlockReader reader = scratch.reader();
                KeyRangeSet usedKeys = reader.selectRangesWithRows(block, keys);
                if (usedKeys.isEmpty()) {
                    return source;
                }
                KeyRangeSet deletedKeys = tombstones.getDeletedKeys(block.getKeyRange(), source.order);
                if (!request.hasCornerCodec()) {
                    prefetchPages(block, usedKeys);
                    reader.addRowCounts(block, intervals, deletedKeys, rowCounts);
                }
                for (int i = 0; i < rectangles.size(); i++) {
                    int index = i;
                    if (intervals.get(index).overlaps(block.getKeyRange())) {
                        reader.forEachRangeWithRows(
                                block,
                                rectangles.get(index),
                                range -> rowCounts.addAndGet(index, reader.countRows(block, range, deletedKeys)));
                    }
                }
            }
            return source;
        });
        executor.callAll(request.getQueueKey(), tasks);
        CountKeysResponse.Builder response = CountKeysResponse.newBuilder();
        for (int i = 0; i < intervals.size(); i++) {
            response.addRowCounts(rowCounts.get(i));
        }
        return response.build();
    }

    /** Returns rows for this worker itself, whose caller has reserved the result. */
    FetchRowsResponse fetchRows(FetchRowsRequest request, BufferLease lease) {
        try (SendQueue.Slot slot = openSlot(request, this)) {
            return fetchRows(request, lease, slot);
        }
    }

    /** Decodes one range of a numeric column from this worker's blocks, on the calling thread and without slices. See {@link BlockReader#readPairs}. */
    void readPairs(
            List<BlockSource> sources,
            int columnIndex,
            KeyRange range,
            Tombstones tombstones,
            BlockReader reader,
            Consumer<KeyValueBuffer> consumer) {
        KeyRangeSet keys = KeyRangeSet.of(range);
        for (BlockSource local : sources) {
            for (SourceBlock source : listBlocks(local.getBlocksList())) {
                Block block = blockOpener.apply(source.id);
                if (range.overlaps(block.getKeyRange())
                        && !reader.selectRangesWithRows(block, keys).isEmpty()) {
                    block.prefetchPages(range, columnIndex);
                    reader.readPairs(
                            block, columnIndex, range, tombstones.getDeletedKeys(range, source.order), consumer);
                }
            }
        }
    }

    SendQueue.Slot openSlot(FetchRowsRequest request, Object receiver) {
        return sendQueue.openSlot(request.getQueueKey(), receiver);
    }

    /** Waits for the response's memory in {@code slot}, which the caller closes after sending it. */
    FetchRowsResponse fetchRows(FetchRowsRequest request, BufferLease lease, SendQueue.Slot slot) {
        // A separate key, so that the peers do not wait for this worker's sorts.
        String queueKey = request.getQueueKey() + ":(sending)";
        Selection selection = executor.call(queueKey, () -> selectBlocks(request));
        slot.reserveBytes(HEAP_BYTES_PER_SLICE_BYTE * selection.pageBytes);
        return executor.call(queueKey, () -> {
            try (var memory = new RewriteMemory(budget, budget.openReservation("(sent texts)", "sending rows"));
                    Scratch scratch = Scratch.acquireForReading()) {
                return sliceBlocks(request, selection, lease, memory, scratch);
            }
        });
    }

    /** Returns the verified file of a block, after waiting for its memory in {@code slot}. */
    byte[] readBlock(BlockId id, String queueKey, SendQueue.Slot slot) {
        Block block = executor.call(queueKey, () -> blockOpener.apply(id));
        slot.reserveBytes(block.getByteCount());
        return executor.call(queueKey, () -> {
            block.verifyPages();
            return block.toByteArray();
        });
    }

    /** Returns the blocks that have a row in the ranges. Of a load that is shuffled in runs, most have none. */
    private Selection selectBlocks(FetchRowsRequest request) {
        List<KeyRange> ranges = toRanges(request.getRangesList());
        KeyRangeSet keys = new KeyRangeSet(ranges);
        List<SeriesKeys> rectangles =
                request.hasCornerCodec() ? toRectangles(request.getCornerCodec(), ranges) : List.of();
        int[] columnIndexes = Ints.toArray(request.getColumnIndexesList());
        List<SelectedBlock> blocks = new ArrayList<>();
        long byteCount = 0;
        try (Scratch scratch = Scratch.acquireForReading()) {
            for (SourceBlock source : listBlocks(request.getBlocksList())) {
                Block block = blockOpener.apply(source.id);
                KeyRangeSet usedKeys = scratch.reader().selectRangesWithRows(block, keys);
                long blockByteCount = request.hasCornerCodec() && !usedKeys.isEmpty()
                        ? prefetchRectangles(block, rectangles, columnIndexes, scratch.reader())
                        : usedKeys.ranges().stream()
                                .mapToLong(range -> block.sumPageBytes(range, columnIndexes))
                                .sum();
                if (blockByteCount > 0) {
                    blocks.add(new SelectedBlock(source, block.getKeyRange().firstKey(), usedKeys));
                    byteCount += blockByteCount;
                }
            }
        }
        if (request.hasCornerCodec()) {
            // The slices of a clustered table then need no sort.
            blocks.sort(Comparator.comparingLong(SelectedBlock::firstKey));
        }
        return new Selection(ranges, rectangles, blocks, byteCount);
    }

    /** Returns a bound of the size of the slices of {@code rectangles}. Many of them can share a page. */
    private static long prefetchRectangles(
            Block block, List<SeriesKeys> rectangles, int[] columnIndexes, BlockReader reader) {
        LongSummaryStatistics pageBytes = new LongSummaryStatistics();
        for (SeriesKeys rectangle : rectangles) {
            reader.forEachRangeWithRows(block, rectangle, range -> {
                block.prefetchPages(range, columnIndexes);
                pageBytes.accept(block.sumPageBytes(range, columnIndexes));
            });
        }
        return Math.min(pageBytes.getSum(), block.getByteCount()) + HEADER_BYTES_PER_SLICE * pageBytes.getCount();
    }

    /** Reads all ranges of a block together, so that a page that two of them share is verified and searched once. */
    private FetchRowsResponse sliceBlocks(
            FetchRowsRequest request, Selection selection, BufferLease lease, RewriteMemory memory, Scratch scratch)
            throws IOException {
        List<KeyRange> ranges = selection.ranges;
        ListMultimap<Integer, InputStream> slicesByRange = ArrayListMultimap.create();
        int[] columnIndexes = Ints.toArray(request.getColumnIndexesList());
        int[] byteCounts = new int[ranges.size()];
        ByteWriter output = scratch.output();
        Tombstones tombstones = BlockMessages.fromMessage(request.getTombstones());
        for (SelectedBlock selected : selection.blocks) {
            SourceBlock source = selected.source;
            Block block = blockOpener.apply(source.id);
            KeyRangeSet deletedKeys = tombstones.getDeletedKeys(block.getKeyRange(), source.order);
            if (!request.hasCornerCodec()) {
                prefetchPages(block, selected.keys, columnIndexes);
            }
            // The send queue has bounded the other columns by the size of their pages.
            boolean hasText = Arrays.stream(columnIndexes)
                    .anyMatch(index -> block.getColumnTypes().get(index).isStoredAsText());
            LongConsumer sliceListener = byteCount -> {
                checkResponseSize(output.size(), ranges.size());
                if (hasText) {
                    memory.addBytes(HEAP_BYTES_PER_SLICE_BYTE * byteCount);
                }
            };
            Consumer<KeyRange> writer = range ->
                    scratch.reader().writeSlices(block, columnIndexes, range, deletedKeys, output, sliceListener);
            KeyRange blockKeys = block.getKeyRange();
            for (int i = 0; i < ranges.size(); i++) {
                if (!ranges.get(i).overlaps(blockKeys) || !selected.keys.overlaps(ranges.get(i))) {
                    continue;
                }
                int offset = output.size();
                if (request.hasCornerCodec()) {
                    scratch.reader().forEachRangeWithRows(block, selection.rectangles.get(i), writer);
                } else {
                    writer.accept(ranges.get(i));
                }
                if (output.size() > offset) {
                    slicesByRange.put(i, new ByteArrayInputStream(output.getBytes(), offset, output.size() - offset));
                    byteCounts[i] += output.size() - offset;
                }
            }
        }
        FetchRowsResponse.Builder response = FetchRowsResponse.newBuilder();
        for (int i = 0; i < ranges.size(); i++) {
            response.addEncodedRows(
                    byteCounts[i] == 0
                            ? ByteString.EMPTY
                            : lease.readBytes(
                                    new SequenceInputStream(Collections.enumeration(slicesByRange.get(i))),
                                    byteCounts[i]));
        }
        return response.build();
    }

    private static void checkResponseSize(int byteCount, int rangeCount) {
        if (byteCount > MAX_RESPONSE_BYTES) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    "the rows of %d ranges exceed the limit of %d bytes for one response"
                            .formatted(rangeCount, MAX_RESPONSE_BYTES));
        }
    }

    private static void prefetchPages(Block block, KeyRangeSet keys, int... columnIndexes) {
        keys.ranges().forEach(range -> block.prefetchPages(range, columnIndexes));
    }

    private static List<KeyRange> toRanges(List<KeyRangeMessage> messages) {
        return List.copyOf(Lists.transform(messages, BlockMessages::fromMessage));
    }

    private static List<SeriesKeys> toRectangles(KeyCodecMessage message, List<KeyRange> corners) {
        KeyCodec codec = BlockMessages.fromMessage(message);
        return corners.stream()
                .map(range -> SeriesKeys.fromCorners(codec, range))
                .toList();
    }

    private static List<SourceBlock> listBlocks(List<BlockRun> runs) {
        List<SourceBlock> blocks = new ArrayList<>();
        for (BlockRun run : runs) {
            CommitOrder order = BlockMessages.fromMessage(run.getCommitOrder());
            for (int sequence : run.getSequencesList()) {
                blocks.add(new SourceBlock(new BlockId(run.getTransactionId(), sequence), order));
            }
        }
        return blocks;
    }

    private record SourceBlock(BlockId id, CommitOrder order) {}

    /** {@code keys} are the requested ranges in which the block has rows. */
    private record SelectedBlock(SourceBlock source, long firstKey, KeyRangeSet keys) {}

    /**
     * @param rectangles one for each of {@code ranges} if those are corners, and otherwise none
     * @param pageBytes slices are about as large as their pages, unless deletions make them repeat a page's texts
     */
    private record Selection(
            List<KeyRange> ranges, List<SeriesKeys> rectangles, List<SelectedBlock> blocks, long pageBytes) {}
}
