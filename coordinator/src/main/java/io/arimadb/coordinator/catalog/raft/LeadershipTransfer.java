package io.arimadb.coordinator.catalog.raft;

import static io.arimadb.coordinator.catalog.raft.log.CatalogFiles.GROUP_ID;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.catalog.raft.admission.StallGuard;
import io.arimadb.coordinator.catalog.raft.witness.Quorum;
import io.arimadb.rpc.RpcCalls;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.protocol.ClientId;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.TransferLeadershipRequest;
import org.apache.ratis.server.RaftServer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Hands the leadership of a coordinator that is shutting down to a peer, which spares the cluster an election timeout. */
record LeadershipTransfer(RaftNode node) {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeadershipTransfer.class);
    /** The leader accepts no record meanwhile, so a transfer is not worth more than the timeout that it spares. */
    private static final Duration TIMEOUT = RaftSettings.MAX_ELECTION_TIMEOUT;

    /** Does nothing on a follower, or if the remaining coordinators are no majority. A failure leaves the succession to an election. */
    void transferLeadership() {
        try {
            if (node.getLeaderEpoch() != 0) {
                chooseSuccessor().ifPresent(this::transferTo);
            }
        } catch (ArimadbException e) {
            LOGGER.warn("Cannot hand over the leadership: {}", e.getMessage());
        }
    }

    private Optional<Integer> chooseSuccessor() {
        Collection<ListenableFuture<CoordinatorStatus>> replies =
                node.getPeers().exchangeStatus(node.getStatus()).values();
        List<CoordinatorStatus> candidates = RpcCalls.call(Futures.successfulAsList(replies)::get).stream()
                .filter(Objects::nonNull)
                .filter(status -> StallGuard.isHealthyVoter(status) && !status.getStopping())
                .toList();
        return candidates.stream()
                .filter(_ -> Quorum.isMajority(candidates.size(), replies.size() + 1))
                .max(Comparator.comparingInt(CoordinatorStatus::getLiveWorkerCount)
                        .thenComparingLong(CoordinatorStatus::getLastEntryIndex))
                .map(CoordinatorStatus::getCoordinatorId);
    }

    private void transferTo(int successorId) {
        RaftServer.Division division = node.getDivision();
        TransferLeadershipRequest request = new TransferLeadershipRequest(
                ClientId.randomId(),
                division.getId(),
                GROUP_ID,
                0,
                LocalRaftServer.toPeerId(successorId),
                TIMEOUT.toMillis());
        RaftClientReply reply = RpcCalls.call(() -> division.getRaftServer()
                .transferLeadershipAsync(request)
                .get(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS));
        if (reply.isSuccess()) {
            LOGGER.info("Handed the leadership to coordinator {}", successorId);
        } else {
            LOGGER.warn("Cannot hand the leadership to coordinator {}", successorId, reply.getException());
        }
    }
}
