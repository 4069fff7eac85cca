package io.arimadb.coordinator.catalog.raft;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.apache.ratis.server.DivisionInfo;

/**
 * Lengthens the election timeout while votes arrive too late to count. A voter needs two fsyncs, and Ratis gives a candidate
 * one random timeout, whose bounds are fixed when the server starts. Thread-safe.
 */
final class ElectionTimeout {
    /** After this time a follower returns to the default, since a long timeout delays every failover. */
    static final Duration EXTENSION_PERIOD = Duration.ofMinutes(10);

    private static final int MAX_LATE_VOTE_COUNT = 3;
    private static final int VOTE_DELAY_MULTIPLE = 4;

    private final LongSupplier nanoClock;
    private Duration maxTimeout = RaftSettings.MAX_ELECTION_TIMEOUT;
    private Duration longestVoteDelay = Duration.ZERO;
    private int lateVoteCount;
    private long extensionStartNanos;

    ElectionTimeout(LongSupplier nanoClock) {
        this.nanoClock = nanoClock;
    }

    synchronized Duration getMaxTimeout() {
        return maxTimeout;
    }

    synchronized void recordVote(Duration delay) {
        if (delay.multipliedBy(2).compareTo(maxTimeout) > 0) {
            lateVoteCount++;
            longestVoteDelay = Comparators.max(longestVoteDelay, delay);
        }
    }

    /** Returns whether the timeout has changed, so that the server must be restarted. */
    synchronized boolean updateTimeout(DivisionInfo info) {
        return updateTimeout(info.getLeaderId() != null, info.isLeader());
    }

    synchronized boolean updateTimeout(boolean hasLeader, boolean isLeader) {
        Duration previous = maxTimeout;
        boolean isTooShort = !hasLeader && lateVoteCount >= MAX_LATE_VOTE_COUNT;
        if (isTooShort) {
            maxTimeout = longestVoteDelay.multipliedBy(VOTE_DELAY_MULTIPLE);
            extensionStartNanos = nanoClock.getAsLong();
        } else if (hasLeader && !isLeader && nanoClock.getAsLong() - extensionStartNanos > EXTENSION_PERIOD.toNanos()) {
            maxTimeout = RaftSettings.MAX_ELECTION_TIMEOUT;
        }
        if (isTooShort || hasLeader) {
            lateVoteCount = 0;
            longestVoteDelay = Duration.ZERO;
        }
        return !maxTimeout.equals(previous);
    }
}
