package io.arimadb.coordinator.catalog.raft;

import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.CoordinatorStatus;

/**
 * One coordinator as another sees it.
 *
 * @param term 0 if the coordinator is unreachable; likewise {@code commitIndex}
 */
public record CoordinatorRow(int id, NodeAddress address, boolean isSelf, Role role, long term, long commitIndex) {
    /** A coordinator's part in the catalog. */
    public enum Role {
        LEADER,
        FOLLOWER,
        /** Has started, but does not vote or answer until its disk is known to be current. */
        JOINING,
        UNREACHABLE;

        static Role of(CoordinatorStatus status) {
            if (!status.hasHistory()) {
                return UNREACHABLE;
            }
            if (!status.getVoter()) {
                return JOINING;
            }
            return status.getLeader() ? LEADER : FOLLOWER;
        }
    }
}
