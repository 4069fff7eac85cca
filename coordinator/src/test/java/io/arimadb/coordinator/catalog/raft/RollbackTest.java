package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.raft.admission.RollbackGuard;
import io.arimadb.coordinator.catalog.raft.log.CatalogFiles;
import io.arimadb.coordinator.catalog.raft.log.SnapshotFiles;
import io.arimadb.coordinator.catalog.raft.recovery.OfflineRecovery;
import io.arimadb.rpc.proto.CatalogPosition;
import io.arimadb.storage.BlockId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Catalogs that lack acknowledged commits, although each disk looks intact. */
class RollbackTest extends RaftCatalogTestBase {
    private static final int LATEST_ID = 0;
    private static final int OLD_DISK_ID = 1;
    private static final int LAGGING_ID = 2;

    @Test
    void witnessKeepsAnOldDiskAndALaggingPeerFromElectingALeader() throws IOException {
        CatalogPosition witnessed = rollBackMajority().getLineage().position();

        cluster.startNodes(OLD_DISK_ID, LAGGING_ID);
        cluster.getCatalog(LAGGING_ID).getWitnessReports().reportPosition("a worker", witnessed);

        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(OLD_DISK_ID).getStatus().getVoter()
                        && cluster.getCatalog(LAGGING_ID).getStatus().getVoter());
        cluster.waitForRaftAttempts(OLD_DISK_ID, LAGGING_ID);
        assertThat(cluster.findLeader()).isEmpty();
        cluster.startNodes(LATEST_ID);
        assertUserExists("lost", 0, 1, 2);
    }

    @Test
    void unwitnessedRollbackRepeatsNoIdentityAndLeavesTheReturningLogIntact() throws IOException {
        CatalogState lost = rollBackMajority();
        long lostTransactionId = lost.getOpenTransactions().iterator().next().id();
        cluster.startNodes(OLD_DISK_ID, LAGGING_ID);
        RaftCatalog rolledBack = cluster.getCatalog(OLD_DISK_ID);
        long transactionId = rolledBack.execute(CatalogCommands.beginTransaction());
        IntStream.range(0, 10).forEach(index -> createUser(OLD_DISK_ID, "diverged" + index));
        CatalogState diverged = rolledBack.read();
        assertThat(transactionId).isNotEqualTo(lostTransactionId);
        assertThat(diverged.isGarbage(new BlockId(lostTransactionId, 0))).isFalse();
        assertThat(diverged.getLineage().accountsFor(lost.getLineage().position()))
                .isFalse();

        cluster.startNodes(LATEST_ID);

        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> rolledBack.findFault().isPresent());
        assertThatThrownBy(rolledBack::read).hasMessageContaining("rolled back: coordinator 0 has seen");
        assertThatThrownBy(() -> createUser(OLD_DISK_ID, "refused")).hasMessageContaining("rolled back");
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(LATEST_ID).getStatus().getVoter());
        cluster.waitForRaftAttempts(LATEST_ID, OLD_DISK_ID, LAGGING_ID);
        cluster.stopNodes(0, 1, 2);
        recoverCatalog(LATEST_ID);
        cluster.startNodes(0, 1, 2);
        assertUserExists("lost", 0, 1, 2);
    }

    @Test
    void lastSurvivorRestoresTheClusterWhateverTheOtherDisksHold() throws IOException {
        CatalogState lost = rollBackMajority();
        // The latest coordinator returns with a snapshot, which Raft never truncates.
        CatalogFiles latestFiles = CatalogFiles.inDataDirectory(cluster.getDataDirectory(LATEST_ID));
        SnapshotFiles.publishSnapshot(
                latestFiles,
                RollbackGuard.toEntry(lost.getLineage().position()),
                SnapshotFiles.writeSnapshot(latestFiles, lost));
        cluster.eraseDisk(OLD_DISK_ID);

        recoverCatalog(LAGGING_ID);
        cluster.startNodes(OLD_DISK_ID, LAGGING_ID);
        cluster.getCatalog(LAGGING_ID)
                .getWitnessReports()
                .reportPosition("a worker", lost.getLineage().position());
        createUser(OLD_DISK_ID, "recovered");
        cluster.startNodes(LATEST_ID);

        assertUserExists("kept", 0, 1, 2);
        assertUserExists("recovered", 0, 1, 2);
        assertThat(cluster.getCatalog(LATEST_ID).read().findUser("lost")).isEmpty();
        cluster.stopNodes(0, 1, 2);
        cluster.startNodes(0, 1, 2);
        assertUserExists("recovered", 0, 1, 2);
    }

    @Test
    void survivorOfFiveReplacesEmptyAndLaterDisks() throws IOException {
        startCluster(5);
        createUser(0, "kept");
        assertUserExists("kept", 0, 1, 2, 3, 4);
        cluster.stopNodes(0);
        createUser(1, "lost");
        assertUserExists("lost", 1, 2, 3, 4);
        cluster.stopNodes(1, 2, 3, 4);
        cluster.eraseDisk(1);
        cluster.eraseDisk(3);

        recoverCatalog(0);
        cluster.startNodes(0, 1, 2);
        createUser(1, "recovered");
        cluster.startNodes(3, 4);

        assertUserExists("kept", 0, 1, 2, 3, 4);
        assertUserExists("recovered", 0, 1, 2, 3, 4);
        assertThat(cluster.getCatalog(4).read().findUser("lost")).isEmpty();
    }

    @Test
    void recoveryKeepsEveryEntryOfASingleCoordinator() throws IOException {
        startCluster(1);
        cluster.stopNodes(0);
        Map<Path, byte[]> earlierHistory = cluster.copyFile(0, "disk-history");
        cluster.startNodes(0);
        createUser(0, "acknowledged");
        cluster.stopNodes(0);
        CatalogCluster.restoreFiles(earlierHistory);

        try (OfflineRecovery recovery = OfflineRecovery.open(cluster.getDataDirectory(0))) {
            assertThat(recovery.getSurvivingStates())
                    .singleElement()
                    .matches(state -> state.findUser("acknowledged").isPresent());
        }
    }

    @Test
    void recoveryRefusesADirectoryWithoutACatalog() {
        assertThatThrownBy(() -> OfflineRecovery.open(directory)).hasMessageContaining("holds no catalog");
    }

    /** Stops all coordinators, and returns the last state, which only {@link #LATEST_ID} still has. */
    private CatalogState rollBackMajority() throws IOException {
        startCluster(3);
        createUser(0, "kept");
        assertUserExists("kept", 0, 1, 2);
        cluster.stopNodes(OLD_DISK_ID, LAGGING_ID);
        Map<Path, byte[]> oldDisk = cluster.copyDisk(OLD_DISK_ID);
        cluster.startNodes(OLD_DISK_ID);
        createUser(OLD_DISK_ID, "lost");
        cluster.getCatalog(LATEST_ID).execute(CatalogCommands.beginTransaction());
        CatalogState lost = cluster.getCatalog(LATEST_ID).read();
        cluster.stopNodes(LATEST_ID, OLD_DISK_ID);
        cluster.restoreDisk(OLD_DISK_ID, oldDisk);
        return lost;
    }
}
