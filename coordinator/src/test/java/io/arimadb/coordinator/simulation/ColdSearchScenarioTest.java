package io.arimadb.coordinator.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.simulation.SimulatedSearch.Status;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The first search after a load. Times are virtual. */
class ColdSearchScenarioTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(10);
    private static final int ROW_COUNT = 300 * SimulatedCluster.CHUNK_CAPACITY;

    private final SimulatedCluster cluster =
            new SimulatedCluster(new Random(1), 4, 600_000 / SimulatedCluster.CHUNK_CAPACITY, PlantedFault.NONE);
    private final SimulatedTable table = new SimulatedTable(cluster);
    private final RandomWrites writes = new RandomWrites(cluster.random, ROW_COUNT, 0);

    @AfterEach
    void endThreads() {
        cluster.loop.close();
    }

    @Test
    void chunksAreBuiltWhileOtherRangesAreSorted() {
        SimulatedSearch search = startSearch(writes.drawLoad(true));

        cluster.loop.runUntil(
                () -> cluster.workers.stream().anyMatch(worker -> worker.chunks.builtChunkCount > 0), TIMEOUT);
        int earlyBlockCount = cluster.blockContents.size();
        waitForCompletion(search);

        assertThat(earlyBlockCount).isLessThan(cluster.blockContents.size() / 2);
    }

    /** A second copy that is built from the unsorted blocks costs as many calls as a whole batch of the sort. */
    @Test
    void secondCopiesWaitUntilTheSortedBlocksAreCommitted() {
        SimulatedTable.Insert load = writes.drawLoad(true);
        startSearch(load);

        cluster.loop.runUntil(
                () -> table.getSnapshot().blocksById().size() != load.blocks().size(), TIMEOUT);
        int chunkCount = table.getSnapshot().blocksById().size();
        long earlyBuildCount = countBuiltChunks();
        cluster.loop.runFor(Duration.ofMinutes(1));

        assertThat(earlyBuildCount).isEqualTo(chunkCount);
        assertThat(countBuiltChunks()).isGreaterThanOrEqualTo(2L * chunkCount);
    }

    @Test
    void secondCopiesOfAPreloadWaitOnlyUntilAllRangesAreSorted() {
        SimulatedTable.Insert load = writes.drawLoad(true);
        startSearch(load, true);
        NavigableMap<Integer, Long> buildCountsByBlockCount = new TreeMap<>();

        cluster.loop.runUntil(
                () -> {
                    buildCountsByBlockCount.putIfAbsent(cluster.blockContents.size(), countBuiltChunks());
                    return table.getSnapshot().blocksById().size()
                            != load.blocks().size();
                },
                TIMEOUT);

        int chunkCount = table.getSnapshot().blocksById().size();
        assertThat(buildCountsByBlockCount.lastEntry().getValue()).isLessThanOrEqualTo(chunkCount);
        assertThat(countBuiltChunks()).isGreaterThan(chunkCount);
    }

    /** {@code ClusteredSearchTest} counts the same work on real processes, where it needs a minimum hedge delay. */
    @Test
    void defaultHedgeDelaysRepeatNoWorkOfHealthyWorkers() {
        cluster.workers.forEach(worker -> worker.chunks.spareCapacity = 0);
        SimulatedTable.Insert load = writes.drawLoad(true);

        waitForCompletion(startSearch(load));
        cluster.loop.runFor(Duration.ofMinutes(1));

        int chunkCount = table.getSnapshot().blocksById().size();
        assertThat(cluster.blockContents).hasSize(load.blocks().size() + chunkCount);
        assertThat(countBuiltChunks()).isEqualTo(chunkCount);
    }

    @Test
    void loadInTimeOrderIsSearchedWithoutASort() {
        List<Rows> blocks = Lists.partition(
                        Rows.concatenate(writes.drawLoad(false).blocks()).list(), SimulatedCluster.CHUNK_CAPACITY)
                .stream()
                .map(Rows::new)
                .toList();

        waitForCompletion(startSearch(new SimulatedTable.Insert(blocks)));

        assertThat(cluster.blockContents).hasSameSizeAs(blocks);
    }

    @Test
    void workersLearnOfADroppedTableAfterItsChunksAreGone() {
        waitForCompletion(startSearch(writes.drawLoad(true)));
        long tableId = table.getSnapshot().id();
        table.runTransaction(List.of(new SimulatedTable.Truncate()));
        cluster.loop.runFor(Duration.ofMinutes(1));
        assertThat(cluster.workers).allSatisfy(worker -> {
            assertThat(worker.chunks.listChunks().getBuiltChunksList()).isEmpty();
            assertThat(worker.chunks.droppedTableIds).isEmpty();
        });

        table.recreate();
        cluster.loop.runFor(Duration.ofMinutes(1));

        assertThat(cluster.workers)
                .allSatisfy(worker -> assertThat(worker.chunks.droppedTableIds).containsExactly(tableId));
    }

    private long countBuiltChunks() {
        return cluster.workers.stream()
                .mapToLong(worker -> worker.chunks.builtChunkCount)
                .sum();
    }

    private SimulatedSearch startSearch(SimulatedTable.Insert load) {
        return startSearch(load, false);
    }

    private SimulatedSearch startSearch(SimulatedTable.Insert load, boolean isPreloading) {
        table.runTransaction(List.of(load));
        SimulatedLeader leader = new SimulatedLeader(cluster, Integer.MAX_VALUE);
        leader.chunkMaintenance.setPreloading(isPreloading);
        leader.startBlockMaintenance();
        SimulatedSearch search = new SimulatedSearch(cluster, table, TIMEOUT, 0);
        search.startOn(leader);
        return search;
    }

    private void waitForCompletion(SimulatedSearch search) {
        cluster.loop.runUntil(search::isFinished, TIMEOUT);
        assertThat(search.getStatus()).isEqualTo(Status.COMPLETE);
    }
}
