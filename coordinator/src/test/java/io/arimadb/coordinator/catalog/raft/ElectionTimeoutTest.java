package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ElectionTimeoutTest {
    private final AtomicLong clock = new AtomicLong();
    private final ElectionTimeout timeout = new ElectionTimeout(clock::get);

    @Test
    void lateVotesLengthenTheTimeoutUntilAFollowerReturnsToTheDefault() {
        recordVotes(Duration.ofMillis(1200));
        assertThat(timeout.updateTimeout(false, false)).isTrue();
        assertThat(timeout.getMaxTimeout()).isEqualTo(Duration.ofMillis(4800));
        assertThat(timeout.updateTimeout(true, false)).isFalse();

        clock.addAndGet(2 * ElectionTimeout.EXTENSION_PERIOD.toNanos());
        assertThat(timeout.updateTimeout(true, true)).isFalse();
        assertThat(timeout.updateTimeout(true, false)).isTrue();
        assertThat(timeout.getMaxTimeout()).isEqualTo(RaftSettings.MAX_ELECTION_TIMEOUT);
    }

    @Test
    void timelyVotesAndSuccessfulElectionsChangeNothing() {
        recordVotes(Duration.ofMillis(100));
        assertThat(timeout.updateTimeout(false, false)).isFalse();
        recordVotes(Duration.ofMillis(900));
        assertThat(timeout.updateTimeout(true, true)).isFalse();
        assertThat(timeout.updateTimeout(false, false)).isFalse();
    }

    private void recordVotes(Duration delay) {
        for (int index = 0; index < 3; index++) {
            timeout.recordVote(delay);
        }
    }
}
