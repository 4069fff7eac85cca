package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.arimadb.coordinator.catalog.raft.recovery.OfflineRecovery;
import io.arimadb.rpc.proto.CatalogPosition;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A recovery that has reached no worker is known only to the recovered coordinator. */
class UnwitnessedRecoveryTest extends RaftCatalogTestBase {
    @ParameterizedTest
    @ValueSource(ints = {0, 1})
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
        assertThat(cluster.getCatalog(2).findFault()).get().asString().contains("after this recovery");
        cluster.stopNodes(2);
        cluster.eraseDisk(2);
        cluster.startNodes(2);
        assertUserExists("acknowledged", 0, 1, 2);
    }

    @Test
    void recoveryWithAClockThatIsBehindOverwritesEarlierCommits() throws IOException {
        startCluster(3);
        cluster.stopNodes(2);
        createUser(0, "lost");
        cluster.stopNodes(0, 1);
        recoverLastCoordinator(Duration.ofHours(-1));

        cluster.startNodes(2, 0);

        assertThat(cluster.getCatalog(0).read().findUser("lost")).isEmpty();
    }

    private void recoverLastCoordinator(Duration clockOffset) throws IOException {
        cluster.setClockOffset(2, clockOffset);
        try (OfflineRecovery recovery = OfflineRecovery.open(
                cluster.getDataDirectory(2), InstantSource.offset(InstantSource.system(), clockOffset))) {
            var _ = recovery.installState(recovery.createRecoveredState(
                    recovery.getSurvivingStates().getLast(), CatalogPosition.getDefaultInstance()));
        }
    }
}
