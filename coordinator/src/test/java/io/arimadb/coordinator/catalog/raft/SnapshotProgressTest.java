package io.arimadb.coordinator.catalog.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SnapshotProgressTest {
    @ParameterizedTest
    @CsvSource({"7, 0, false", "7, 100, false", "7, 200, true", "8, 0, true"})
    void onlyANewPartRestartsTheStallTimeout(long snapshotIndex, long offset, boolean isNewPart) {
        AtomicLong nanos = new AtomicLong();
        SnapshotProgress progress = new SnapshotProgress(nanos::get);
        progress.recordPart(1, 7, 100);
        nanos.addAndGet(SnapshotProgress.STALL_TIMEOUT.toNanos() - 1);
        assertThat(progress.isAdvancing(1)).isTrue();
        assertThat(progress.isAdvancing(2)).isFalse();

        progress.recordPart(1, snapshotIndex, offset);

        nanos.incrementAndGet();
        assertThat(progress.isAdvancing(1)).isEqualTo(isNewPart);
        nanos.addAndGet(SnapshotProgress.STALL_TIMEOUT.toNanos());
        assertThat(progress.isAdvancing(1)).isFalse();
    }
}
