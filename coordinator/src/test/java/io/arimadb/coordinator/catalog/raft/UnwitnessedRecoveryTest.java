package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.arimadb.coordinator.catalog.raft.admission.Admission;
import io.arimadb.coordinator.catalog.raft.recovery.OfflineRecovery;
import io.arimadb.rpc.proto.CatalogPosition;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery that has reached no worker is known only to the recovered coordinator. */
class UnwitnessedRecoveryTest extends RaftCatalogTestBase {
    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void recoveryDoesNotOverwriteCommitsThatFollowedIt(int clockOffsetHours) throws IOException {
        startCluster(3);
        createUser(0, "kept");
        assertUserExists("kept", 0, 1, 2);
        cluster.stopNodes(0, 1, 2);
        recoverLastCoordinator(Duration.ofHours(clockOffsetHours));

        cluster.startNodes(0, 1);
        createUser(0, "acknowledged");
        cluster.stopNodes(0, 1);

        cluster.startNodes(2, 0, 1);

        assertUserExists("acknowledged", 0, 1);
        createUser(1, "later");
        assertThat(cluster.getCatalog(2).findFault()).get().asString().contains("empty data directories");
        cluster.stopNodes(2);
        cluster.eraseDisk(2);
        cluster.startNodes(2);
        assertUserExists("acknowledged", 0, 1, 2);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 1})
    void recoveryStartsOnceAllOtherDirectoriesAreEmpty(int clockOffsetHours) throws IOException {
        startCluster(3);
        createUser(0, "kept");
        assertUserExists("kept", 2);
        cluster.stopNodes(2);
        createUser(0, "lost");
        cluster.stopNodes(0, 1);
        recoverLastCoordinator(Duration.ofHours(clockOffsetHours));
        cluster.eraseDisk(0);

        cluster.startNodes(0, 1, 2);

        await().during(Admission.SURVEY_TIMEOUT.plusSeconds(1))
                .atMost(CatalogCluster.TIMEOUT)
                .until(() -> {
                    assertThat(cluster.getCatalog(2).getStatus().getVoter()).isFalse();
                    return cluster.findLeader().isEmpty();
                });
        cluster.stopNodes(1);
        cluster.eraseDisk(1);
        cluster.startNodes(1);
        assertUserExists("kept", 0, 1, 2);
        assertThat(cluster.getCatalog(0).read().findUser("lost")).isEmpty();
    }

    private void recoverLastCoordinator(Duration clockOffset) throws IOException {
        try (OfflineRecovery recovery = OfflineRecovery.open(
                cluster.getDataDirectory(2), InstantSource.offset(InstantSource.system(), clockOffset))) {
            var _ = recovery.installState(recovery.createRecoveredState(
                    recovery.getSurvivingStates().getLast(), CatalogPosition.getDefaultInstance()));
        }
    }
}
