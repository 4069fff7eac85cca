package io.arimadb.coordinator.catalog.raft;

import io.arimadb.rpc.proto.CatalogPosition;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Future;

/** Asks the coordinators of one generation, until they say so, whether they have applied the record at one position. */
final class CopyPoller {
    private static final Duration PEER_TIMEOUT = Duration.ofSeconds(1);

    private final RaftNode node;
    private final CatalogPosition position;
    private final Map<Integer, Future<?>> callsByPeerId = new HashMap<>();
    private boolean hasFailedCall;

    /** The local state includes {@code position}. */
    CopyPoller(RaftNode node, CatalogPosition position) {
        this.node = node;
        this.position = position;
    }

    boolean hasFailedCall() {
        return hasFailedCall;
    }

    /** It does not block. */
    boolean pollCopy(int coordinatorId) {
        if (coordinatorId == node.getConfig().coordinatorId()) {
            return true;
        }
        Future<?> call = callsByPeerId.get(coordinatorId);
        if (call == null || call.state() == Future.State.FAILED) {
            hasFailedCall |= call != null;
            call = node.getPeers().createStub(coordinatorId, PEER_TIMEOUT).waitForPosition(position);
            callsByPeerId.put(coordinatorId, call);
        }
        return call.state() == Future.State.SUCCESS;
    }
}
