package io.arimadb.coordinator.table;

import com.google.protobuf.ByteString;
import io.arimadb.common.Blocking;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.ScanBlockRequest;
import io.arimadb.rpc.proto.ScanBlockResponse;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockCursor;
import io.arimadb.storage.block.BlockEncoder;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.LongStream;

/**
 * Reads the keys of some blocks in consecutive ranges, called <i>windows</i>, several of which are read and processed at once. One merge of all
 * blocks would wait for each of its pages, which are small if thousands of blocks span the same partitions.
 */
record KeyWindows(WriteContext context, TableReader reader) {
    private static final int TARGET_KEY_COUNT = WriteContext.BATCH_BYTES / Long.BYTES;
    /** A window with more keys is merged from its blocks instead. */
    private static final int MAX_KEY_COUNT = TARGET_KEY_COUNT + BlockEncoder.MAX_ROW_COUNT;

    /** A key in a growing buffer, its sorted copy, its counts, and a run of its own. */
    private static final int HEAP_BYTES_PER_KEY = 100;

    private static final int MAX_CONCURRENT_WINDOWS = 16;
    private static final int MAX_CONCURRENT_SCANS = 8;

    /** A block whose partitions have fewer rows on average, as with one distant time, is not divided by partition. */
    private static final int MIN_PART_ROW_COUNT = 256;

    /** A range that has about {@code rowCount} keys of one block. */
    private record Part(KeyRange keys, long rowCount) {}

    /**
     * Applies {@code mapper} to batches of ascending keys, on any thread. {@code consumer} gets the results in key order, on the calling thread. The
     * batches are as those of {@link WriteContext#readKeys}.
     */
    <T> void mapKeys(Function<long[], T> mapper, Consumer<T> consumer) {
        List<KeyRange> windows = planWindows();
        if (windows.size() < 2) {
            context.readKeys(reader, List.of(), keys -> consumer.accept(mapper.apply(keys)));
            return;
        }
        long windowBytes = (long) HEAP_BYTES_PER_KEY * TARGET_KEY_COUNT;
        int concurrency = Math.clamp(
                context.tables().getBudget().getMaxShareBytes() / 2 / windowBytes,
                1,
                Math.min(windows.size(), MAX_CONCURRENT_WINDOWS));
        Deque<FutureTask<Optional<List<T>>>> tasks = new ArrayDeque<>();
        try (var _ = context.chargeBytes(concurrency * windowBytes)) {
            for (int index = 0; index < windows.size(); index++) {
                while (tasks.size() < concurrency && index + tasks.size() < windows.size()) {
                    KeyRange window = windows.get(index + tasks.size());
                    tasks.add(new FutureTask<>(() -> readWindow(window)
                            .map(keys -> keys.length == 0 ? List.of() : List.of(mapper.apply(keys)))));
                    Thread.startVirtualThread(tasks.getLast());
                }
                Optional<List<T>> results = Blocking.await(tasks.element());
                tasks.remove();
                if (results.isPresent()) {
                    results.get().forEach(consumer);
                } else {
                    context.readKeys(
                            reader.selectRange(windows.get(index)),
                            List.of(),
                            keys -> consumer.accept(mapper.apply(keys)));
                }
            }
        } finally {
            tasks.forEach(task -> task.cancel(true));
        }
    }

    /** Returns the ascending keys in {@code window}, or empty if they are too many. */
    private Optional<long[]> readWindow(KeyRange window) {
        TableReader windowReader = reader.selectRange(window);
        AtomicLong keyCount = new AtomicLong();
        List<List<ByteString>> pagesByBlock = TaskGroup.mapConcurrently(
                windowReader.listBlocks(), MAX_CONCURRENT_SCANS, block -> readPages(windowReader, block, keyCount));
        if (keyCount.get() > MAX_KEY_COUNT) {
            return Optional.empty();
        }
        List<RowBatch> pages = pagesByBlock.stream()
                .flatMap(List::stream)
                .map(page -> RowBatchCodec.decode(page.toByteArray()))
                .filter(page -> page.getRowCount() > 0)
                .sorted(Comparator.comparingLong(page -> page.getLong(0, 0)))
                .toList();
        long[] keys = new long[pages.stream().mapToInt(RowBatch::getRowCount).sum()];
        int offset = 0;
        for (RowBatch page : pages) {
            System.arraycopy(page.getColumn(0).getLongs(), 0, keys, offset, page.getRowCount());
            offset += page.getRowCount();
        }
        Arrays.sort(keys);
        return Optional.of(keys);
    }

    /** Returns the encoded keys of {@code block}, and adds their number to {@code keyCount}. It stops once that exceeds the limit. */
    private static List<ByteString> readPages(TableReader windowReader, BlockEntry block, AtomicLong keyCount) {
        ScanBlockRequest.Builder request = ScanBlockRequest.newBuilder()
                .setBlock(block.toVisibleBlock())
                .setTombstones(windowReader.selectTombstones(List.of(block)))
                .addColumnIndexes(BlockCursor.KEY_COLUMN)
                .setRange(BlockMessages.toMessage(windowReader.getRange()));
        List<ByteString> pages = new ArrayList<>();
        for (boolean hasRows = true; hasRows && keyCount.get() <= MAX_KEY_COUNT; ) {
            ScanBlockResponse response = windowReader.scanBlock(block, request.build());
            keyCount.addAndGet(response.getNextOffset() - request.getOffset());
            pages.add(response.getRows());
            request.setOffset(response.getNextOffset());
            hasRows = response.getRemainingRowCount() > 0;
        }
        return pages;
    }

    /** Returns ascending ranges that cover all keys, or none if the blocks overlap so much that most would be read for each. */
    private List<KeyRange> planWindows() {
        List<Part> parts = reader.listBlocks().stream()
                .flatMap(block -> listParts(block).stream())
                .sorted(Comparator.comparingLong(part -> part.keys.lastKey()))
                .toList();
        List<KeyRange> windows = new ArrayList<>();
        long firstKey = Long.MIN_VALUE;
        long keyCount = 0;
        for (Part part : parts) {
            keyCount += part.rowCount;
            long lastKey = part.keys.lastKey();
            if (keyCount >= TARGET_KEY_COUNT
                    && firstKey <= lastKey
                    && lastKey < parts.getLast().keys.lastKey()) {
                windows.add(new KeyRange(firstKey, lastKey));
                firstKey = lastKey + 1;
                keyCount = 0;
            }
        }
        windows.add(new KeyRange(firstKey, Long.MAX_VALUE));
        long readCount = parts.stream()
                .mapToLong(
                        part -> KeyRange.findEndIndex(windows, part.keys) - KeyRange.findStartIndex(windows, part.keys))
                .sum();
        return readCount <= 2L * parts.size() ? windows : List.of();
    }

    private List<Part> listParts(BlockEntry block) {
        KeyCodec codec = reader.getTable().schema().getKeyCodec();
        long firstPartition = codec.getPartition(block.keyRange().firstKey());
        long partitionCount = codec.getPartition(block.keyRange().lastKey()) - firstPartition + 1;
        if (!block.hasOrdinals() || partitionCount > block.rowCount() / MIN_PART_ROW_COUNT) {
            return List.of(new Part(block.keyRange(), block.rowCount()));
        }
        return LongStream.range(firstPartition, firstPartition + partitionCount)
                .mapToObj(partition -> new Part(
                        codec.getPartitionKeys(partition, (int) block.ordinals().firstKey(), (int)
                                block.ordinals().lastKey()),
                        block.rowCount() / partitionCount))
                .toList();
    }
}
