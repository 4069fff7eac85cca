package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.GroupAssignment;
import io.arimadb.coordinator.catalog.ReplicaChange;
import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.storage.BlockId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Blocks follow their replica groups when workers leave, join or change their zones. */
class RegroupingTest extends MaintenanceTestBase {
    private static final int BLOCK_COUNT = 24;
    private static final int BLOCK_ROW_COUNT = 10;

    @BeforeEach
    void disableHedging() {
        InProcessCluster.disableHedging();
    }

    @Test
    void replacementOfAFailedMemberTakesAllItsBlocks() throws IOException {
        startCluster(6, 3);
        insertBlocks();
        runRounds(1);
        cluster.addWorker();
        cluster.stopWorker(2);

        runRoundsUntilPlaced();

        assertThat(countBlocksBySet().elementSet()).containsExactlyInAnyOrder(Set.of(1, 3, 7), Set.of(4, 5, 6));
        assertThat(cluster.catalog.read().getGroupAssignment())
                .isEqualTo(new GroupAssignment(List.of(List.of(1, 3, 7), List.of(4, 5, 6)), Set.of(2)));
    }

    @Test
    void decommissioningOfOneMemberOfEachGroupLeavesWholeGroups() throws IOException {
        startCluster(9, 3);
        insertBlocks();
        runRounds(1);
        List.of(1, 4, 7).forEach(this::decommissionWorker);

        runRoundsUntilPlaced();

        assertThat(countBlocksBySet().elementSet()).hasSize(2);
        assertAllKeys();
    }

    @Test
    void scatteredBlocksOfTablesAndOpenTransactionsAreRegrouped() throws IOException {
        startCluster(6, 3);
        insertBlocks();
        try (Transaction transaction = cluster.begin()) {
            writeKeys(transaction, -1, -1);
            scatterBlocks();
            assertThat(getHealth().getFirst().misplacedBlockCount()).isGreaterThan(BLOCK_COUNT / 2);

            runRoundsUntilPlaced();

            assertThat(countBlocksBySet()).hasSize(BLOCK_COUNT + 1).containsOnly(Set.of(1, 2, 3), Set.of(4, 5, 6));
        }
        assertAllKeys();
    }

    @Test
    void blocksOfASmallTableMoveToAddedWorkers() throws IOException {
        startCluster(3, 3);
        insertBlocks();
        runRounds(1);
        for (int count = 0; count < 3; count++) {
            cluster.addWorker();
        }

        runRoundsUntil(() -> cluster.listBlocks(1).size() == BLOCK_COUNT / 2);

        assertThat(countBlocksBySet().entrySet()).hasSize(2).allMatch(set -> set.getCount() == BLOCK_COUNT / 2);
        Map<BlockId, List<Integer>> balanced = cluster.catalog.read().getAllReplicas();
        runRounds(3);
        assertThat(cluster.catalog.read().getAllReplicas()).isEqualTo(balanced);
        assertAllKeys();
    }

    @Test
    void blocksSpanTheZonesThatWorkersAreGivenLater() throws IOException {
        startCluster(6, 3);
        insertBlocks();
        runRounds(1);
        assignZones("aabbcc");

        runRoundsUntilPlaced();

        assertBlocksSpanZones(3);
        assertThat(countBlocksBySet().elementSet()).hasSize(2);
        assertAllKeys();
    }

    @Test
    void zoneThatReturnsAfterItsRepairNeedsNoCopiesOfOlderBlocks() throws IOException {
        startCluster(6, 3);
        assignZones("abcabc");
        insertBlocks();
        runRounds(2);
        Map<BlockId, List<Integer>> before = cluster.catalog.read().getAllReplicas();
        cluster.stopWorker(3);
        cluster.stopWorker(6);
        runRoundsUntil(() -> getHealth().getFirst().underReplicatedBlockCount() == 0);
        insertKeys(-1, -1);

        cluster.startWorker(3);
        cluster.startWorker(6);
        runRounds(1);

        assertThat(cluster.catalog.read().getAllReplicas()).containsAllEntriesOf(before);
        runRoundsUntilPlaced();
        assertBlocksSpanZones(3);
    }

    @Test
    void commitWaitsForACopyInASecondZone() throws IOException {
        startCluster(4, 3);
        assignZones("aaab");
        cluster.setPaused(4, true);
        try (Transaction transaction = cluster.begin()) {
            writeKeys(transaction, 1, 2);
            assertThat(countBlocksBySet()).containsExactly(Set.of(1, 2, 3));
            cluster.setPaused(4, false);
            transaction.commit();
        }

        assertBlocksSpanZones(2);
        List.of(1, 2, 3).forEach(cluster::stopWorker);
        assertKeys(List.of(1L, 2L));
    }

    @Test
    void commitNeedsNoSecondZoneWhileThatIsDown() throws IOException {
        startCluster(4, 3);
        assignZones("aaab");
        cluster.stopWorker(4);
        insertKeys(1, 2);
        cluster.startWorker(4);

        runRoundsUntilPlaced();

        assertBlocksSpanZones(2);
    }

    @Test
    void commitNeedsNoSecondZoneWhileItsDisksFail() throws IOException {
        startCluster(4, 3);
        assignZones("aaab");
        List<Path> directories;
        try (Stream<Path> paths = Files.walk(cluster.getDataDirectory(4), 2)) {
            directories = paths.filter(path -> path.endsWith("blocks")).toList();
        }
        for (Path blockDirectory : directories) {
            Files.move(blockDirectory, blockDirectory.resolveSibling("moved"));
            Files.createFile(blockDirectory);
        }

        insertKeys(1, 2);

        assertThat(countBlocksBySet()).containsExactly(Set.of(1, 2, 3));
        for (Path blockDirectory : directories) {
            Files.delete(blockDirectory);
            Files.move(blockDirectory.resolveSibling("moved"), blockDirectory);
        }
        InProcessCluster.waitUntil(
                () -> cluster.membership.getStatus(4).orElseThrow().getWritableDiskBytes() > 0);
        runRoundsUntilPlaced();
        assertBlocksSpanZones(2);
    }

    /** Restarts each worker in the zone that its character names. */
    private void assignZones(String zones) {
        for (int workerId = 1; workerId <= zones.length(); workerId++) {
            cluster.stopWorker(workerId);
            cluster.setZone(workerId, zones.substring(workerId - 1, workerId));
            cluster.startWorker(workerId);
        }
    }

    private void insertBlocks() {
        IntStream.range(0, BLOCK_COUNT)
                .forEach(index -> insertKeys((long) index * BLOCK_ROW_COUNT, (index + 1L) * BLOCK_ROW_COUNT - 1));
    }

    /** Moves each block to three random workers, as the repairs of earlier releases did over time. */
    private void scatterBlocks() {
        Random random = new Random(1);
        List<ReplicaChange> changes = new ArrayList<>();
        cluster.catalog.read().getAllReplicas().forEach((blockId, replicas) -> {
            List<Integer> workerIds =
                    random.ints(1, 7).distinct().limit(3).boxed().toList();
            workerIds.forEach(workerId -> cluster.copyBlock(blockId, replicas, workerId));
            changes.add(new ReplicaChange(blockId, workerIds, replicas));
        });
        context.runTransaction(
                1, CatalogCommands.beginTransaction(), id -> CatalogCommands.changeReplicas(id, changes));
    }

    private void runRoundsUntilPlaced() {
        runRounds(2);
        runRoundsUntil(() -> getHealth().stream()
                .allMatch(table -> table.misplacedBlockCount() == 0 && table.underReplicatedBlockCount() == 0));
    }

    private Multiset<Set<Integer>> countBlocksBySet() {
        return HashMultiset.create(
                Iterables.transform(cluster.catalog.read().getAllReplicas().values(), Set::copyOf));
    }

    private void assertBlocksSpanZones(int zoneCount) {
        assertThat(cluster.catalog.read().getAllReplicas())
                .isNotEmpty()
                .allSatisfy((blockId, replicas) -> assertThat(replicas.stream()
                                .filter(workerId -> cluster.listBlocks(workerId).contains(blockId))
                                .map(workerId -> cluster.membership
                                        .getStatus(workerId)
                                        .orElseThrow()
                                        .zone())
                                .distinct())
                        .hasSize(zoneCount));
    }

    private void assertAllKeys() {
        assertKeys(LongStream.range(0, BLOCK_COUNT * BLOCK_ROW_COUNT).boxed().toList());
    }
}
