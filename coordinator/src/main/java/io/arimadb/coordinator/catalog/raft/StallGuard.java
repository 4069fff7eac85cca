package io.arimadb.coordinator.catalog.raft;

import io.arimadb.common.DiskMonitor;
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
final class StallGuard implements AutoCloseable {
    private static final Duration MAX_STATUS_AGE = Duration.ofMillis(1500);

    private final DiskMonitor disk;
    private final int coordinatorCount;
    private final Map<Integer, Long> healthyNanosByPeer = new ConcurrentHashMap<>();
    private volatile boolean isWithdrawn;
    private long lastFlushIndex;

    /** {@code openLog} returns nothing while the Raft server is not running. */
    StallGuard(Path directory, int coordinatorCount, Supplier<Optional<RaftLog>> openLog) {
        this.coordinatorCount = coordinatorCount;
        disk = new DiskMonitor(directory);
        disk.addProgressCheck(
                "catalog-log-check",
                () -> openLog.get().map(this::checkProgress).orElse(true));
    }

    /** Also counts as a stall that {@code isWritable} keeps returning false. */
    void addWriteCheck(BooleanSupplier isWritable) {
        disk.addProgressCheck("catalog-write-check", isWritable);
    }

    static boolean isHealthyVoter(CoordinatorStatus status) {
        return status.getVoter() && status.getDiskDelayMillis() < DiskMonitor.MAX_HEALTHY_DELAY.toMillis();
    }

    void recordPeerStatus(CoordinatorStatus peer) {
        if (isHealthyVoter(peer)) {
            healthyNanosByPeer.put(peer.getCoordinatorId(), System.nanoTime());
        }
    }

    Duration getDelay() {
        return disk.getDelay();
    }

    Optional<String> findStall() {
        return disk.findStall();
    }

    /** Describes the stall if the other coordinators can do without this one. Otherwise, waiting is all that helps. */
    Optional<String> findWithdrawal() {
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
        return Quorum.isMajority(
                healthyNanosByPeer.values().stream()
                        .filter(nanos -> now - nanos < MAX_STATUS_AGE.toNanos())
                        .count(),
                coordinatorCount);
    }

    private boolean checkProgress(RaftLog log) {
        long previousIndex = lastFlushIndex;
        lastFlushIndex = log.getFlushIndex();
        return lastFlushIndex != previousIndex || lastFlushIndex >= log.getNextIndex() - 1;
    }
}
