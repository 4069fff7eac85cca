package io.arimadb.coordinator.maintenance;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.SeriesBlockIndex;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.BaseBlocks;
import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.CommitOrder;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.block.BlockEncoder;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Chooses the ranges of a table that clustering rewrites. Its thresholds bound the write amplification. */
final class ClusteringPlanner {
    /** A range is rewritten once this share of its rows is outside its base block. */
    private static final int ADDED_ROW_DIVISOR = 16;

    private static final double MAX_DELETED_FRACTION = 0.125;
    private static final int ROWS_PER_TOLERATED_TOMBSTONE = 4096;
    private static final int MIN_TOLERATED_TOMBSTONE_COUNT = 16;
    private static final int MAX_LATER_BLOCK_COUNT = 32;

    private static final int MIN_UNLIMITED_CHUNK_ROWS = 1 << 16;
    private static final int MAX_SMALL_BLOCK_COUNT = 4096;

    private final TableSnapshot table;
    private final long minRowCount;
    private final List<TableRange> ranges;

    /** The blocks that are no range's base, and those of them that are too large to be left to merging. */
    private final List<BlockEntry> otherBlocks;

    private final List<BlockEntry> largeBlocks;

    private final KeyRangeSet largeBlockKeys;

    /** For each range, the rows of the other blocks that it encloses and that have no deleted rows. */
    private final Map<KeyRange, Long> enclosedRowCounts = new HashMap<>();

    /** For each range, the stored rows of the other blocks that it encloses and that may have deleted rows. */
    private final Map<KeyRange, Long> partlyDeletedRowCounts = new HashMap<>();

    /** {@code intervals} partition the keys into ranges of at most {@code blockRows} rows. */
    ClusteringPlanner(TableSnapshot table, List<CountedInterval> intervals, int blockRows) {
        this.table = table;
        minRowCount = getMinRowCount(blockRows);
        Map<KeyRange, BlockEntry> baseBlocks =
                BaseBlocks.findBaseBlocks(table, Lists.transform(intervals, CountedInterval::range));
        ranges = intervals.stream()
                .map(interval ->
                        new TableRange(interval.range(), interval.rowCount(), baseBlocks.get(interval.range()), false))
                .toList();
        Set<BlockEntry> bases = Set.copyOf(baseBlocks.values());
        otherBlocks = table.getBlocks().stream()
                .filter(block -> !bases.contains(block))
                .toList();
        largeBlocks = otherBlocks.stream()
                .filter(block -> block.rowCount() >= minRowCount)
                .toList();
        largeBlockKeys = new KeyRangeSet(Lists.transform(largeBlocks, BlockEntry::keyRange));
        List<KeyRange> keys = Lists.transform(intervals, CountedInterval::range);
        for (BlockEntry block : otherBlocks) {
            int index = KeyRange.findStartIndex(keys, block.keyRange());
            if (index < keys.size() && keys.get(index).encloses(block.keyRange())) {
                boolean hasDeletions = table.tombstones().deletesAny(block.keyRange(), block.commitOrder());
                (hasDeletions ? partlyDeletedRowCounts : enclosedRowCounts)
                        .merge(keys.get(index), block.rowCount(), Long::sum);
            }
        }
    }

    /** Returns the most rows of a clustered block: those of a chunk, or fewer if the rows are wide. */
    static int chooseBlockRows(TableSnapshot table, int chunkRows) {
        long maxRows = Long.highestOneBit(Math.max(1, BlockEncoder.TARGET_BYTE_SIZE / table.estimateRowBytes()));
        return (int) Math.min(Math.min(chunkRows, BlockEncoder.MAX_ROW_COUNT), maxRows);
    }

    /** Returns the number of added rows that justifies a rewrite.  */
    static long getMinRowCount(int blockRows) {
        return Math.ceilDiv(blockRows, ADDED_ROW_DIVISOR);
    }

    /**
     * Returns whether the table is large enough to gain from clustering, and would not become too many tiny files. One that is ordered by series does not
     * gain either: each of its series is already in one block, or in two.
     */
    static boolean isEligible(TableSnapshot table, int chunkRows) {
        long rowCount = table.sumStoredRows();
        return rowCount >= getMinRowCount(chooseBlockRows(table, chunkRows))
                && (chunkRows >= MIN_UNLIMITED_CHUNK_ROWS || rowCount <= (long) MAX_SMALL_BLOCK_COUNT * chunkRows)
                && !SeriesBlockIndex.isOrderedBySeries(table, 1 - 1.0 / ADDED_ROW_DIVISOR);
    }

    /** Returns all ranges in key order, empty ones included. */
    List<TableRange> getRanges() {
        return ranges;
    }

    /** Returns the blocks that a merge may combine: merging the base blocks of two ranges would undo the clustering. */
    Collection<BlockEntry> getMergeableBlocks() {
        return ranges.size() == 1 ? table.getBlocks() : otherBlocks;
    }

    /** Returns, for each base block, a lower bound of its deleted rows. Unlike a sample of keys, no outlier distorts it. */
    Map<BlockId, Long> countDeletedBaseRows() {
        Map<BlockId, Long> rowCounts = new HashMap<>();
        for (TableRange range : ranges) {
            BlockEntry base = range.baseBlock();
            if (base != null && base.rowCount() > range.rowCount()) {
                rowCounts.put(base.id(), base.rowCount() - range.rowCount());
            }
        }
        return rowCounts;
    }

    /** Returns whether every range fits in a block, which it does unless one key has too many rows. */
    boolean canCluster() {
        return ranges.stream().allMatch(range -> range.rowCount() <= BlockEncoder.MAX_ROW_COUNT);
    }

    /** Returns the ranges to rewrite, in key order. */
    List<TableRange> chooseRanges() {
        return ranges.stream()
                .filter(range -> range.rowCount() > 0)
                .filter(range -> hasManyAddedRows(range)
                        || hasManyDeletions(range)
                        || hasManyDeletedRows(range)
                        || hasManyLaterBlocks(range))
                .toList();
    }

    /** Returns whether most of the ranges to rewrite come from a load in time order, which searches can read as it is. */
    boolean isLoadedInOrder() {
        List<TableRange> chosen = chooseRanges();
        List<CountedInterval> unsorted = chosen.stream()
                .filter(TableRange::isUnsorted)
                .map(range -> new CountedInterval(range.keys(), range.rowCount()))
                .toList();
        return 2 * BaseBlocks.findMainBlocks(table, unsorted).size() > chosen.size();
    }

    /** Few rows count too if they keep a large block alive. */
    private boolean hasManyAddedRows(TableRange range) {
        BlockEntry base = range.baseBlock();
        // The difference alone misses added rows that make up for rows deleted from the base.
        long addedRowCount = Math.max(
                range.rowCount() - (base == null ? 0 : base.rowCount()),
                enclosedRowCounts.getOrDefault(range.keys(), 0L));
        return ADDED_ROW_DIVISOR * addedRowCount >= range.rowCount()
                && (addedRowCount >= minRowCount || largeBlockKeys.overlaps(range.keys()));
    }

    private boolean hasManyDeletions(TableRange range) {
        BlockEntry base = range.baseBlock();
        CommitOrder order = base == null ? CommitOrder.FIRST : base.commitOrder();
        int tombstoneCount =
                table.tombstones().select(KeyRangeSet.of(range.keys()), order).size();
        return tombstoneCount > Math.max(MIN_TOLERATED_TOMBSTONE_COUNT, range.rowCount() / ROWS_PER_TOLERATED_TOMBSTONE)
                || (base != null && tombstoneCount > 0 && table.estimateDeletedFraction(base) >= MAX_DELETED_FRACTION);
    }

    /** Deleted rows of the base can hide as many added rows from the other tests, if their block has deletions too. */
    private boolean hasManyDeletedRows(TableRange range) {
        BlockEntry base = range.baseBlock();
        long otherRowCount = partlyDeletedRowCounts.getOrDefault(range.keys(), 0L);
        return base != null
                && otherRowCount >= minRowCount
                && base.rowCount() + otherRowCount - range.rowCount() >= Math.max(minRowCount, range.rowCount() / 3);
    }

    /** A chunk is built from every block whose key range overlaps it, however few rows it finds there. */
    private boolean hasManyLaterBlocks(TableRange range) {
        BlockEntry base = range.baseBlock();
        return base != null
                && largeBlocks.stream()
                        .filter(block -> block.commitOrder().isAfter(base.commitOrder())
                                && block.keyRange().overlaps(range.keys()))
                        .skip(MAX_LATER_BLOCK_COUNT)
                        .findAny()
                        .isPresent();
    }
}
