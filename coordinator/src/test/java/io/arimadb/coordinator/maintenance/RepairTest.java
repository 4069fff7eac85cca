package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.coordinator.table.InProcessCluster;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.CopyBlockRequest;
import io.arimadb.storage.BlockId;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Collection;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RepairTest extends MaintenanceTestBase {
    @Test
    void restoresReplicasOnEmptyDiskAndReportsHealth() throws IOException {
        startCluster(2, 2);
        BlockId blockId = insertKeys(1, 2);
        replaceDisk(1);
        assertThat(getHealth().getFirst().underReplicatedBlockCount()).isOne();

        runRoundsUntil(() -> getHealth().getFirst().underReplicatedBlockCount() == 0);

        assertThat(cluster.listBlocks(1)).containsExactly(blockId);
        cluster.stopWorker(2);
        assertKeys(List.of(1L, 2L));
        cluster.stopWorker(1);
        assertThat(getHealth().getFirst().unavailableBlockCount()).isOne();
    }

    @Test
    void restoresCorruptReplica() throws IOException {
        startCluster(2, 2);
        BlockId blockId = insertKeys(1, 2);
        runRounds(1);
        Files.write(cluster.getDataDirectory(1).resolve("segment-0/blocks/" + blockId + ".block"), new byte[99]);
        assertThatThrownBy(() ->
                        context.createStub(1, InProcessCluster.TIMEOUT).readBlock(BlockMessages.toMessage(blockId)))
                .hasMessageContaining("corrupt");

        runRoundsUntil(() -> cluster.listBlocks(1).contains(blockId));

        cluster.stopWorker(2);
        assertKeys(List.of(1L, 2L));
    }

    @Test
    void replacesFailedWorkerAfterGracePeriodAndDeletesItsCopyOnReturn() throws IOException {
        startCluster(2, 2);
        BlockId blockId = insertKeys(1, 2);
        cluster.addWorker();
        cluster.stopWorker(1);
        manager.runRound();
        advanceClock(ReplicaManager.FAILURE_GRACE_PERIOD.minusSeconds(1));
        manager.runRound();
        assertThat(getReplicas(blockId)).containsExactlyInAnyOrder(1, 2);

        runRoundsUntil(() -> getReplicas(blockId).equals(List.of(2, 3)));
        cluster.startWorker(1);
        runRoundsUntil(() -> cluster.listBlocks(1).isEmpty());

        cluster.stopWorker(2);
        assertKeys(List.of(1L, 2L));
    }

    @Test
    void repairOfALostZoneUsesTheDiskReserveOnlyForALastCopy() throws IOException {
        startCluster(3, 3);
        for (int workerId = 1; workerId <= 3; workerId++) {
            cluster.stopWorker(workerId);
            cluster.setZone(workerId, "zone" + workerId);
            cluster.startWorker(workerId);
        }
        runRounds(1);
        commit(transaction -> writeKeys(transaction, new Random(1).longs(50_000)));
        BlockId blockId = getTable().blocksById().lastKey();
        cluster.addWorker();
        cluster.stopWorker(4);
        cluster.setZone(4, "zone3");
        // The block fits in the budget, but not in four fifths of it.
        cluster.startWorker(4, sumBlockBytes(1) * 9 / 8);
        cluster.stopWorker(1);

        runRounds(5);
        assertThat(cluster.listBlocks(4)).isEmpty();
        assertThat(getHealth().getFirst().underReplicatedBlockCount()).isOne();

        cluster.stopWorker(2);
        runRoundsUntil(() -> getReplicas(blockId).contains(4));
        assertThat(cluster.listBlocks(4)).containsExactly(blockId);
    }

    @Test
    void surplusCopyIsKeptAndUsedWhenTheReplicasAreLost() throws IOException {
        BlockId blockId = createSurplusCopyOnStoppedFirstWorker();
        replaceDisk(2);
        replaceDisk(3);
        cluster.startWorker(1);

        runRoundsUntil(() ->
                cluster.listBlocks(2).contains(blockId) && cluster.listBlocks(3).contains(blockId));

        assertKeys(List.of(1L, 2L));
    }

    /** In both cases another repair has verified the copy, and has not yet recorded it as a replica. */
    @Test
    void neitherDelayedSweepNorDeposedLeaderDeletesCopyUnderRepair() throws IOException {
        BlockId blockId = createSurplusCopyOnStoppedFirstWorker();
        cluster.startWorker(1);
        assertThat(cluster.listBlocks(1)).containsExactly(blockId);
        InventoryTracker tracker = new InventoryTracker(context);
        FileSweeper sweeper = new FileSweeper(context, tracker, 1);

        Collection<Inventory> listedBeforeCopy = tracker.refreshInventories();
        context.createStub(1, InProcessCluster.TIMEOUT)
                .copyBlock(CopyBlockRequest.newBuilder()
                        .setId(BlockMessages.toMessage(blockId))
                        .build());
        sweeper.sweepFiles(listedBeforeCopy);
        assertThat(cluster.listBlocks(1)).containsExactly(blockId);

        cluster.catalog.startNewEpoch();
        tracker.requestListings(List.of(1));
        Collection<Inventory> listedAfterCopy = tracker.refreshInventories();
        assertThatThrownBy(() -> sweeper.sweepFiles(listedAfterCopy)).hasMessageContaining("epoch 1 has ended");
        assertThat(cluster.listBlocks(1)).containsExactly(blockId);

        new FileSweeper(context, tracker, 2).sweepFiles(listedAfterCopy);
        InProcessCluster.waitUntil(() -> cluster.listBlocks(1).isEmpty());
    }

    @Test
    void decommissioningWaitsForTheOnlyCopy() throws IOException {
        startCluster(1, 1);
        insertKeys(1, 2);
        cluster.addWorker();
        decommissionWorker(1);
        cluster.stopWorker(1);
        runRounds(5);
        assertThat(cluster.membership.getStatus(1)).isPresent();

        cluster.startWorker(1);
        runRoundsUntil(() -> cluster.membership.getStatus(1).isEmpty());
        cluster.stopWorker(1);
        assertKeys(List.of(1L, 2L));
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void decommissioningWaitsForTheOnlyCopyEvenIfItIsUnrecorded(boolean isWorkerLive) throws IOException {
        BlockId blockId = createSurplusCopyOnStoppedFirstWorker();
        cluster.addWorker();
        cluster.addWorker();
        cluster.stopWorker(2);
        cluster.stopWorker(3);
        cluster.startWorker(1);
        manager.runRound();
        if (!isWorkerLive) {
            cluster.stopWorker(1);
        }

        decommissionWorker(1);
        manager.runRound();

        assertThat(cluster.membership.getStatus(1)).isPresent();
        if (!isWorkerLive) {
            cluster.startWorker(1);
        }
        runRoundsUntil(() -> cluster.membership.getStatus(1).isEmpty());
        assertThat(getReplicas(blockId)).contains(4, 5);
        cluster.stopWorker(1);
        assertKeys(List.of(1L, 2L));
    }

    @Test
    void decommissioningWaitsForTheListingOfAFailedWorkerThatHasReturned() throws IOException {
        BlockId blockId = createSurplusCopyOnStoppedFirstWorker();
        cluster.addWorker();
        cluster.addWorker();
        cluster.stopWorker(2);
        cluster.stopWorker(3);
        cluster.setPaused(1, true);
        cluster.startWorker(1);

        decommissionWorker(1);
        manager.runRound();

        assertThat(cluster.membership.getStatus(1)).isPresent();
        cluster.setPaused(1, false);
        runRoundsUntil(() -> cluster.membership.getStatus(1).isEmpty());
        assertThat(getReplicas(blockId)).contains(4, 5);
        cluster.stopWorker(1);
        assertKeys(List.of(1L, 2L));
    }

    @Test
    void decommissioningGivesOpenTransactionsAGracePeriodAndMovesTheirBlocks() throws IOException {
        startCluster(1, 1);
        insertKeys(1, 1);
        try (Transaction transaction = cluster.begin()) {
            writeKeys(transaction, 2, 2);
            cluster.addWorker();
            decommissionWorker(1);
            for (int round = 0; round < 5; round++) {
                manager.runRound();
            }
            assertThat(cluster.membership.getStatus(1)).isPresent();

            runRoundsUntil(() -> cluster.membership.getStatus(1).isEmpty());
            cluster.stopWorker(1);
            transaction.commit();
        }
        assertKeys(List.of(1L, 2L));
    }

    private BlockId createSurplusCopyOnStoppedFirstWorker() throws IOException {
        startCluster(2, 2);
        BlockId blockId = insertKeys(1, 2);
        cluster.addWorker();
        cluster.stopWorker(1);
        runRoundsUntil(() -> getReplicas(blockId).equals(List.of(2, 3)));
        return blockId;
    }
}
