package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.coordinator.catalog.raft.recovery.OfflineRecovery;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.apache.ratis.server.raftlog.RaftLog;
import org.junit.jupiter.api.Test;

/** A commit that one coordinator lacks survives the return of an old disk on another. */
class WitnessTest extends RaftCatalogTestBase {
    private static final int LATEST_ID = 0;
    private static final int OLD_DISK_ID = 1;
    private static final int LAGGING_ID = 2;

    /** The second leader reaches the returning log before it has applied enough to know that it lacks commits. */
    @Test
    void electionAfterARollbackDoesNotOverwriteTheOnlyCopy() throws IOException {
        startCluster(3);
        cluster.stopNodes(LAGGING_ID);
        createUser(0, "kept");
        assertUserExists("kept", 0, 1);
        Map<Path, byte[]> oldDisk = await().atMost(CatalogCluster.TIMEOUT)
                .ignoreExceptions()
                .until(() -> cluster.copyDisk(OLD_DISK_ID), _ -> true);
        createUser(LATEST_ID, "lost");
        cluster.stopNodes(LATEST_ID, OLD_DISK_ID);
        cluster.restoreDisk(OLD_DISK_ID, oldDisk);
        cluster.startNodes(OLD_DISK_ID, LAGGING_ID);
        createUser(OLD_DISK_ID, "diverged");
        createUser(LAGGING_ID, "also diverged");
        cluster.startNodes(LATEST_ID);
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> cluster.getCatalog(LATEST_ID).getStatus().getVoter());
        RaftLog latestLog = cluster.getCatalog(LATEST_ID).getDivision().getRaftLog();
        int leaderId = cluster.waitForLeader();
        long term = cluster.getCatalog(leaderId).getStatus().getTerm();

        cluster.stopNodes(leaderId);

        // An overwritten log ends in the new term. A leader that is refused steps down, and another term begins.
        await().atMost(CatalogCluster.TIMEOUT)
                .until(() -> latestLog.getLastEntryTermIndex().getTerm() > term
                        || cluster.getCatalog(LATEST_ID).getStatus().getTerm() > term + 2);
        cluster.stopNodes(0, 1, 2);
        try (OfflineRecovery recovery = OfflineRecovery.open(cluster.getDataDirectory(LATEST_ID))) {
            assertThat(recovery.getSurvivingStates().getLast().findUser("lost")).isPresent();
        }
    }
}
