package io.arimadb.coordinator.catalog.raft;

import java.time.Duration;

/**
 * The upper end of the election timeout, which doubles whenever several terms in a row end without a leader. A vote takes
 * three fsyncs, and Ratis waits only one timeout for it. The lower end stays, since it sets the heartbeats' interval.
 */
final class ElectionTimeout {
    private static final int MAX_FAILED_TERM_COUNT = 5;
    private static final Duration LIMIT = Duration.ofSeconds(16);

    private Duration maxTimeout = RaftSettings.MAX_ELECTION_TIMEOUT;
    private long lastTerm;
    private int failedTermCount;

    Duration getMaxTimeout() {
        return maxTimeout;
    }

    /** Returns whether the timeout has changed, which takes effect when the Raft server restarts. */
    boolean recordTerm(long term, boolean hasLeader) {
        failedTermCount = hasLeader ? 0 : failedTermCount + (term == lastTerm ? 0 : 1);
        lastTerm = term;
        if (failedTermCount <= MAX_FAILED_TERM_COUNT || maxTimeout.compareTo(LIMIT) >= 0) {
            return false;
        }
        failedTermCount = 0;
        maxTimeout = maxTimeout.multipliedBy(2);
        return true;
    }
}
