package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.raft.admission.Admission;
import io.arimadb.coordinator.catalog.raft.witness.Quorum;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * Tells a lost quorum from an election, during which a majority of voters still answers and follows no leader. The shortage is measured between the ends of failed
 * rounds, so a pause of this process does not count. Thread-safe.
 */
final class QuorumTracker {
    private final int coordinatorCount;
    private final LongSupplier nanoClock;
    private OptionalLong shortageStartNanos = OptionalLong.empty();
    private OptionalLong linkFailureStartNanos = OptionalLong.empty();
    private volatile boolean isQuorumLost;
    private volatile boolean isLeaderLinkLost;

    QuorumTracker(int coordinatorCount, LongSupplier nanoClock) {
        this.coordinatorCount = coordinatorCount;
        this.nanoClock = nanoClock;
    }

    /** Returns whether this coordinator has belonged to no majority of voters, or has been cut off from their leader, for longer than an ordinary restart waits for its peers. */
    boolean isQuorumLost() {
        return isQuorumLost;
    }

    /** Returns whether, for as long, this coordinator has reached a majority of voters, but not their leader. */
    boolean isLeaderLinkLost() {
        return isLeaderLinkLost;
    }

    synchronized void recordRound(CoordinatorStatus local, List<CoordinatorStatus> peers) {
        long peerCount = peers.stream().filter(CoordinatorStatus::getVoter).count();
        boolean hasMajority = local.getVoter() && Quorum.isMajority(peerCount + 1, coordinatorCount);
        if (hasMajority && !isLeaderUnreachable(local, peers)) {
            recordQuorum();
        } else {
            long now = nanoClock.getAsLong();
            shortageStartNanos = OptionalLong.of(shortageStartNanos.orElse(now));
            linkFailureStartNanos =
                    hasMajority ? OptionalLong.of(linkFailureStartNanos.orElse(now)) : OptionalLong.empty();
            isQuorumLost = now - shortageStartNanos.getAsLong() > Admission.SURVEY_TIMEOUT.toNanos();
            isLeaderLinkLost = now - linkFailureStartNanos.orElse(now) > Admission.SURVEY_TIMEOUT.toNanos();
        }
    }

    synchronized void recordQuorum() {
        shortageStartNanos = OptionalLong.empty();
        linkFailureStartNanos = OptionalLong.empty();
        isQuorumLost = false;
        isLeaderLinkLost = false;
    }

    /** A statement needs both directions: the leader's entries, and its replies to this coordinator's calls. */
    private static boolean isLeaderUnreachable(CoordinatorStatus local, List<CoordinatorStatus> peers) {
        boolean hasLeader = local.hasLeaderId()
                && Stream.concat(Stream.of(local), peers.stream())
                        .anyMatch(status -> status.getCoordinatorId() == local.getLeaderId());
        return !hasLeader && peers.stream().anyMatch(peer -> peer.getVoter() && peer.hasLeaderId());
    }
}
