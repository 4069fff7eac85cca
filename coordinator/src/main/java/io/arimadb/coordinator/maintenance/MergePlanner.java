package io.arimadb.coordinator.maintenance;

import com.google.common.collect.ImmutableList;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.Tombstones;
import io.arimadb.storage.block.BlockEncoder;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * Chooses groups of a table's blocks, each of which the next compaction rewrites as one.
 *
 * @param mergeableBlocks those that may be combined with others
 * @param countsTombstones whether many small deletions justify a rewrite, because clustering will not remove them
 * @param deletedRowCounts lower bounds, for the blocks of which they are known
 */
record MergePlanner(
        int chunkRows,
        int workerCount,
        Collection<BlockEntry> mergeableBlocks,
        boolean countsTombstones,
        Map<BlockId, Long> deletedRowCounts) {
    /** A merge needs this many blocks, each filled to at most the inverse of this count. */
    static final int MIN_MERGED_BLOCK_COUNT = 8;

    private static final int MAX_MERGED_BLOCK_COUNT = 256;
    private static final int GROUPS_PER_WORKER = 2;

    /** A block of which this fraction is deleted is rewritten without the deleted rows. */
    private static final double MIN_DELETED_FRACTION = 0.25;

    /** Tombstones are cheap, so they justify a rewrite only in numbers that grow with the size of the block. */
    private static final int ROWS_PER_TOLERATED_TOMBSTONE = 16;

    private static final int MIN_TOLERATED_TOMBSTONE_COUNT = 16;

    /** Returns groups of readable blocks, each in commit order. */
    List<List<BlockEntry>> chooseGroups(TableSnapshot table, Predicate<BlockEntry> isReadable) {
        List<BlockEntry> smallBlocks = ImmutableList.sortedCopyOf(
                Comparator.comparing(BlockEntry::commitOrder).thenComparing(BlockEntry::id),
                chooseSmallBlocks(table, isReadable));
        Stream<List<BlockEntry>> rewrites = table.getBlocks().stream()
                .filter(block -> needsRewrite(table, block) && isReadable.test(block) && !smallBlocks.contains(block))
                .map(List::of);
        return Stream.concat(Stream.of(smallBlocks).filter(group -> !group.isEmpty()), rewrites)
                .limit((long) GROUPS_PER_WORKER * workerCount)
                .toList();
    }

    /** The largest source is at most half of the result, so a row is rewritten a logarithmic number of times. */
    private List<BlockEntry> chooseSmallBlocks(TableSnapshot table, Predicate<BlockEntry> isReadable) {
        ToDoubleFunction<BlockEntry> fillRatio =
                block -> estimateFillRatio(block, table.schema().columns().size());
        List<BlockEntry> candidates = mergeableBlocks.stream()
                .filter(block -> fillRatio.applyAsDouble(block) <= 1.0 / MIN_MERGED_BLOCK_COUNT)
                .filter(block -> table.blocksById().containsKey(block.id()) && isReadable.test(block))
                .sorted(Comparator.comparingDouble(fillRatio))
                .limit(MAX_MERGED_BLOCK_COUNT)
                .toList();
        int chosenCount = 0;
        double totalRatio = 0;
        for (int count = 1; count <= candidates.size(); count++) {
            double largestRatio = fillRatio.applyAsDouble(candidates.get(count - 1));
            totalRatio += largestRatio;
            if (count >= MIN_MERGED_BLOCK_COUNT && totalRatio <= 1 && 2 * largestRatio <= totalRatio) {
                chosenCount = count;
            }
        }
        return candidates.subList(0, chosenCount);
    }

    /** Returns a block's size relative to a full block. The file size counts double, as merged rows can compress less. */
    private double estimateFillRatio(BlockEntry block, int columnCount) {
        long byteSize = Math.max(block.rowCount() * columnCount * Long.BYTES, 2 * block.byteCount());
        return Math.max(
                (double) block.rowCount() / Math.min(chunkRows, BlockEncoder.MAX_ROW_COUNT),
                (double) byteSize / BlockEncoder.TARGET_BYTE_SIZE);
    }

    private boolean needsRewrite(TableSnapshot table, BlockEntry block) {
        Tombstones tombstones = table.tombstones();
        return tombstones.deletesAny(block.keyRange(), block.commitOrder())
                && (table.estimateDeletedFraction(block) >= MIN_DELETED_FRACTION
                        || deletedRowCounts.getOrDefault(block.id(), 0L) >= MIN_DELETED_FRACTION * block.rowCount()
                        || (countsTombstones
                                && tombstones.estimateCount(block.keyRange(), block.commitOrder())
                                        > Math.max(
                                                MIN_TOLERATED_TOMBSTONE_COUNT,
                                                block.rowCount() / ROWS_PER_TOLERATED_TOMBSTONE)));
    }
}
