package io.arimadb.coordinator.chunk;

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

/** The blocks from which a snapshot's rows are read, and the workers that hold each. */
public record BlockLayout(TableSnapshot table, Function<BlockId, List<Integer>> replicaFinder) {
    public static BlockLayout of(TableSnapshot table, CatalogState state) {
        return new BlockLayout(table, state::getReplicas);
    }

    /** Returns the replicas of the {@linkplain BaseBlocks base block} of each chunk that is clustered. */
    Map<Chunk, List<Integer>> findReplicas(Collection<Chunk> chunks) {
        Map<KeyRange, BlockEntry> baseBlocks = BaseBlocks.findBaseBlocks(
                table,
                chunks.stream()
                        .map(chunk -> chunk.interval)
                        .sorted(Comparator.comparingLong(KeyRange::firstKey))
                        .toList());
        // The chunk of a wide table has several blocks, which are mostly on the same workers.
        long wideBlockRows = BlockEncoder.TARGET_BYTE_SIZE
                / Long.BYTES
                / table.schema().columns().size()
                / 4;
        Map<Chunk, List<Integer>> replicas = new HashMap<>();
        for (Chunk chunk : chunks) {
            BlockEntry base = baseBlocks.get(chunk.interval);
            if (base != null && 2 * base.rowCount() >= Math.min(chunk.storedRowCount, wideBlockRows)) {
                replicas.put(chunk, replicaFinder.apply(base.id()));
            }
        }
        return replicas;
    }
}
