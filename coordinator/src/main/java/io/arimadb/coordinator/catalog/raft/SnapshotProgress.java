package io.arimadb.coordinator.catalog.raft;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Whether a snapshot is in transfer to one follower, across failed requests and terms. The leader then releases no block that the snapshot
 * lists, since it would have to begin again with a later one. Thread-safe.
 */
final class SnapshotProgress {
    /** A transfer that stores no new part for this long is abandoned, so that a follower which is gone retains no blocks. */
    static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final LongSupplier nanoClock;
    private long snapshotIndex = -1;
    private int storedPartIndex;
    private long expiryNanos;

    SnapshotProgress(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
        expiryNanos = nanoClock.getAsLong();
    }

    synchronized boolean isInTransfer() {
        return nanoClock.getAsLong() - expiryNanos < 0;
    }

    /** {@code partIndex} is the last part that the follower is known to have of the snapshot of {@code logIndex}, or -1. */
    synchronized void recordPart(long logIndex, int partIndex) {
        if (logIndex != snapshotIndex || partIndex > storedPartIndex) {
            snapshotIndex = logIndex;
            storedPartIndex = partIndex;
            expiryNanos = nanoClock.getAsLong() + TIMEOUT.toNanos();
        }
    }

    synchronized void recordInstallation() {
        snapshotIndex = -1;
        expiryNanos = nanoClock.getAsLong();
    }
}
