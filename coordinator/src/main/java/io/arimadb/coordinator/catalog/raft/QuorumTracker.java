package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.raft.admission.Admission;
import io.arimadb.coordinator.catalog.raft.witness.Quorum;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.LongSupplier;

/**
 * Tells a lost quorum from an election, during which a majority of voters still answers. The shortage is measured between the ends of failed
 * rounds, so a pause of this process does not count. Thread-safe.
 */
final class QuorumTracker {
    private final int coordinatorCount;
    private final LongSupplier nanoClock;
    private OptionalLong shortageStartNanos = OptionalLong.empty();
    private volatile boolean isQuorumLost;

    QuorumTracker(int coordinatorCount, LongSupplier nanoClock) {
        this.coordinatorCount = coordinatorCount;
        this.nanoClock = nanoClock;
    }

    /** Returns whether this coordinator has belonged to no majority of voters for longer than an ordinary restart waits for its peers. */
    boolean isQuorumLost() {
        return isQuorumLost;
    }

    synchronized void recordRound(boolean isVoter, List<CoordinatorStatus> peers) {
        long peerCount = peers.stream().filter(CoordinatorStatus::getVoter).count();
        if (isVoter && Quorum.isMajority(peerCount + 1, coordinatorCount)) {
            recordQuorum();
        } else {
            long now = nanoClock.getAsLong();
            shortageStartNanos = OptionalLong.of(shortageStartNanos.orElse(now));
            isQuorumLost = now - shortageStartNanos.getAsLong() > Admission.SURVEY_TIMEOUT.toNanos();
        }
    }

    synchronized void recordQuorum() {
        shortageStartNanos = OptionalLong.empty();
        isQuorumLost = false;
    }
}
