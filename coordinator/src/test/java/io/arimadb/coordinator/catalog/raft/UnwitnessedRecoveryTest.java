package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.rpc.proto.CatalogPosition;
import java.io.IOException;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A recovery that has reached no worker is known only to the recovered coordinator. */
class UnwitnessedRecoveryTest extends RaftCatalogTestBase {
    @Test
    @ExpectedToFail(value = "journal/bug-recover-start-order.md", withExceptions = AssertionError.class)
    void otherCoordinatorsWaitForTheRecoveredOne() throws IOException {
        startCluster(3);
        createUser(0, "kept");
        assertUserExists("kept", 0, 1, 2);
        cluster.stopNodes(0, 1, 2);
        try (OfflineRecovery recovery = OfflineRecovery.open(cluster.getDataDirectory(2))) {
            var _ = recovery.installState(recovery.createRecoveredState(
                    recovery.getSurvivingStates().getLast(), CatalogPosition.getDefaultInstance()));
        }

        cluster.startNodes(0, 1);

        assertThatThrownBy(() -> await().atMost(CatalogCluster.TIMEOUT)
                        .until(() -> cluster.findLeader().isPresent()))
                .isInstanceOf(ConditionTimeoutException.class);
    }
}
