package io.arimadb.coordinator.maintenance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import com.google.common.primitives.Ints;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyThrottleTest {
    private static final int BLOCK_BYTES = 1 << 20;

    @ParameterizedTest
    @CsvSource({"true, 40, 45", "false, 1000, 1000"})
    void limitsEachWorkerOnlyWhileSearchesRun(boolean hasSearches, int minCopyCount, int maxCopyCount) {
        AtomicLong clockNanos = new AtomicLong();
        CopyThrottle throttle = new CopyThrottle(
                new Ticker() {
                    @Override
                    public long read() {
                        return clockNanos.get();
                    }
                },
                () -> hasSearches);
        int[] copyCounts = new int[2];

        for (int step = 0; step < 1000; step++) {
            clockNanos.addAndGet(Duration.ofMillis(10).toNanos());
            for (int workerId = 0; workerId < copyCounts.length; workerId++) {
                copyCounts[workerId] += throttle.tryAcquire(workerId, BLOCK_BYTES) ? 1 : 0;
            }
        }

        assertThat(Ints.asList(copyCounts)).allMatch(count -> count >= minCopyCount && count <= maxCopyCount);
    }
}
