package io.arimadb.coordinator.catalog.raft;

import io.arimadb.rpc.proto.CoordinatorStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The attempts to find the log index for one read. Any of them may supply it, since all start after the read does. */
final class ReadIndexRequest {
    /** An attempt that waits for a paused peer is overtaken by a new one after this delay. */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(200);

    private final RaftNode node;
    private final CompletableFuture<CoordinatorStatus> result = new CompletableFuture<>();
    private Future<?> attempt = CompletableFuture.completedFuture(null);
    private long attemptStartNanos;

    ReadIndexRequest(RaftNode node) {
        this.node = node;
    }

    void sendIfNeeded() {
        if (attempt.isDone() || System.nanoTime() - attemptStartNanos > HEDGE_DELAY.toNanos()) {
            attemptStartNanos = System.nanoTime();
            attempt = node.requestReadIndex().thenAccept(result::complete);
        }
    }

    /** Returns the status of the leader, whose commit index is the one to wait for. */
    Future<CoordinatorStatus> getResult() {
        return result;
    }
}
