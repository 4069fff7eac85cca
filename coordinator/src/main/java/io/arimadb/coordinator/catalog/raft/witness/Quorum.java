package io.arimadb.coordinator.catalog.raft.witness;

import io.arimadb.rpc.proto.CoordinatorStatus;
import java.util.List;
import java.util.Optional;

/** Majority rules over the statuses of distinct coordinators. */
public final class Quorum {
    private Quorum() {}

    public static boolean isMajority(long count, int coordinatorCount) {
        return count > coordinatorCount / 2;
    }

    /** Returns whether a commit that {@code peerCount} other coordinators have too is still on a majority after a minority of old disks. */
    public static boolean confirmsWithoutWorkers(long peerCount, int coordinatorCount) {
        return peerCount > 0 && peerCount == coordinatorCount - 1;
    }

    /**
     * Returns a leader whose commit index covers everything committed before the statuses were requested. A commit in a
     * later term needs a majority in that term, which a majority of voters in no later term rules out.
     */
    public static Optional<CoordinatorStatus> findConfirmedLeader(
            List<CoordinatorStatus> statuses, int coordinatorCount) {
        return statuses.stream()
                .filter(CoordinatorStatus::getLeader)
                .filter(leader -> isMajority(countVotersUpToTerm(statuses, leader), coordinatorCount))
                .findAny();
    }

    /** A coordinator with an empty disk hears from any cluster, so the voters may not be the leader's. */
    private static long countVotersUpToTerm(List<CoordinatorStatus> statuses, CoordinatorStatus leader) {
        String clusterId = leader.getHistory().getClusterId();
        return statuses.stream()
                .filter(status -> status.getVoter() && status.getTerm() <= leader.getTerm())
                .filter(status -> clusterId.isEmpty()
                        || List.of("", clusterId).contains(status.getHistory().getClusterId()))
                .map(CoordinatorStatus::getCoordinatorId)
                .distinct()
                .count();
    }
}
