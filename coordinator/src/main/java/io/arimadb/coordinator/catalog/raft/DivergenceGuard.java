package io.arimadb.coordinator.catalog.raft;

import io.arimadb.rpc.proto.CoordinatorStatus;
import java.util.List;
import java.util.Optional;

/** Stops a coordinator that has applied other records than its peers, as release 0.4.0 could after a snapshot. Thread-safe. */
final class DivergenceGuard {
    private volatile boolean hasDiverged;

    /** Only states of one incarnation can be compared. In a tie, both sides stop until another coordinator answers. */
    void compareHistories(CoordinatorStatus local, List<CoordinatorStatus> peers) {
        List<CoordinatorStatus> comparable = peers.stream()
                .filter(peer -> local.getIncarnation() != 0 && peer.getIncarnation() == local.getIncarnation())
                .toList();
        long differingCount = comparable.stream()
                .filter(peer -> peer.getLineageHash() != local.getLineageHash())
                .count();
        if (!comparable.isEmpty()) {
            hasDiverged = 2 * differingCount > comparable.size();
        }
    }

    Optional<String> findDivergence() {
        return hasDiverged
                ? Optional.of(
                        "this coordinator's catalog differs from that of its peers; if they agree with each other, stop it, move its data directory away and start it again")
                : Optional.empty();
    }
}
