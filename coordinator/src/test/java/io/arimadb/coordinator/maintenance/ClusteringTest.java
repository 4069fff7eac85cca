package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ClusteringTest extends MaintenanceTestBase {
    private static final int CHUNK_ROWS = 1024;
    private static final int ROW_COUNT = 16 * CHUNK_ROWS;

    private final Random random = new Random(1);

    @Test
    void scatteredCorrectionsLevelOff() throws IOException {
        startCluster(4, 2, CHUNK_ROWS);
        insertShuffledKeys();

        for (int round = 0; round < 30; round++) {
            correctRandomKeys(40);
            while (compactor.compactTable(getTable())) {}
            assertThat(getTable().tombstones().size()).isLessThan(20 * 16);
        }

        assertThat(getTable().sumStoredRows()).isLessThan(ROW_COUNT * 9L / 8);
        assertThat(getTable().getBlocks()).hasSizeLessThan(16 + 32);
        assertKeys(LongStream.range(0, ROW_COUNT).boxed().toList());
    }

    @Test
    void concurrentCorrectionsAreKept() throws IOException {
        startCluster(4, 2, CHUNK_ROWS);
        insertShuffledKeys();
        CompletableFuture<Void> writes =
                CompletableFuture.runAsync(() -> IntStream.range(0, 40).forEach(_ -> correctRandomKeys(100)));

        InProcessCluster.waitUntil(() -> !compactor.compactTable(getTable()) && writes.isDone());

        writes.join();
        assertThat(getTable().version()).isEqualTo(42);
        assertThat(getTable().getBlocks()).anyMatch(block -> block.rowCount() == CHUNK_ROWS);
        assertKeys(LongStream.range(0, ROW_COUNT).boxed().toList());
    }

    private void insertShuffledKeys() {
        commit(transaction -> LongStream.range(0, 8)
                .forEach(offset -> writeKeys(
                        transaction, LongStream.range(0, ROW_COUNT / 8).map(index -> 8 * index + offset))));
    }

    private void correctRandomKeys(int count) {
        long[] keys = random.longs(0, ROW_COUNT).distinct().limit(count).toArray();
        commit(transaction -> {
            KeyRangeSet deleted = new KeyRangeSet(
                    Arrays.stream(keys).mapToObj(key -> new KeyRange(key, key)).toList());
            assertThat(transaction.deleteRanges(TABLE, deleted)).isEqualTo(count);
            writeKeys(transaction, Arrays.stream(keys));
        });
    }
}
