package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.raft.admission.StallGuard;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a leader that is cut off from the workers step aside, since it drives all fits and repairs. It sends no Raft message
 * for a while, but still votes and follows. Only one thread calls {@link #recordRound}.
 */
final class WorkerReachGuard {
    /** Workers reconnect to a restarted coordinator within this time. */
    static final Duration SHORTAGE_TIMEOUT = Duration.ofSeconds(5);

    /** Bounded, since this may be the only coordinator whose log can win an election. */
    static final Duration YIELD_PERIOD = RaftSettings.MAX_ELECTION_TIMEOUT.multipliedBy(5);

    /** {@link #SHORTAGE_TIMEOUT} applies if one of this many workers is missing. The timeout of a smaller share is longer in proportion. */
    private static final int WORKERS_PER_MISSING_WORKER = 10;

    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerReachGuard.class);

    private final LongSupplier nanoClock;
    private long shortageStartNanos;
    private volatile long yieldEndNanos;

    WorkerReachGuard(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        shortageStartNanos = nanoClock.getAsLong();
        yieldEndNanos = shortageStartNanos;
    }

    boolean isYielding() {
        return nanoClock.getAsLong() - yieldEndNanos < 0;
    }

    /** With fewer than {@code replicationFactor} workers nothing can be written, and with that many fewer a block may be unreadable. */
    void recordRound(CoordinatorStatus local, List<CoordinatorStatus> peers, int replicationFactor) {
        int ownCount = local.getLiveWorkerCount();
        int peerCount = peers.stream()
                .filter(StallGuard::isHealthyVoter)
                .mapToInt(CoordinatorStatus::getLiveWorkerCount)
                .max()
                .orElse(0);
        long now = nanoClock.getAsLong();
        boolean isShort =
                ownCount < peerCount && (ownCount < replicationFactor || peerCount - ownCount >= replicationFactor);
        if (!local.getLeader() || !isShort || isYielding()) {
            shortageStartNanos = now;
        } else if (now - shortageStartNanos
                >= getTimeout(peerCount - ownCount, peerCount).toNanos()) {
            LOGGER.warn(
                    "Giving up the leadership: {} workers are live here, but {} at another coordinator",
                    ownCount,
                    peerCount);
            yieldEndNanos = now + YIELD_PERIOD.toNanos();
        }
    }

    /** Under overload, a few heartbeats of a large cluster are always late, at any leader. */
    private static Duration getTimeout(int missingCount, int workerCount) {
        return SHORTAGE_TIMEOUT.multipliedBy(Math.ceilDiv(workerCount, missingCount * WORKERS_PER_MISSING_WORKER));
    }
}
