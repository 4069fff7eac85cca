package io.arimadb.coordinator.maintenance;

import com.google.common.collect.ImmutableList;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys that clustering stores as one block, their visible rows, and their {@link BaseBlocks base block}.
 *
 * @param isMoved whether the {@link Rebalancer} takes the range from its workers
 */
record TableRange(KeyRange keys, long rowCount, @Nullable BlockEntry baseBlock, boolean isMoved) {
    /** Returns whether most of the rows are outside the base block. Any worker can then sort them as cheaply. */
    boolean isUnsorted() {
        return baseBlock == null || 2 * baseBlock.rowCount() < rowCount;
    }

    /** Returns whether the range stays on the workers of its base block. */
    boolean isPlaced() {
        return !isMoved && !isUnsorted();
    }

    /** Returns the replicas of the base block, or none if the range is not placed. */
    List<Integer> getWorkerIds(CatalogState state) {
        return baseBlock != null && isPlaced() ? state.getReplicas(baseBlock.id()) : List.of();
    }

    /** Returns {@code ranges}, which are in key order, in the order of their first series. That keeps the partitions of a series together. */
    static List<TableRange> sortBySeries(List<TableRange> ranges, KeyCodec codec) {
        return ImmutableList.sortedCopyOf(
                Comparator.comparingInt(range -> codec.decodeOrdinal(range.keys.firstKey())), ranges);
    }

    TableRange markAsMoved() {
        return new TableRange(keys, rowCount, baseBlock, true);
    }
}
