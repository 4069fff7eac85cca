package io.arimadb.coordinator.catalog.raft.witness;

import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Bounds the transactions in an unreachable coordinator's log across elections and restarts, which {@code FollowerLink} cannot. Every
 * coordinator saves a bound of what it has exchanged with that peer, and removes it durably before it exchanges more. Thread-safe.
 */
public final class PeerLogBounds {
    private final DiskHistoryStore history;
    private final int coordinatorCount;
    /** The unreachable peers with which nothing was exchanged since the previous round. */
    private final Set<Integer> idlePeerIds = new HashSet<>();
    /** By idle peer: where the local log ended after the last exchange. */
    private final Map<Integer, Long> lastEntryIndexes = new HashMap<>();

    private final Set<Integer> blockedPeerIds = ConcurrentHashMap.newKeySet();
    private volatile List<CoordinatorStatus> statuses = List.of();

    public PeerLogBounds(DiskHistoryStore history, int coordinatorCount) {
        this.history = history;
        this.coordinatorCount = coordinatorCount;
    }

    public boolean hasBound(int peerId) {
        return history.getLogBounds().containsKey(peerId);
    }

    /** Call it before entries are sent to the peer, or accepted from it. */
    public void removeBound(int peerId) throws IOException {
        forgetBound(peerId);
        if (history.hasSavedLogBound(peerId)) {
            blockedPeerIds.add(peerId);
            history.saveBoundRemoval(peerId);
        }
    }

    /** Returns whether no new file could be saved since a peer returned. Its catch-up may need one, such as the replacement of a damaged snapshot. */
    public boolean blocksPeer() {
        blockedPeerIds.removeIf(peerId ->
                (!history.hasSavedLogBound(peerId) && history.findSaveFailure().isEmpty()) || hasBound(peerId));
        return !blockedPeerIds.isEmpty();
    }

    public synchronized void recordRound(
            List<CoordinatorStatus> replies, Set<Integer> unreachableIds, long lastEntryIndex, CatalogState state) {
        statuses = replies;
        // The round saves this, so that an election need not.
        replies.forEach(reply -> forgetBound(reply.getCoordinatorId()));
        for (int peerId : unreachableIds) {
            // The first round's index may have been read before the last exchange.
            if (!idlePeerIds.add(peerId)
                    && state.getLogIndex() >= lastEntryIndexes.computeIfAbsent(peerId, _ -> lastEntryIndex)
                    && !hasBound(peerId)) {
                history.putLogBound(peerId, state.getLastTransactionId());
            }
        }
    }

    /** Returns {@code Long.MAX_VALUE} unless all coordinators but the peer have a bound, and no longer lead a term before {@code epoch}. */
    public long getBound(int peerId, long epoch) {
        List<Map<Integer, Long>> others = statuses.stream()
                .filter(status -> status.getCoordinatorId() != peerId && status.getTerm() == epoch)
                .map(CoordinatorStatus::getLogBoundsMap)
                .toList();
        return others.size() != coordinatorCount - 2
                ? Long.MAX_VALUE
                : others.stream()
                        .map(bounds -> bounds.getOrDefault(peerId, Long.MAX_VALUE))
                        .reduce(history.getLogBounds().getOrDefault(peerId, Long.MAX_VALUE), Math::max);
    }

    private synchronized void forgetBound(int peerId) {
        idlePeerIds.remove(peerId);
        lastEntryIndexes.remove(peerId);
        history.removeLogBound(peerId);
    }
}
