package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class CompactionTest extends MaintenanceTestBase {
    @Test
    void concurrentCompactionPreservesRowsAndBoundsFiles() throws IOException {
        startCluster(4, 2);
        List<Long> expectedKeys = new ArrayList<>();
        CompletableFuture<Void> writes = CompletableFuture.runAsync(() -> writeRandomCorrections(expectedKeys));
        InProcessCluster.waitUntil(() -> !compactor.compactTable(getTable()) && writes.isDone());
        writes.join();
        long version = getTable().version();

        runRoundsUntil(() -> !compactor.compactTable(getTable())
                && countFiles(4) == 2 * getTable().getBlocks().size());

        assertThat(getTable().getBlocks()).hasSizeLessThan(20);
        assertThat(getTable().version()).isEqualTo(version);
        assertKeys(expectedKeys.stream().sorted().toList());
    }

    @Test
    void largeDeleteRewritesBlockButCorrectionDoesNot() throws IOException {
        startCluster(1, 1);
        BlockId blockId = insertKeys(1, 200_000);
        commit(transaction -> {
            transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(100, 147)));
            writeKeys(transaction, 100, 147);
        });
        assertThat(compactor.compactTable(getTable())).isFalse();

        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(3, 199_999))));
        runRoundsUntil(() ->
                !compactor.compactTable(getTable()) && !cluster.listBlocks(1).contains(blockId));

        assertThat(getTable().tombstones().asList()).isEmpty();
        assertKeys(List.of(1L, 2L, 200_000L));
    }

    @Test
    void blockWithoutVisibleRowsIsRemoved() throws IOException {
        startCluster(1, 1);
        insertKeys(1, 4);
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(1, 2))));
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(3, 4))));

        assertThat(compactor.compactTable(getTable())).isTrue();
        assertThat(getTable().getBlocks()).isEmpty();
    }

    @Test
    void outlierDoesNotHideALargeDelete() throws IOException {
        startCluster(1, 1, 4096);
        long firstKey = 1_700_000_000;
        commit(transaction -> writeKeys(
                transaction, LongStream.concat(LongStream.of(0), LongStream.range(firstKey, firstKey + 4000))));
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(firstKey, firstKey + 3997))));

        assertThat(compactor.compactTable(getTable())).isTrue();

        assertThat(getTable().sumStoredRows()).isEqualTo(3);
        assertKeys(List.of(0L, firstKey + 3998, firstKey + 3999));
    }

    private void writeRandomCorrections(List<Long> expectedKeys) {
        Random random = new Random(1);
        for (int commitCount = 0; commitCount < 200; commitCount++) {
            long firstKey = random.nextInt(500);
            KeyRange deleted = new KeyRange(firstKey - random.nextInt(6), firstKey + random.nextInt(3));
            commit(transaction -> {
                transaction.deleteRanges(TABLE, KeyRangeSet.of(deleted));
                writeKeys(transaction, firstKey, firstKey + 9);
            });
            expectedKeys.removeIf(deleted::contains);
            LongStream.rangeClosed(firstKey, firstKey + 9).forEach(expectedKeys::add);
        }
    }

    private int countFiles(int workerCount) {
        return IntStream.rangeClosed(1, workerCount)
                .map(workerId -> cluster.listBlocks(workerId).size())
                .sum();
    }
}
