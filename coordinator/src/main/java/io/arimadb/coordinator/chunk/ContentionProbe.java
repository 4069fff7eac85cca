package io.arimadb.coordinator.chunk;

import io.arimadb.rpc.chunk.ChunkClient;
import io.arimadb.rpc.proto.PreemptRequest;
import java.time.Duration;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Tells a worker that shares its processor between jobs from one that has stopped, before one attempt is hedged. Hedging
 * the first kind makes its equally busy peers build chunks, which causes further hedges (journal/preemption.md). Not thread-safe.
 */
final class ContentionProbe {
    /** A worker that answers the probe within this time is sharing its processor, and its hedge delay is extended. */
    private static final long TIMEOUT_NANOS = Duration.ofMillis(150).toNanos();

    private static final int DELAY_FACTOR = 3;
    private static final long ADDED_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

    private final ChunkClient client;
    private final int workerId;
    private boolean isContended;
    private @Nullable Future<?> response;
    private long deadlineNanos;

    ContentionProbe(ChunkClient client, int workerId) {
        this.client = client;
        this.workerId = workerId;
    }

    /**
     * Returns the time since the attempt's start at which to call again or, if that has passed, to hedge. Sends the probe when it is due.
     *
     */
    long extendDelay(long delayNanos, long elapsedNanos, boolean runsOtherJob) {
        isContended |= runsOtherJob;
        if (!isContended) {
            return delayNanos;
        }
        if (response == null) {
            if (elapsedNanos < delayNanos - TIMEOUT_NANOS) {
                return delayNanos - TIMEOUT_NANOS;
            }
            // No pass has the default id, so nothing is preempted.
            response = client.startCall(workerId, stub -> stub.preemptPass(PreemptRequest.getDefaultInstance()));
            deadlineNanos = elapsedNanos + TIMEOUT_NANOS;
        }
        return response.state() == Future.State.SUCCESS
                ? DELAY_FACTOR * delayNanos + ADDED_DELAY_NANOS
                : Math.max(delayNanos, deadlineNanos);
    }
}
