package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.rpc.proto.CatalogPosition;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** A recovery that has reached no worker is known only to the recovered coordinator. */
class UnwitnessedRecoveryTest extends RaftCatalogTestBase {
    @Test
    void recoveryDoesNotOverwriteCommitsThatFollowedIt() throws IOException {
        startCluster(3);
        createUser(0, "kept");
        assertUserExists("kept", 0, 1, 2);
        cluster.stopNodes(0, 1, 2);
        try (OfflineRecovery recovery = OfflineRecovery.open(cluster.getDataDirectory(2))) {
            var _ = recovery.installState(recovery.createRecoveredState(
                    recovery.getSurvivingStates().getLast(), CatalogPosition.getDefaultInstance()));
        }

        cluster.startNodes(0, 1);
        createUser(0, "acknowledged");
        cluster.stopNodes(0, 1);

        cluster.startNodes(2, 0, 1);

        assertUserExists("acknowledged", 0, 1);
        createUser(1, "later");
        assertThat(cluster.getCatalog(2).findFault()).get().asString().contains("after this recovery");
        cluster.stopNodes(2);
        cluster.eraseDisk(2);
        cluster.startNodes(2);
        assertUserExists("acknowledged", 0, 1, 2);
    }
}
