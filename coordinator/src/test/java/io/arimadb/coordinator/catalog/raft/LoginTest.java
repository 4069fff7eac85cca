package io.arimadb.coordinator.catalog.raft;

import static io.arimadb.coordinator.catalog.User.FIRST_ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.raft.admission.Admission;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A login waits for an election, but not for a quorum that is lost. */
@Tag("process")
class LoginTest extends RaftCatalogTestBase {
    @Test
    void isolatedCoordinatorRefusesLoginsWhileOtherReadsWait() throws IOException {
        startCluster(3);
        RaftCatalog isolated = cluster.getCatalog(0);
        cluster.setIsolated(0, true);
        var read = startCall(isolated::read);

        assertThatThrownBy(() -> isolated.readForLogin(FIRST_ADMINISTRATOR))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                .hasMessageContaining("could not reach a leader and a majority");

        assertThat(read).isNotDone();
        assertLoginSucceeds(1);
        cluster.setIsolated(0, false);
        var _ = read.join();
        assertLoginSucceeds(0);
    }

    @Test
    void loginWaitsForAnElection() throws IOException {
        startCluster(3);
        int leaderId = cluster.waitForLeader();

        cluster.stopNodes(leaderId);

        assertLoginSucceeds((leaderId + 1) % 3);
        assertLoginSucceeds((leaderId + 2) % 3);
    }

    @Test
    void neitherALongElectionNorAPauseOfTheProcessCountsAsALostQuorum() {
        AtomicLong clock = new AtomicLong();
        QuorumTracker tracker = new QuorumTracker(3, clock::get);
        long longDelayNanos = Admission.SURVEY_TIMEOUT.multipliedBy(4).toNanos();
        for (int round = 0; round < 2; round++) {
            tracker.recordRound(
                    true, List.of(CoordinatorStatus.newBuilder().setVoter(true).build()));
            clock.addAndGet(longDelayNanos);
        }
        tracker.recordRound(true, List.of());
        assertThat(tracker.isQuorumLost()).isFalse();

        clock.addAndGet(longDelayNanos);
        tracker.recordRound(true, List.of(CoordinatorStatus.getDefaultInstance()));
        assertThat(tracker.isQuorumLost()).isTrue();
    }

    private void assertLoginSucceeds(int coordinatorId) {
        assertThat(cluster.getCatalog(coordinatorId)
                        .readForLogin(FIRST_ADMINISTRATOR)
                        .findUser(FIRST_ADMINISTRATOR))
                .isPresent();
    }
}
