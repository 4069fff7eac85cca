package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.CoordinatorSet;
import java.util.List;

/**
 * Decides when the generation that the local state has reached may start. Its record must be confirmed, so that no old disk lets the previous
 * generation continue without it. And enough of the coordinators that stay must have it, since the others stop taking part.
 */
final class StartCondition {
    private final RaftNode node;
    private final CoordinatorSet next;
    private final ConfirmationRequest confirmation;
    private final CopyPoller copies;

    /** {@code node} is of the previous generation. */
    StartCondition(RaftNode node, CoordinatorSet next) {
        this.node = node;
        this.next = next;
        copies = new CopyPoller(node, next.start());
        confirmation = new ConfirmationRequest(node, next.getGeneration());
    }

    /** Returns whether the condition holds, and otherwise sends the missing requests. It does not block. */
    boolean pollResult() {
        if (!confirmation.getResult().isDone()) {
            confirmation.sendIfNeeded();
        }
        int previousSize = node.getConfig().peers().size();
        List<Integer> keptIds = next.listIdsKeptSince(node.getGeneration());
        long copyCount = keptIds.stream().filter(copies::pollCopy).count();
        return confirmation.getResult().isDone()
                && copyCount
                        >= CoordinatorSet.getRequiredCopyCount(
                                previousSize, next.members().size());
    }
}
