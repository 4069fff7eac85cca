package io.arimadb.coordinator.catalog.raft;

import io.arimadb.rpc.proto.CoordinatorStatus;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/** The attempts to find the log index for one read. Any of them may supply it, since all start after the read does. */
final class ReadIndexRequest {
    /** An attempt that waits for a paused peer is overtaken by a new one after this delay. */
    private static final Duration HEDGE_DELAY = Duration.ofMillis(200);

    private final CompletableFuture<Result> result = new CompletableFuture<>();
    private Future<?> attempt = CompletableFuture.completedFuture(null);
    private long attemptStartNanos;

    /** The commit index of {@code leader} is the one to wait for. It says nothing about later generations than that of {@code node}. */
    record Result(RaftNode node, CoordinatorStatus leader) {}

    /** Ignores a leader of a term before {@code minTerm}. */
    void sendIfNeeded(RaftNode node, long minTerm) {
        if (!node.isSealed() && (attempt.isDone() || System.nanoTime() - attemptStartNanos > HEDGE_DELAY.toNanos())) {
            attemptStartNanos = System.nanoTime();
            attempt = node.requestReadIndex().thenAccept(leader -> {
                if (leader.getTerm() >= minTerm) {
                    result.complete(new Result(node, leader));
                }
            });
        }
    }

    Future<Result> getResult() {
        return result;
    }
}
