package io.arimadb.coordinator.chunk;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.CatalogFixture;
import io.arimadb.coordinator.catalog.InMemoryCatalog;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.proto.ChunkId;
import io.arimadb.storage.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ChunkRegistryTest {
    private static final int CHUNK_COUNT = 1000;

    @Test
    void outdatedChunkIsNotComparedWithTheChangeLogAgain() {
        Chunk chunk = new Chunk(ChunkId.newBuilder().setVersion(1).build());
        List<Long> comparedVersions = new ArrayList<>();
        LongPredicate isUnchangedSince = version -> comparedVersions.add(version) && version == 1;

        assertThat(chunk.advanceValidVersion(2, isUnchangedSince)).isTrue();
        assertThat(chunk.advanceValidVersion(3, isUnchangedSince)).isFalse();
        assertThat(chunk.advanceValidVersion(4, isUnchangedSince)).isFalse();

        assertThat(comparedVersions).containsExactly(1L, 2L);
        assertThat(chunk.validVersion).isEqualTo(2);
    }

    @Test
    void unusedChunksAreEvictedWithinTheBudget() {
        InMemoryCatalog catalog = new InMemoryCatalog(1);
        new CatalogFixture(catalog).createTable(CatalogFixture.ADMINISTRATOR, "load");
        TableSnapshot table = catalog.read().getTable("load");
        MemoryBudget budget = new MemoryBudget(12 << 20);
        ChunkRegistry registry = new ChunkRegistry(catalog, budget);
        List<CountedInterval> intervals = LongStream.range(0, CHUNK_COUNT)
                .mapToObj(key -> new CountedInterval(new KeyRange(key, key), 1))
                .toList();
        List<Chunk> usedChunks = registry.acquireChunks(table, 0, intervals);
        List<List<Chunk>> releasedChunks = new ArrayList<>();

        for (int columnIndex = 1; columnIndex < 20; columnIndex++) {
            List<Chunk> chunks = registry.acquireChunks(table, columnIndex, intervals);
            chunks.forEach(chunk -> chunk.bootIdsByHolder.put(7, 1L));
            registry.releaseChunks(chunks);
            releasedChunks.add(chunks);
        }

        assertThat(registry.getChunks())
                .hasSizeLessThan(4 * CHUNK_COUNT)
                .containsAll(usedChunks)
                .containsAll(releasedChunks.getLast());
        assertThat(budget.getReservedBytes()).isBetween(1L << 20, 2L << 20);
        assertThat(registry.removeOutdatedChunks().get(7))
                .hasSize(20 * CHUNK_COUNT - registry.getChunks().size());
    }
}
