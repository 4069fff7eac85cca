package io.arimadb.coordinator.chunk;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** A key range's <i>base block</i> is the largest block that lies within it. In a clustered table, it has most of its rows. */
public final class BaseBlocks {
    /** A full block of consecutive rows overlaps three ranges at most, unless a gap in its keys has made smaller ones. */
    private static final int MAX_RANGES_PER_MAIN_BLOCK = 4;

    /** A little under half, since the rows of a block need not be evenly spaced. */
    private static final double MIN_MAIN_ROW_FRACTION = 0.4;

    private BaseBlocks() {}

    /** Returns the base blocks of those of the sorted, disjoint {@code ranges} that have one. */
    public static Map<KeyRange, BlockEntry> findBaseBlocks(TableSnapshot table, List<KeyRange> ranges) {
        Map<KeyRange, BlockEntry> baseBlocks = new HashMap<>();
        for (BlockEntry block : table.getBlocks()) {
            int index = KeyRange.findStartIndex(ranges, block.keyRange());
            if (index < ranges.size() && ranges.get(index).encloses(block.keyRange()) && !table.isFullyDeleted(block)) {
                baseBlocks.merge(
                        ranges.get(index), block, BinaryOperator.maxBy(Comparator.comparingLong(BlockEntry::rowCount)));
            }
        }
        return baseBlocks;
    }

    /**
     * Returns the <i>main blocks</i> of those of the sorted, disjoint {@code intervals} that have one: a block of a load in
     * time order that appears to hold most of the interval's rows, and may extend beyond it.
     */
    public static Map<KeyRange, BlockEntry> findMainBlocks(TableSnapshot table, List<CountedInterval> intervals) {
        List<KeyRange> ranges = Lists.transform(intervals, CountedInterval::range);
        Map<KeyRange, BlockEntry> mainBlocks = new HashMap<>();
        for (BlockEntry block : table.getBlocks()) {
            int startIndex = KeyRange.findStartIndex(ranges, block.keyRange());
            int endIndex = KeyRange.findEndIndex(ranges, block.keyRange());
            if (endIndex - startIndex > MAX_RANGES_PER_MAIN_BLOCK) {
                continue;
            }
            for (CountedInterval interval : intervals.subList(startIndex, endIndex)) {
                KeyRange range = interval.range();
                if (estimateRowCount(block, range) >= MIN_MAIN_ROW_FRACTION * interval.rowCount()
                        && table.canHaveRows(block, KeyRangeSet.of(range))) {
                    mainBlocks.merge(
                            range,
                            block,
                            BinaryOperator.maxBy(Comparator.comparingDouble(entry -> estimateRowCount(entry, range))));
                }
            }
        }
        return mainBlocks;
    }

    private static double estimateRowCount(BlockEntry block, KeyRange range) {
        return block.rowCount()
                * block.keyRange().intersect(range).orElseThrow().countKeys()
                / block.keyRange().countKeys();
    }
}
