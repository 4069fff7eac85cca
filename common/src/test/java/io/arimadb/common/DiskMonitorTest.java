package io.arimadb.common;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskMonitorTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);

    @Test
    void stallLastsUntilACheckThatStoppedLaterSeesProgressToo(@TempDir Path directory) {
        AtomicBoolean firstHasProgress = new AtomicBoolean();
        AtomicBoolean secondHasProgress = new AtomicBoolean();
        AtomicInteger firstProgressCount = new AtomicInteger();
        try (DiskMonitor monitor = new DiskMonitor(directory)) {
            monitor.addProgressCheck("first", () -> firstHasProgress.get() && firstProgressCount.incrementAndGet() > 0);
            monitor.addProgressCheck(
                    "second",
                    () -> secondHasProgress.get() || monitor.getDelay().toSeconds() < 1);
            await().atMost(TIMEOUT).until(() -> monitor.findStall().isPresent());

            firstHasProgress.set(true);
            await().atMost(TIMEOUT).until(() -> firstProgressCount.get() >= 2);

            assertThat(monitor.findStall()).isPresent();
            secondHasProgress.set(true);
            await().atMost(TIMEOUT).until(() -> monitor.findStall().isEmpty());
        }
    }
}
