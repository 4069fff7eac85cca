package io.arimadb.coordinator.maintenance;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.OpenTransaction;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UncommittedBlock;
import io.arimadb.storage.BlockId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/** The sizes of the blocks of one catalog state, and which of them are worth moving. */
final class BlockSizes {
    private final Map<BlockId, Long> byteCounts = new HashMap<>();
    private final Set<BlockId> lastingIds = new HashSet<>();
    private final long meanByteCount;

    BlockSizes(CatalogState state) {
        state.getTables()
                .forEach(table -> table.getBlocks().forEach(block -> byteCounts.put(block.id(), block.byteCount())));
        listLastingTables(state)
                .forEach(table -> lastingIds.addAll(table.blocksById().keySet()));
        for (UncommittedBlock block : state.getUncommittedBlocks()) {
            byteCounts.put(block.id(), block.byteCount());
            lastingIds.add(block.id());
        }
        meanByteCount = (long) byteCounts.values().stream()
                .mapToLong(Long::longValue)
                .average()
                .orElse(0);
    }

    /** Returns the tables whose blocks no running compaction may replace. */
    static List<TableSnapshot> listLastingTables(CatalogState state) {
        Set<Long> compactedIds = state.getOpenTransactions().stream()
                .filter(OpenTransaction::isCompaction)
                .flatMap(transaction -> transaction.pinnedTableIds().stream())
                .collect(Collectors.toSet());
        return state.getTables().stream()
                .filter(table -> !compactedIds.contains(table.id()))
                .toList();
    }

    /** The catalog has no size for a retired block, which counts as an average one. */
    long estimateBytes(BlockId blockId) {
        return byteCounts.getOrDefault(blockId, meanByteCount);
    }

    /** Returns whether the block is neither retired nor of a table that is being compacted. */
    boolean isLasting(BlockId blockId) {
        return lastingIds.contains(blockId);
    }
}
