package io.arimadb.coordinator.fit;

import io.arimadb.common.ArimadbException;
import io.arimadb.rpc.proto.DriverStatus;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Decides from the results of its assignments whether another coordinator takes searches. Not thread-safe. */
final class DriverMonitor {
    /** A driver notices a worker's death or return a little before or after the leader does. */
    static final Duration MAX_WORKER_SHORTAGE = Duration.ofSeconds(3);

    /** A single failure may be that of a stale connection. */
    private static final int MAX_FAILURE_COUNT = 2;

    private final SearchAssigner assigner;
    private final int driverId;
    private final LongSupplier nanoClock;
    private int failureCount;
    private long lastSufficientNanos;

    DriverMonitor(SearchAssigner assigner, int driverId, LongSupplier nanoClock) {
        this.assigner = assigner;
        this.driverId = driverId;
        this.nanoClock = nanoClock;
        lastSufficientNanos = nanoClock.getAsLong();
    }

    /** A driver that reaches fewer workers than the leader would fail searches that the leader can finish. */
    void recordStatus(DriverStatus status, int leaderWorkerCount) {
        failureCount = 0;
        long nowNanos = nanoClock.getAsLong();
        if (status.getLiveWorkerCount() >= leaderWorkerCount) {
            lastSufficientNanos = nowNanos;
            assigner.acceptStatus(driverId, status);
        } else if (nowNanos - lastSufficientNanos >= MAX_WORKER_SHORTAGE.toNanos()) {
            assigner.removeDriver(
                    driverId,
                    "it reaches %d workers, and the leader %d"
                            .formatted(status.getLiveWorkerCount(), leaderWorkerCount));
        } else if (assigner.isAvailable(driverId)
                || (!assigner.isInquired(driverId) && status.getRunningSearchIdsCount() > 0)) {
            assigner.acceptStatus(driverId, status);
        }
    }

    /** Returns whether the call should be repeated at once. */
    boolean recordFailure(ArimadbException failure) {
        if (++failureCount >= MAX_FAILURE_COUNT) {
            assigner.removeDriver(driverId, failure.getMessage());
        }
        return failureCount < MAX_FAILURE_COUNT;
    }
}
