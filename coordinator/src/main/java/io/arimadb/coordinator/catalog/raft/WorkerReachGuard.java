package io.arimadb.coordinator.catalog.raft;

import io.arimadb.coordinator.catalog.raft.admission.StallGuard;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

    private static final Logger LOGGER = LoggerFactory.getLogger(WorkerReachGuard.class);

    private final LongSupplier nanoClock;
    /** The workers that were live within {@link #SHORTAGE_TIMEOUT}. Under overload, some heartbeats are always late, but not the same ones. */
    private final Map<Integer, Long> lastLiveNanosById = new HashMap<>();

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

    void recordRound(
            CoordinatorStatus local,
            List<Integer> liveWorkerIds,
            List<CoordinatorStatus> peers,
            int replicationFactor) {
        int peerCount = peers.stream()
                .filter(StallGuard::isHealthyVoter)
                .mapToInt(CoordinatorStatus::getLiveWorkerCount)
                .max()
                .orElse(0);
        long now = nanoClock.getAsLong();
        liveWorkerIds.forEach(id -> lastLiveNanosById.put(id, now));
        lastLiveNanosById.values().removeIf(liveNanos -> now - liveNanos >= SHORTAGE_TIMEOUT.toNanos());
        if (!local.getLeader() || !isShort(liveWorkerIds.size(), peerCount, replicationFactor) || isYielding()) {
            shortageStartNanos = now;
        } else if (now - shortageStartNanos >= SHORTAGE_TIMEOUT.toNanos()
                && isShort(lastLiveNanosById.size(), peerCount, replicationFactor)) {
            LOGGER.warn(
                    "Giving up the leadership: {} workers are live here, but {} at another coordinator",
                    liveWorkerIds.size(),
                    peerCount);
            yieldEndNanos = now + YIELD_PERIOD.toNanos();
        }
    }

    /** With fewer than {@code replicationFactor} workers nothing can be written, and with that many fewer a block may be unreadable. */
    private static boolean isShort(int ownCount, int peerCount, int replicationFactor) {
        return ownCount < peerCount && (ownCount < replicationFactor || peerCount - ownCount >= replicationFactor);
    }
}
