package io.arimadb.coordinator.maintenance;

import com.google.common.collect.ImmutableList;
import com.google.common.primitives.UnsignedLong;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.Tombstone;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.block.BlockEncoder;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;

/** Chooses the blocks of a table that the next compaction merges into one. */
final class CompactionPlanner {
    private static final int MIN_MERGED_BLOCK_COUNT = 8;
    private static final int MAX_MERGED_BLOCK_COUNT = 256;
    private static final double MIN_DELETED_FRACTION = 0.25;
    /** Tombstones are cheap, so they justify a rewrite only in numbers that grow with the size of the block. */
    private static final int ROWS_PER_TOLERATED_TOMBSTONE = 1024;

    private static final int MIN_TOLERATED_TOMBSTONE_COUNT = 16;

    private CompactionPlanner() {}

    /** Returns readable blocks in commit order, or an empty list if no compaction is worthwhile. */
    static List<BlockEntry> chooseSources(TableSnapshot table, Predicate<BlockEntry> isReadable) {
        List<BlockEntry> smallBlocks = chooseSmallBlocks(table, isReadable);
        if (!smallBlocks.isEmpty()) {
            return ImmutableList.sortedCopyOf(
                    Comparator.comparing(BlockEntry::commitOrder).thenComparing(BlockEntry::id), smallBlocks);
        }
        return table.getBlocks().stream()
                .filter(block -> needsRewrite(block, table.tombstones()))
                .filter(isReadable)
                .limit(1)
                .toList();
    }

    /** The largest source is at most half of the result, so a row is rewritten a logarithmic number of times. */
    private static List<BlockEntry> chooseSmallBlocks(TableSnapshot table, Predicate<BlockEntry> isReadable) {
        ToDoubleFunction<BlockEntry> fillRatio =
                block -> estimateFillRatio(block, table.schema().columns().size());
        List<BlockEntry> candidates = table.getBlocks().stream()
                .filter(block -> fillRatio.applyAsDouble(block) <= 1.0 / MIN_MERGED_BLOCK_COUNT)
                .filter(isReadable)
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
    private static double estimateFillRatio(BlockEntry block, int columnCount) {
        long byteSize = Math.max(block.rowCount() * columnCount * Long.BYTES, 2 * block.byteCount());
        return Math.max(
                (double) block.rowCount() / BlockEncoder.MAX_ROW_COUNT,
                (double) byteSize / BlockEncoder.TARGET_BYTE_SIZE);
    }

    /** Estimates the deleted fraction from key ranges, as if the block's keys were evenly spaced. */
    private static boolean needsRewrite(BlockEntry block, List<Tombstone> tombstones) {
        int tombstoneCount = 0;
        double deletedKeyCount = 0;
        for (Tombstone tombstone : tombstones) {
            if (tombstone.appliesTo(block)) {
                tombstoneCount++;
                deletedKeyCount +=
                        countKeys(tombstone.range().intersect(block.keyRange()).orElseThrow());
            }
        }
        return deletedKeyCount >= MIN_DELETED_FRACTION * countKeys(block.keyRange())
                || tombstoneCount
                        > Math.max(MIN_TOLERATED_TOMBSTONE_COUNT, block.rowCount() / ROWS_PER_TOLERATED_TOMBSTONE);
    }

    private static double countKeys(KeyRange range) {
        return UnsignedLong.fromLongBits(range.lastKey() - range.firstKey()).doubleValue() + 1;
    }
}
