package io.arimadb.coordinator.catalog.raft.admission;

import com.google.common.collect.Comparators;
import io.arimadb.common.DiskMonitor;
import io.arimadb.coordinator.catalog.raft.witness.Quorum;
import io.arimadb.rpc.proto.CoordinatorStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.apache.ratis.server.raftlog.RaftLog;

/**
 * Withdraws a coordinator from Raft while its disk is stalled. Ratis commits nothing that its leader has not flushed, yet
 * keeps sending heartbeats, so the followers would never elect another. Thread-safe.
 */
public final class StallGuard implements AutoCloseable {
    private static final Duration MAX_STATUS_AGE = Duration.ofMillis(1500);

    /** By this local delay, a peer whose disk stalled at the same time no longer reports itself healthy. */
    private static final Duration MIN_COMPARABLE_DELAY = DiskMonitor.MAX_HEALTHY_DELAY.plusMillis(1500);

    /** When a shared stall ends, a peer's checks may notice it before the local ones do. */
    private static final Duration RECOVERY_GRACE_PERIOD = Duration.ofSeconds(1);

    private final DiskMonitor disk;
    private final int coordinatorCount;
    private final Map<Integer, Long> healthyNanosByPeer = new ConcurrentHashMap<>();
    /** By peer: the local delay since which it has reported itself healthy. */
    private final Map<Integer, Duration> healthySinceDelays = new ConcurrentHashMap<>();

    private volatile boolean isWithdrawn;
    private long lastFlushIndex;

    /** {@code openLog} returns nothing while the Raft server is not running. */
    public StallGuard(Path directory, int coordinatorCount, Supplier<Optional<RaftLog>> openLog) {
        this.coordinatorCount = coordinatorCount;
        disk = new DiskMonitor(directory);
        disk.addProgressCheck(
                "catalog-log-check",
                () -> openLog.get().map(this::checkProgress).orElse(true));
    }

    /** Also counts as a stall that {@code isWritable} keeps returning false. */
    public void addWriteCheck(BooleanSupplier isWritable) {
        disk.addProgressCheck("catalog-write-check", isWritable);
    }

    public static boolean isHealthyVoter(CoordinatorStatus status) {
        return status.getVoter() && status.getDiskDelayMillis() < DiskMonitor.MAX_HEALTHY_DELAY.toMillis();
    }

    public void recordPeerStatus(CoordinatorStatus peer) {
        Duration delay = getDelay();
        if (isHealthyVoter(peer) && delay.compareTo(MIN_COMPARABLE_DELAY) >= 0) {
            healthyNanosByPeer.put(peer.getCoordinatorId(), System.nanoTime());
            healthySinceDelays.merge(peer.getCoordinatorId(), delay, Comparators::min);
        } else {
            healthySinceDelays.remove(peer.getCoordinatorId());
        }
    }

    public Duration getDelay() {
        return disk.getDelay();
    }

    public Optional<String> findStall() {
        return disk.findStall();
    }

    /** Describes the stall if the other coordinators can do without this one. Otherwise, waiting is all that helps. */
    public Optional<String> findWithdrawal() {
        Optional<String> stall = findStall();
        boolean withdraws = stall.isPresent() && (isWithdrawn || hasHealthyMajority());
        isWithdrawn = withdraws;
        return withdraws ? stall : Optional.empty();
    }

    @Override
    public void close() {
        disk.close();
    }

    private boolean hasHealthyMajority() {
        long now = System.nanoTime();
        Duration maxDelay = getDelay().minus(RECOVERY_GRACE_PERIOD);
        return Quorum.isMajority(
                healthyNanosByPeer.entrySet().stream()
                        .filter(peer -> now - peer.getValue() < MAX_STATUS_AGE.toNanos())
                        .map(peer -> healthySinceDelays.get(peer.getKey()))
                        .filter(delay -> delay != null && delay.compareTo(maxDelay) <= 0)
                        .count(),
                coordinatorCount);
    }

    private boolean checkProgress(RaftLog log) {
        long previousIndex = lastFlushIndex;
        lastFlushIndex = log.getFlushIndex();
        return lastFlushIndex != previousIndex || lastFlushIndex >= log.getNextIndex() - 1;
    }
}
