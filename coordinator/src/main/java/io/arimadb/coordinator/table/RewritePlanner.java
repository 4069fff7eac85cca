package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.block.BlockEncoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Divides the rows of some key ranges among rewrites. The sources of a rewrite have the same replicas, so that whatever the
 * table's layout, no worker fetches a block.
 *
 * @param blockRowCount the most rows that a rewrite takes from several sources
 * @param consumer receives the rewrites, for each replica set in turn
 */
record RewritePlanner(
        KeyCodec codec,
        long blockRowCount,
        Function<BlockEntry, List<Integer>> replicaFinder,
        Consumer<Rewrite> consumer) {
    /** Bounds the tombstones of a request. */
    static final int MAX_GAP_COUNT = 1 << 16;

    /** A worker verifies each source whole, and fetches it if it has lost its replica. */
    private static final long MAX_SOURCE_BYTES = BlockEncoder.TARGET_BYTE_SIZE;

    /** Keys between two deleted runs, and an upper bound of their rows. */
    record Gap(KeyRange keys, long rowCount) {}

    /** The rows of {@code sources}, which are in commit order, that have {@code keys}. */
    record Rewrite(List<BlockEntry> sources, List<KeyRange> keys) {}

    /** A block, and the indexes of the gaps in which it can have rows. */
    private record Source(BlockEntry block, List<KeyRange> indexRanges) {
        double countGaps() {
            return indexRanges.stream().mapToDouble(KeyRange::countKeys).sum();
        }
    }

    /** Each row of {@code blocks} in the ascending {@code gaps} is in exactly one rewrite. */
    void planRewrites(List<BlockEntry> blocks, List<Gap> gaps) {
        List<BlockEntry> splitBlocks = new ArrayList<>();
        Map<Set<Integer>, Deque<Source>> sourcesByReplicas = new HashMap<>();
        List<BlockEntry> sortedBlocks = new ArrayList<>(blocks);
        sortedBlocks.sort(
                Comparator.<BlockEntry>comparingLong(block -> block.ordinals().firstKey())
                        .thenComparingLong(block -> block.keyRange().firstKey()));
        for (BlockEntry block : sortedBlocks) {
            Source source = new Source(block, findIndexRanges(block, Lists.transform(gaps, Gap::keys)));
            if (source.countGaps() > MAX_GAP_COUNT) {
                splitBlocks.add(block);
            } else if (!source.indexRanges.isEmpty()) {
                sourcesByReplicas
                        .computeIfAbsent(Set.copyOf(replicaFinder.apply(block)), _ -> new ArrayDeque<>())
                        .add(source);
            }
        }
        while (!sourcesByReplicas.isEmpty()) {
            sourcesByReplicas.values().forEach(sources -> consumer.accept(takeRewrite(sources, gaps)));
            sourcesByReplicas.values().removeIf(Deque::isEmpty);
        }
        if (!splitBlocks.isEmpty()) {
            Lists.partition(gaps, MAX_GAP_COUNT).forEach(part -> planRewrites(splitBlocks, part));
        }
    }

    /** Removes as many leading {@code sources} as one rewrite can take, and at least one. */
    private Rewrite takeRewrite(Deque<Source> sources, List<Gap> gaps) {
        List<BlockEntry> blocks = new ArrayList<>();
        KeyRangeSet gapIndexes = KeyRangeSet.EMPTY;
        long gapCount = 0;
        long gapRowCount = 0;
        long storedRowCount = 0;
        long byteCount = 0;
        while (!sources.isEmpty()) {
            BlockEntry block = sources.element().block;
            List<KeyRange> indexRanges = new ArrayList<>(gapIndexes.ranges());
            for (KeyRange indexes : sources.element().indexRanges) {
                for (KeyRange addedIndexes : gapIndexes.subtractFrom(indexes)) {
                    indexRanges.add(addedIndexes);
                    for (Gap gap : selectGaps(gaps, addedIndexes)) {
                        gapCount++;
                        gapRowCount += gap.rowCount;
                    }
                }
            }
            storedRowCount += block.rowCount();
            byteCount += block.byteCount();
            if (!blocks.isEmpty()
                    && (gapCount > MAX_GAP_COUNT
                            || byteCount > MAX_SOURCE_BYTES
                            || Math.min(gapRowCount, storedRowCount) > blockRowCount)) {
                break;
            }
            blocks.add(sources.remove().block);
            gapIndexes = new KeyRangeSet(indexRanges);
        }
        blocks.sort(Comparator.comparing(BlockEntry::commitOrder));
        return new Rewrite(
                blocks,
                gapIndexes.ranges().stream()
                        .flatMap(indexes -> selectGaps(gaps, indexes).stream())
                        .map(Gap::keys)
                        .toList());
    }

    private static List<Gap> selectGaps(List<Gap> gaps, KeyRange indexes) {
        return gaps.subList((int) indexes.firstKey(), (int) indexes.lastKey() + 1);
    }

    /** Returns ascending, disjoint ranges of the indexes of the {@code gaps} that overlap the keys and the series of {@code block}. */
    private List<KeyRange> findIndexRanges(BlockEntry block, List<KeyRange> gaps) {
        List<KeyRange> indexRanges = new ArrayList<>();
        int index = KeyRange.findStartIndex(gaps, block.keyRange());
        int endIndex = KeyRange.findEndIndex(gaps, block.keyRange());
        if (!block.hasOrdinals()) {
            return index < endIndex ? List.of(new KeyRange(index, endIndex - 1)) : List.of();
        }
        long partition = codec.getPartition(block.keyRange().firstKey());
        for (; index < endIndex; partition++) {
            partition = Math.max(partition, codec.getPartition(gaps.get(index).firstKey()));
            if (partition > codec.getPartition(block.keyRange().lastKey())) {
                break;
            }
            KeyRange keys =
                    codec.getPartitionKeys(partition, (int) block.ordinals().firstKey(), (int)
                            block.ordinals().lastKey());
            int startIndex = Math.max(index, KeyRange.findStartIndex(gaps, keys));
            index = Math.max(startIndex, KeyRange.findEndIndex(gaps, keys));
            if (startIndex < index) {
                indexRanges.add(new KeyRange(startIndex, index - 1));
            }
        }
        return indexRanges;
    }
}
