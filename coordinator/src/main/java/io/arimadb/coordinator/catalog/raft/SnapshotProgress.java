package io.arimadb.coordinator.catalog.raft;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Tracks the snapshot transfer to each follower across interruptions and terms. While one advances, the follower's log is not reported as
 * bounded, since a bound would let a compaction supersede the snapshot. Thread-safe.
 */
final class SnapshotProgress {
    static final Duration STALL_TIMEOUT = Duration.ofSeconds(60);

    private final LongSupplier nanoClock;
    private final Map<Integer, SentPart> furthestPartsByFollowerId = new ConcurrentHashMap<>();

    private record SentPart(long snapshotIndex, long offset, long sendNanos) {}

    SnapshotProgress(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    /** A repeated part is no progress, or a follower that cannot install the snapshot would retain blocks without end. */
    void recordPart(int followerId, long snapshotIndex, long offset) {
        furthestPartsByFollowerId.merge(
                followerId,
                new SentPart(snapshotIndex, offset, nanoClock.getAsLong()),
                (furthest, part) ->
                        furthest.snapshotIndex() == snapshotIndex && furthest.offset() >= offset ? furthest : part);
    }

    /** Returns whether a new part was sent to the follower within {@link #STALL_TIMEOUT}. */
    boolean isAdvancing(int followerId) {
        SentPart furthest = furthestPartsByFollowerId.get(followerId);
        return furthest != null && nanoClock.getAsLong() - furthest.sendNanos() < STALL_TIMEOUT.toNanos();
    }
}
