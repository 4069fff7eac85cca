package io.arimadb.coordinator.chunk;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.block.BlockEncoder;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;

/** The blocks from which a snapshot's rows are read, and the workers that hold each. */
public record BlockLayout(TableSnapshot table, Function<BlockId, List<Integer>> replicaFinder) {
    public static BlockLayout of(TableSnapshot table, CatalogState state) {
        return new BlockLayout(table, state::getReplicas);
    }

    /** Returns, for each chunk that is clustered or was loaded in time order, the replicas of its {@linkplain BaseBlocks base or main block}. */
    Map<Chunk, List<Integer>> findReplicas(Collection<Chunk> chunks) {
        if (table.schema().hasSeriesColumn()) {
            // Its chunks are derived, and have a part of many blocks.
            return Map.of();
        }
        List<CountedInterval> intervals = chunks.stream()
                .map(chunk -> new CountedInterval(chunk.interval, chunk.storedRowCount))
                .sorted(Comparator.comparingLong(interval -> interval.range().firstKey()))
                .toList();
        Map<KeyRange, BlockEntry> baseBlocks =
                BaseBlocks.findBaseBlocks(table, Lists.transform(intervals, CountedInterval::range));
        Supplier<Map<KeyRange, BlockEntry>> mainBlocks =
                Suppliers.memoize(() -> BaseBlocks.findMainBlocks(table, intervals));
        // The chunk of a wide table has several blocks, which are mostly on the same workers.
        long wideBlockRows = BlockEncoder.TARGET_BYTE_SIZE
                / Long.BYTES
                / table.schema().columns().size()
                / 4;
        Map<Chunk, List<Integer>> replicas = new HashMap<>();
        for (Chunk chunk : chunks) {
            BlockEntry base = baseBlocks.get(chunk.interval);
            boolean isClustered = base != null && 2 * base.rowCount() >= Math.min(chunk.storedRowCount, wideBlockRows);
            BlockEntry block = isClustered ? base : mainBlocks.get().get(chunk.interval);
            if (block != null) {
                replicas.put(chunk, replicaFinder.apply(block.id()));
            }
        }
        return replicas;
    }
}
