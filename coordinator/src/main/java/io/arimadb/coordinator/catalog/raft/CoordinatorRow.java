package io.arimadb.coordinator.catalog.raft;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.common.Blocking;
import io.arimadb.rpc.NodeAddress;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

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

    /** Asks every coordinator of the generation of {@code node} for its status. */
    static List<CoordinatorRow> fetchRows(RaftNode node) {
        CoordinatorStatus local = node.getStatus();
        Map<Integer, ListenableFuture<CoordinatorStatus>> replies =
                node.getPeers().exchangeStatus(local);
        List<NodeAddress> addresses = node.getConfig().getRpcAddresses();
        List<CoordinatorRow> rows = new ArrayList<>();
        for (int id = 0; id < addresses.size(); id++) {
            CoordinatorStatus status = Blocking.await(Futures.catching(
                    replies.getOrDefault(id, Futures.immediateFuture(local)),
                    Exception.class,
                    _ -> CoordinatorStatus.getDefaultInstance(),
                    MoreExecutors.directExecutor()));
            rows.add(new CoordinatorRow(
                    id,
                    addresses.get(id),
                    id == local.getCoordinatorId(),
                    Role.of(status),
                    status.getTerm(),
                    status.getCommitIndex()));
        }
        return rows;
    }
}
