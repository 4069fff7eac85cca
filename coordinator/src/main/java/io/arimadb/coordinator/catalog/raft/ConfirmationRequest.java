package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.raft.witness.CommitConfirmation;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The attempts to see one log index confirmed, by any coordinator. The first sends nothing of its own: it relies on the followers'
 * acknowledgements to the leader, or else shares a {@link CommitConfirmation} with concurrent requests.
 */
final class ConfirmationRequest implements AutoCloseable {
    private final RaftNode node;
    private final CompletableFuture<?> result;
    private boolean hasAttempted;
    private @Nullable CommitConfirmation ownConfirmation;

    /** The local state must include {@code logIndex}, which is that of a position. */
    ConfirmationRequest(RaftNode node, long logIndex) {
        this.node = node;
        result = node.getHistory().watchConfirmation(logIndex);
    }

    void sendIfNeeded() {
        if (!hasAttempted) {
            hasAttempted = true;
            node.requestSharedConfirmation();
            return;
        }
        if (ownConfirmation == null) {
            ownConfirmation = node.createConfirmation();
        }
        ownConfirmation.sendIfNeeded();
    }

    Future<?> getResult() {
        return result;
    }

    @Override
    public void close() {
        result.cancel(false);
    }
}
