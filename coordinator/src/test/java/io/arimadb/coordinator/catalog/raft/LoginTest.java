package io.arimadb.coordinator.catalog.raft;

import static io.arimadb.coordinator.catalog.User.FIRST_ADMINISTRATOR;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.raft.admission.Admission;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A login waits for an election, but not for a quorum that is lost. */
@Tag("process")
class LoginTest extends RaftCatalogTestBase {
    private static final CoordinatorStatus VOTER =
            CoordinatorStatus.newBuilder().setVoter(true).build();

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
    void followerThatIsCutOffFromOnlyTheLeaderRefusesStatements() throws IOException {
        startCluster(3);
        int leaderId = cluster.waitForLeader();
        int followerId = (leaderId + 1) % 3;
        RaftCatalog follower = cluster.getCatalog(followerId);
        List<PausableLink> links =
                List.of(cluster.getLink(leaderId, followerId), cluster.getLink(followerId, leaderId));
        links.forEach(link -> link.setPaused(true));

        assertThatThrownBy(follower::read)
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE)
                .hasMessageContaining("cut off from the leader");
        assertThatThrownBy(() -> createUser(followerId, "refused"))
                .hasFieldOrPropertyWithValue("code", ErrorCode.UNAVAILABLE);

        links.forEach(link -> link.setPaused(false));
        CatalogState state =
                await().atMost(CatalogCluster.TIMEOUT).ignoreExceptions().until(follower::read, _ -> true);
        assertThat(state.findUser("refused")).isEmpty();
    }

    /** After a partition, the first round may precede the leader's first message. */
    @Test
    void timeWithoutAMajorityDoesNotCountAsALostLinkToTheLeader() {
        AtomicLong clock = new AtomicLong();
        QuorumTracker tracker = new QuorumTracker(3, clock::get);
        tracker.recordRound(VOTER, List.of());
        clock.addAndGet(Admission.SURVEY_TIMEOUT.toNanos() + 1);

        tracker.recordRound(VOTER, List.of(VOTER.toBuilder().setLeaderId(2).build()));

        assertThat(tracker.isLeaderLinkLost()).isFalse();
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
            tracker.recordRound(VOTER, List.of(VOTER));
            clock.addAndGet(longDelayNanos);
        }
        tracker.recordRound(VOTER, List.of());
        assertThat(tracker.isQuorumLost()).isFalse();

        clock.addAndGet(longDelayNanos);
        tracker.recordRound(VOTER, List.of(CoordinatorStatus.getDefaultInstance()));
        assertThat(tracker.isQuorumLost()).isTrue();
    }

    /** Coordinator 0 reaches coordinator 1, which follows coordinator 2. */
    @ParameterizedTest
    @CsvSource({"false, false, true", "false, true, true", "true, false, true", "true, true, false"})
    void followerRefusesLoginsUnlessBothDirectionsOfItsLinkToTheLeaderWork(
            boolean receivesEntries, boolean receivesReplies, boolean isExpectedToRefuse) {
        AtomicLong clock = new AtomicLong();
        QuorumTracker tracker = new QuorumTracker(3, clock::get);
        CoordinatorStatus follower = VOTER.toBuilder().setLeaderId(2).build();
        List<CoordinatorStatus> peers = IntStream.rangeClosed(1, receivesReplies ? 2 : 1)
                .mapToObj(id -> follower.toBuilder().setCoordinatorId(id).build())
                .toList();

        for (int round = 0; round < 2; round++) {
            assertThat(tracker.isQuorumLost()).isFalse();
            tracker.recordRound(receivesEntries ? follower : VOTER, peers);
            clock.addAndGet(Admission.SURVEY_TIMEOUT.toNanos() + 1);
        }

        assertThat(tracker.isQuorumLost()).isEqualTo(isExpectedToRefuse);
        assertThat(tracker.isLeaderLinkLost()).isEqualTo(isExpectedToRefuse);
    }

    @Test
    @ExpectedToFail(
            value = "a status of release 0.6.0 names no leader, as during an election",
            withExceptions = AssertionError.class)
    void followerBesideAPeerOfThePreviousReleaseNoticesALostLinkToTheLeader() {
        AtomicLong clock = new AtomicLong();
        QuorumTracker tracker = new QuorumTracker(3, clock::get);
        for (int round = 0; round < 2; round++) {
            tracker.recordRound(VOTER, List.of(VOTER));
            clock.addAndGet(Admission.SURVEY_TIMEOUT.toNanos() + 1);
        }

        assertThat(tracker.isLeaderLinkLost()).isTrue();
    }

    @Test
    void statusOfAFollowerNamesItsLeader() throws IOException {
        startCluster(3);

        await().atMost(CatalogCluster.TIMEOUT).until(() -> {
            int leaderId = cluster.waitForLeader();
            CoordinatorStatus status = cluster.getCatalog((leaderId + 1) % 3).getStatus();
            return status.hasLeaderId() && status.getLeaderId() == leaderId;
        });
    }

    private void assertLoginSucceeds(int coordinatorId) {
        assertThat(cluster.getCatalog(coordinatorId)
                        .readForLogin(FIRST_ADMINISTRATOR)
                        .findUser(FIRST_ADMINISTRATOR))
                .isPresent();
    }
}
