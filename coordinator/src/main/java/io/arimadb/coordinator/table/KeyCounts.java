package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import com.google.protobuf.UnsafeByteOperations;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.ProbeBlockRequest;
import io.arimadb.rpc.proto.ProbeBlockResponse;
import io.arimadb.rpc.proto.ScanBlockRequest;
import io.arimadb.rpc.proto.ScanBlockResponse;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.block.BlockCursor;
import io.arimadb.storage.codec.RowBatchCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The visible rows of a table at and between some keys, which the workers count.
 *
 * @param keys ascending and distinct
 * @param matchCounts the rows that have each key
 * @param gapCounts an upper bound of the rows between each key and its predecessor
 */
@SuppressWarnings("ArrayRecordComponent")
record KeyCounts(KeyCodec codec, long[] keys, long[] matchCounts, long[] gapCounts) {
    /** For probes that may each send all keys. */
    private static final int MAX_CONCURRENT_PROBES = 16;

    private static final int MAX_CONCURRENT_SCANS = 64;
    private static final int MAX_CONCURRENT_NARROW_PROBES = 128;

    /** A probe of this many keys costs little more than its call. */
    private static final int MAX_NARROW_KEY_COUNT = 1024;

    /** Bounds the memory of a probe, here and on its worker. */
    static final int MAX_PROBED_KEY_COUNT = 5 << 17;

    /** If the probes would send each key more often than this, the blocks are not clustered, and most have few rows between the keys. */
    private static final int MAX_PROBES_PER_KEY = 8;

    private static final int MAX_SCANNED_KEY_COUNT = 1 << 14;

    /** The range of {@code reader} encloses {@code keys}. */
    static KeyCounts probeKeys(TableReader reader, long[] keys, SmallBlockKeys smallBlocks) {
        KeyCounts counts = new KeyCounts(
                reader.getTable().schema().getKeyCodec(), keys, new long[keys.length], new long[keys.length]);
        List<BlockEntry> probedBlocks = new ArrayList<>();
        for (BlockEntry block : reader.listBlocks()) {
            if (!counts.tryCountWithoutKeys(block) && !counts.tryCountGaps(smallBlocks.findKeys(block))) {
                probedBlocks.add(block);
            }
        }
        Map<Boolean, List<BlockEntry>> blocksByWidth = probedBlocks.stream()
                .collect(Collectors.partitioningBy(block -> counts.countKeysInside(block) > MAX_NARROW_KEY_COUNT));
        List<BlockEntry> wideBlocks = blocksByWidth.getOrDefault(true, List.of());
        IntSummaryStatistics keyCounts =
                wideBlocks.stream().mapToInt(counts::countKeysInside).summaryStatistics();
        boolean repeatsKeys = keyCounts.getSum() > (long) MAX_PROBES_PER_KEY * keys.length;
        if (keys.length > MAX_PROBED_KEY_COUNT && (repeatsKeys || keyCounts.getMax() > MAX_PROBED_KEY_COUNT)) {
            return probeSlices(reader, keys, smallBlocks);
        }
        counts.probeBlocks(
                reader, blocksByWidth.getOrDefault(false, List.of()), MAX_CONCURRENT_NARROW_PROBES, smallBlocks);
        counts.probeBlocks(
                reader,
                repeatsKeys ? counts.countSparseBlocks(reader, wideBlocks) : wideBlocks,
                repeatsKeys ? MAX_CONCURRENT_PROBES : MAX_CONCURRENT_SCANS,
                smallBlocks);
        return counts;
    }

    /**
     * Returns counts whose runs and total of matches are those of {@link #probeKeys}, if each of {@code storedKeys} has one row and no other row
     * lies between those of a series. Only the first and the last key of each series are probed.
     *
     * @param storedKeys ascending keys, each of which is known to have a row
     * @param prober calls {@link #probeKeys}
     */
    static Optional<KeyCounts> probeWholeRuns(KeyCodec codec, long[] storedKeys, Function<long[], KeyCounts> prober) {
        IntStream.Builder boundIndexes = IntStream.builder().add(0);
        for (int index = 1; index < storedKeys.length; index++) {
            if (storedKeys[index] == storedKeys[index - 1]) {
                return Optional.empty();
            }
            if (index + 1 == storedKeys.length || codec.crossesSeries(storedKeys[index - 1], storedKeys[index + 1])) {
                boundIndexes.add(index);
            }
        }
        int[] indexes = boundIndexes.build().toArray();
        KeyCounts counts = prober.apply(
                IntStream.of(indexes).mapToLong(index -> storedKeys[index]).toArray());
        for (int bound = 0; bound < indexes.length; bound++) {
            int innerKeyCount = bound == 0 ? 0 : indexes[bound] - indexes[bound - 1] - 1;
            if (counts.matchCounts[bound] != 1 || (innerKeyCount > 0 && counts.gapCounts[bound] != innerKeyCount)) {
                return Optional.empty();
            }
            counts.matchCounts[bound] += innerKeyCount;
            counts.gapCounts[bound] -= innerKeyCount;
        }
        return Optional.of(counts);
    }

    /** Each slice starts with the last key of its predecessor, so that the rows between them are counted. */
    private static KeyCounts probeSlices(TableReader reader, long[] keys, SmallBlockKeys smallBlocks) {
        KeyCounts counts = new KeyCounts(
                reader.getTable().schema().getKeyCodec(), keys, new long[keys.length], new long[keys.length]);
        for (int startIndex = 0; startIndex < keys.length - 1; startIndex += MAX_PROBED_KEY_COUNT - 1) {
            long[] sliceKeys =
                    Arrays.copyOfRange(keys, startIndex, Math.min(keys.length, startIndex + MAX_PROBED_KEY_COUNT));
            KeyCounts slice = probeKeys(
                    reader.selectRange(new KeyRange(sliceKeys[0], sliceKeys[sliceKeys.length - 1])),
                    sliceKeys,
                    smallBlocks);
            System.arraycopy(slice.matchCounts, 0, counts.matchCounts, startIndex, sliceKeys.length);
            System.arraycopy(slice.gapCounts, 1, counts.gapCounts, startIndex + 1, sliceKeys.length - 1);
        }
        return counts;
    }

    /** Neighboring blocks tend to have the same replicas, so key order would keep only a few workers busy. */
    private void probeBlocks(TableReader reader, List<BlockEntry> blocks, int concurrency, SmallBlockKeys smallBlocks) {
        List<BlockEntry> shuffledBlocks = new ArrayList<>(blocks);
        Collections.shuffle(shuffledBlocks, reader.getClient().getScheduler().getRandom());
        var _ = TaskGroup.mapConcurrently(shuffledBlocks, concurrency, block -> {
            if (!tryCountGaps(smallBlocks.readKeys(reader, block))) {
                probeBlock(reader, block);
            }
            return block;
        });
    }

    static KeyRangeSet getSpan(long[] sortedKeys) {
        return KeyRangeSet.of(new KeyRange(sortedKeys[0], sortedKeys[sortedKeys.length - 1]));
    }

    /** The indexes of the keys in a range. {@code endIndex} is exclusive. */
    private record Span(int startIndex, int endIndex) {}

    /** A range of keys, and the rows between it and the preceding run. */
    record Run(KeyRange keys, long precedingRowCount) {}

    /** Returns the fewest ranges, each of one series, that have all rows of the selected keys and no other row. {@code isSelected} takes an index. */
    List<Run> findRuns(IntPredicate isSelected) {
        List<Run> runs = new ArrayList<>();
        long otherRowCount = 0;
        for (int index = 0; index < keys.length; index++) {
            otherRowCount += gapCounts[index];
            if (matchCounts[index] == 0 || !isSelected.test(index)) {
                otherRowCount += matchCounts[index];
                continue;
            }
            long firstKey = keys[index];
            while (index + 1 < keys.length
                    && gapCounts[index + 1] == 0
                    && matchCounts[index + 1] > 0
                    && !codec.crossesSeries(firstKey, keys[index + 1])
                    && isSelected.test(index + 1)) {
                index++;
            }
            if (otherRowCount == 0
                    && !runs.isEmpty()
                    && !codec.crossesSeries(runs.getLast().keys.lastKey(), firstKey)) {
                Run last = runs.removeLast();
                runs.add(new Run(new KeyRange(last.keys.firstKey(), keys[index]), last.precedingRowCount));
            } else {
                runs.add(new Run(new KeyRange(firstKey, keys[index]), otherRowCount));
                otherRowCount = 0;
            }
        }
        return runs;
    }

    /** Returns the keys of {@link #findRuns}. */
    KeyRangeSet selectKeys(IntPredicate isSelected) {
        return new KeyRangeSet(Lists.transform(findRuns(isSelected), Run::keys));
    }

    /** Counts the rows of those {@code blocks} that have fewer keys to return than a probe would send. Returns the others. */
    private List<BlockEntry> countSparseBlocks(TableReader reader, List<BlockEntry> blocks) {
        if (keys.length < MAX_SCANNED_KEY_COUNT) {
            return blocks;
        }
        return TaskGroup.mapConcurrently(
                        blocks,
                        MAX_CONCURRENT_SCANS,
                        block -> Optional.of(block).filter(_ -> !tryScanKeys(reader, block)))
                .stream()
                .flatMap(Optional::stream)
                .toList();
    }

    private boolean tryScanKeys(TableReader reader, BlockEntry block) {
        ScanBlockResponse response = reader.scanBlock(
                block,
                ScanBlockRequest.newBuilder()
                        .setBlock(block.toVisibleBlock())
                        .setTombstones(reader.selectTombstones(List.of(block)))
                        .addColumnIndexes(BlockCursor.KEY_COLUMN)
                        .setRange(BlockMessages.toMessage(new KeyRange(keys[0], keys[keys.length - 1])))
                        .setLimit(Math.clamp(countKeysInside(block), 1, MAX_SCANNED_KEY_COUNT))
                        .build());
        if (response.getRemainingRowCount() > 0) {
            return false;
        }
        addRows(RowBatchCodec.decode(response.getRows().toByteArray()));
        return true;
    }

    /** {@code rows} has the keys of visible rows, from the first to the last of {@link #keys}. */
    private synchronized void addRows(RowBatch rows) {
        for (int row = 0; row < rows.getRowCount(); row++) {
            int index = Arrays.binarySearch(keys, rows.getLong(0, row));
            if (index >= 0) {
                matchCounts[index]++;
            } else {
                gapCounts[-index - 1]++;
            }
        }
    }

    private int countKeysInside(BlockEntry block) {
        return listSpans(block).stream()
                .mapToInt(span -> span.endIndex - span.startIndex)
                .sum();
    }

    /**
     * Returns a span for each partition of {@code block} if its ordinals are known, and otherwise one. They ascend, and each row of the block lies in one,
     * or in the gap that follows one. The partitions without any of {@link #keys} have none of their own.
     */
    private List<Span> listSpans(BlockEntry block) {
        if (!block.hasOrdinals()) {
            return List.of(findSpan(block.keyRange()));
        }
        List<Span> spans = new ArrayList<>();
        long partition = codec.getPartition(block.keyRange().firstKey());
        while (partition <= codec.getPartition(block.keyRange().lastKey())) {
            spans.add(findSpan(
                    codec.getPartitionKeys(partition, (int) block.ordinals().firstKey(), (int)
                            block.ordinals().lastKey())));
            if (spans.getLast().endIndex == keys.length) {
                break;
            }
            partition = Math.max(partition + 1, codec.getPartition(keys[spans.getLast().endIndex]));
        }
        return spans;
    }

    private Span findSpan(KeyRange range) {
        int lastIndex = Arrays.binarySearch(keys, range.lastKey());
        return new Span(countKeysBelow(range.firstKey()), lastIndex >= 0 ? lastIndex + 1 : -lastIndex - 1);
    }

    /** Adds all rows of {@code block} to each gap in which it can have some, unless it can have one of {@link #keys}. */
    private boolean tryCountWithoutKeys(BlockEntry block) {
        if (countKeysInside(block) > 0) {
            return false;
        }
        listSpans(block).stream()
                .mapToInt(Span::endIndex)
                .filter(index -> index < keys.length)
                .distinct()
                .forEach(index -> gapCounts[index] += block.rowCount());
        return true;
    }

    /** Counts the rows of a block whose keys are known, unless it has one of {@link #keys}. Only a probe can tell whether that row is deleted. */
    private synchronized boolean tryCountGaps(Optional<long[]> knownKeys) {
        if (knownKeys.isEmpty()) {
            return false;
        }
        long[] blockKeys = knownKeys.get();
        int startIndex = countKeysBelow(blockKeys[0]);
        int endIndex = Math.min(keys.length, countKeysBelow(blockKeys[blockKeys.length - 1]) + 1);
        int[] lowerCounts = new int[endIndex - startIndex + 1];
        for (int index = startIndex; index < endIndex; index++) {
            int position = Arrays.binarySearch(blockKeys, keys[index]);
            if (position >= 0) {
                return false;
            }
            lowerCounts[index - startIndex + 1] = -position - 1;
        }
        for (int index = startIndex; index < endIndex; index++) {
            gapCounts[index] += lowerCounts[index - startIndex + 1] - lowerCounts[index - startIndex];
        }
        return true;
    }

    /** Sends the keys of each of the block's spans with one neighbour on each side, so that the rows at its ends are counted too. */
    private void probeBlock(TableReader reader, BlockEntry block) {
        List<KeyRange> indexRanges = new KeyRangeSet(Lists.transform(
                        listSpans(block),
                        span -> new KeyRange(
                                Math.max(0, span.startIndex - 1), Math.min(keys.length - 1, span.endIndex))))
                .ranges();
        ProbeBlockRequest request = createRequest(reader, block, indexRanges);
        addCounts(indexRanges, reader.readBlock(block, stub -> stub.probeBlock(request)));
    }

    /** This and {@link #addCounts} hold the lock, so that only one probe's keys or counts are on the heap as arrays. */
    private synchronized ProbeBlockRequest createRequest(
            TableReader reader, BlockEntry block, List<KeyRange> indexRanges) {
        long[] probedKeys = Longs.concat(indexRanges.stream()
                .map(indexes -> Arrays.copyOfRange(keys, (int) indexes.firstKey(), (int) indexes.lastKey() + 1))
                .toArray(long[][]::new));
        return ProbeBlockRequest.newBuilder()
                .setBlock(block.toVisibleBlock())
                .setTombstones(reader.selectTombstones(block, probedKeys))
                .setKeys(UnsafeByteOperations.unsafeWrap(RowBatchCodec.encode(RowBatch.ofLongs(probedKeys))))
                .build();
    }

    private synchronized void addCounts(List<KeyRange> indexRanges, ProbeBlockResponse response) {
        RowBatch counts = RowBatchCodec.decode(response.getCounts().toByteArray());
        int row = 0;
        for (KeyRange indexes : indexRanges) {
            for (int index = (int) indexes.firstKey(); index <= indexes.lastKey(); index++, row++) {
                matchCounts[index] += counts.getLong(0, row);
                gapCounts[index] += counts.getLong(1, row);
            }
        }
    }

    private int countKeysBelow(long key) {
        int index = Arrays.binarySearch(keys, key);
        return index >= 0 ? index : -index - 1;
    }
}
