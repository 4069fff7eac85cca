package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.chunk.BaseBlocks;
import io.arimadb.coordinator.chunk.BlockLayout;
import io.arimadb.coordinator.chunk.BlockSources;
import io.arimadb.coordinator.chunk.ChunkCluster;
import io.arimadb.coordinator.chunk.CountedInterval;
import io.arimadb.coordinator.layout.PlanCache;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.TombstonesMessage;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusteringTest extends MaintenanceTestBase {
    private static final int CHUNK_ROWS = 1024;
    private static final int ROW_COUNT = 16 * CHUNK_ROWS;

    private final Random random = new Random(1);

    @BeforeEach
    void disableHedging() {
        InProcessCluster.disableHedging();
    }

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

    /** The base loses 400 rows with one key, which is too few of its keys for the estimate, and as many as are added. */
    @Test
    void addedRowsThatDeletedDuplicatesHideAreClustered() throws IOException {
        startCluster(1, 1, CHUNK_ROWS);
        commit(transaction -> writeKeys(
                transaction,
                LongStream.concat(
                        LongStream.range(0, 300).map(index -> 2 * index),
                        LongStream.generate(() -> 4).limit(400))));
        commit(transaction -> writeKeys(transaction, LongStream.range(0, 300).map(index -> 2 * index + 1)));
        commit(transaction -> transaction.deleteRanges(TABLE, KeyRangeSet.of(new KeyRange(4, 5))));

        assertThat(compactor.compactTable(getTable())).isTrue();

        assertThat(compactor.compactTable(getTable())).isFalse();
        assertThat(getTable().getBlocks()).hasSize(1);
        assertKeys(LongStream.range(0, 600)
                .filter(key -> key != 4 && key != 5)
                .boxed()
                .toList());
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

    @Test
    void shuffledLoadBecomesOneBlockForEachRange() throws IOException {
        startCluster(4, 2, CHUNK_ROWS);
        insertShuffledKeys();

        assertThat(compactor.compactTable(getTable())).isTrue();

        assertThat(compactor.compactTable(getTable())).isFalse();
        assertThat(getTable().version()).isEqualTo(2);
        assertThat(getTable().tombstones().asList()).isEmpty();
        assertThat(getTable().getBlocks()).hasSize(16).allSatisfy(block -> {
            assertThat(block.keyRange().lastKey() - block.keyRange().firstKey()).isEqualTo(CHUNK_ROWS - 1);
            assertThat(getReplicas(block.id()))
                    .hasSize(2)
                    .allMatch(workerId -> cluster.listBlocks(workerId).contains(block.id()));
        });
        assertKeys(LongStream.range(0, ROW_COUNT).boxed().toList());
    }

    @Test
    void tableWithoutRoomStaysAsItIs() throws IOException {
        startCluster(1, 1, CHUNK_ROWS);
        insertShuffledKeys();
        TableSnapshot loaded = getTable();
        cluster.stopWorker(1);
        cluster.startWorker(1, 2 * loaded.sumStoredBytes());

        assertThat(compactor.compactTable(loaded)).isFalse();

        assertThat(cluster.listBlocks(1))
                .containsExactlyElementsOf(loaded.blocksById().keySet());
    }

    @Test
    void loadIsQuietOnceItsRowsStopGrowing() throws IOException {
        startCluster(1, 1, CHUNK_ROWS);
        LoadTracker loads = new LoadTracker(context.ticker());
        for (int round = 0; round < 3; round++) {
            insertShuffledKeys();
            assertThat(loads.isLoading(cluster.catalog.read(), getTable())).isTrue();
            advanceClock(LoadTracker.QUIET_PERIOD);
        }
        insertKeys(ROW_COUNT, ROW_COUNT + 1);

        assertThat(loads.isLoading(cluster.catalog.read(), getTable())).isFalse();
    }

    @Test
    void addedWorkersReceiveTheirShare() throws IOException {
        startCluster(2, 2, CHUNK_ROWS);
        insertShuffledKeys();
        compactor.compactTable(getTable());
        cluster.addWorker();
        cluster.addWorker();

        assertThat(compactor.compactTable(getTable())).isTrue();

        assertThat(compactor.compactTable(getTable())).isFalse();
        assertThat(listFirstReplicas())
                .filteredOn(workerId -> workerId > 2)
                .containsExactlyInAnyOrder(3, 3, 3, 3, 4, 4, 4, 4);
        assertKeys(LongStream.range(0, ROW_COUNT).boxed().toList());
    }

    @Test
    void orderedLoadIsMovedIntoConsecutiveRuns() throws IOException {
        startCluster(2, 1, CHUNK_ROWS);
        LongStream.range(0, 16).forEach(index -> insertKeys(index * CHUNK_ROWS, (index + 1) * CHUNK_ROWS - 1));

        assertThat(compactor.compactTable(getTable())).isTrue();

        assertThat(compactor.compactTable(getTable())).isFalse();
        assertThat(Lists.partition(listFirstReplicas(), 8))
                .map(Set::copyOf)
                .containsExactlyInAnyOrder(Set.of(1), Set.of(2));
        assertKeys(LongStream.range(0, ROW_COUNT).boxed().toList());
    }

    @Test
    void workerTakesNoRangesBeyondItsDiskSpace() throws IOException {
        startCluster(1, 1, CHUNK_ROWS);
        insertShuffledKeys();
        TableSnapshot loaded = getTable();
        cluster.stopWorker(1);
        // Clustering may use 0.8 * 2 - 1 times the table's size. The estimate is 9 of its 16 ranges, but they grow.
        cluster.startWorker(1, 2 * loaded.sumStoredBytes());
        cluster.addWorker();
        cluster.setPaused(2, true);

        compactor.compactTable(loaded);

        long maxBytes = Math.ceilDiv(2 * loaded.sumStoredBytes() * 4, 5);
        long bytesPerRange = (sumBlockBytes(1) - loaded.sumStoredBytes())
                / (cluster.listBlocks(1).size() - 8);
        assertThat(sumBlockBytes(1)).isBetween(maxBytes - bytesPerRange, maxBytes);
        assertKeys(LongStream.range(0, ROW_COUNT).boxed().toList());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rowsThatAreGoneAreNotReplicated(boolean isDropped) throws IOException {
        startCluster(2, 2, CHUNK_ROWS);
        insertShuffledKeys();
        Runnable removal = () -> commit(
                isDropped
                        ? transaction -> transaction.dropTable(TABLE)
                        : transaction -> transaction.truncateTable(TABLE));

        assertThatThrownBy(() -> clusterer.clusterRanges(beginCompaction(), getTable(), removal))
                .hasMessageContaining("dropped or truncated");

        assertThat(cluster.listBlocks(1).size() + cluster.listBlocks(2).size()).isEqualTo(2 * 8 + 16);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void correctionAppliesOnTopOfAnUncommittedSort(boolean isCommittedLater) throws IOException {
        startCluster(2, 2, CHUNK_ROWS);
        insertShuffledKeys();
        CatalogCommand commit = clusterer.clusterRanges(beginCompaction(), getTable(), () -> {});
        correctRandomKeys(400);
        TableSnapshot corrected = getTable();
        if (isCommittedLater) {
            cluster.catalog.execute(commit);
        }

        TableSnapshot layout = clusterer
                .sortedRanges()
                .getLayout(corrected, context.getChunkCluster())
                .table();

        List<BlockEntry> sorted = layout.getBlocks().stream()
                .filter(block -> block.rowCount() == CHUNK_ROWS)
                .toList();
        assertThat(sorted).hasSize(16);
        assertThat(layout.sumStoredRows()).isEqualTo(ROW_COUNT + 400);
        assertThat(layout.selectTombstones(sorted, KeyRangeSet.ALL)).isEqualTo(corrected.tombstones());
    }

    @Test
    void requestsForAnUnsortedTableShareOneMessageOfTombstones() throws IOException {
        startCluster(4, 2, CHUNK_ROWS);
        insertShuffledKeys();
        correctRandomKeys(400);
        TableSnapshot table = getTable();
        ChunkCluster chunkCluster = context.getChunkCluster();

        List<TombstonesMessage> messages = new BlockSources(
                        chunkCluster,
                        BlockLayout.of(table, cluster.catalog.read()),
                        KeyRangeSet.ALL,
                        chunkCluster.getWorkers())
                .splitBetweenReplicas().stream()
                        .map(BlockSources.Selection::tombstones)
                        .filter(message -> message.getVersionsCount() > 0)
                        .toList();

        assertThat(messages)
                .hasSize(4)
                .allSatisfy(message -> assertThat(message).isSameAs(messages.getFirst()));
        assertThat(BlockMessages.fromMessage(messages.getFirst())).isEqualTo(table.tombstones());
    }

    @Test
    void clusteringOfAnOrderedLoadYieldsToSearchesForAMinute() throws IOException {
        startCluster(2, 1, CHUNK_ROWS);
        LongStream.range(0, 8).forEach(index -> insertKeys(index * 2000, index * 2000 + 1999));
        TableSnapshot loaded = getTable();
        clusterer.sortedRanges().openSeries();

        for (int second = 0; second < TableCompactor.MAX_YIELD.toSeconds(); second++) {
            assertThat(compactor.compactTable(loaded, false)).isFalse();
            advanceClock(Duration.ofSeconds(1));
        }
        advanceClock(LoadTracker.QUIET_PERIOD);

        assertThat(compactor.compactTable(loaded, false)).isTrue();
        assertKeys(LongStream.range(0, 16_000).boxed().toList());
    }

    @Test
    void moveOfAFragmentedLoadYieldsToSearches() throws IOException {
        startCluster(4, 1, CHUNK_ROWS);
        LongStream.range(0, 48).forEach(index -> insertKeys(index * CHUNK_ROWS, (index + 1) * CHUNK_ROWS - 1));
        assertThat(compactor.compactTable(getTable(), false)).isFalse();
        advanceClock(LoadTracker.QUIET_PERIOD);
        Runnable closeAction = clusterer.sortedRanges().openSeries();

        assertThat(clusterer.createPlanner(getTable()).orElseThrow().chooseRanges())
                .isEmpty();
        assertThat(compactor.compactTable(getTable(), false)).isFalse();
        closeAction.run();
        assertThat(compactor.compactTable(getTable(), false)).isTrue();
    }

    @Test
    void onlyAnOrderedLoadHasMainBlocks() throws IOException {
        startCluster(2, 1, CHUNK_ROWS);
        List<CountedInterval> intervals = LongStream.range(0, 16)
                .mapToObj(index ->
                        new CountedInterval(new KeyRange(index * CHUNK_ROWS, (index + 1) * CHUNK_ROWS - 1), CHUNK_ROWS))
                .toList();
        insertShuffledKeys();
        assertThat(BaseBlocks.findMainBlocks(getTable(), intervals)).isEmpty();

        commit(transaction -> transaction.truncateTable(TABLE));
        LongStream.range(0, 16).forEach(index -> insertKeys(index * 1100, index * 1100 + 1099));

        assertThat(BaseBlocks.findMainBlocks(getTable(), intervals))
                .hasSize(16)
                .allSatisfy((range, block) -> assertThat(
                                block.keyRange().intersect(range).orElseThrow().countKeys())
                        .isGreaterThanOrEqualTo(CHUNK_ROWS / 2));
    }

    @Test
    void clusteredTableIsPlannedWithoutItsWorkers() throws IOException {
        startCluster(1, 1, CHUNK_ROWS);
        insertShuffledKeys();
        compactor.compactTable(getTable());
        cluster.stopWorker(1);

        assertThat(new PlanCache(context.getChunkCluster(), cluster.budget).getPlan(getTable(), "test", CHUNK_ROWS))
                .filteredOn(interval -> interval.rowCount() > 0)
                .hasSize(16)
                .allMatch(interval -> interval.rowCount() == CHUNK_ROWS);
    }

    private List<Integer> listFirstReplicas() {
        return getTable().getBlocks().stream()
                .sorted(Comparator.comparingLong(block -> block.keyRange().firstKey()))
                .map(block -> getReplicas(block.id()).getFirst())
                .toList();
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
