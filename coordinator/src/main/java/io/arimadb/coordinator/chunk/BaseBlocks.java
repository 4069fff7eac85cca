package io.arimadb.coordinator.chunk;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.KeyRange;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** A key range's <i>base block</i> is the largest block that lies within it. In a clustered table, it has most of its rows. */
public final class BaseBlocks {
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
}
