package io.arimadb.testing.fault;

import io.arimadb.common.BackgroundLoop;
import io.arimadb.testing.ProcessNode;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAccumulator;

/** Measures the pauses of processes by polling {@code /metrics}, which depends on neither their disks nor Raft. */
final class PauseDetector implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private final LongAccumulator longestPauseNanos = new LongAccumulator(Math::max, 0);
    private final List<BackgroundLoop> loops;

    PauseDetector(List<ProcessNode> nodes) {
        loops = nodes.stream().map(this::startPolling).toList();
    }

    Duration getLongestPause() {
        return Duration.ofNanos(longestPauseNanos.get());
    }

    @Override
    public void close() {
        loops.forEach(BackgroundLoop::close);
    }

    private BackgroundLoop startPolling(ProcessNode node) {
        AtomicLong lastReplyNanos = new AtomicLong(System.nanoTime());
        return BackgroundLoop.start("pause-detector", POLL_INTERVAL, () -> {
            if (node.fetchMetrics().isPresent()) {
                long nowNanos = System.nanoTime();
                longestPauseNanos.accumulate(nowNanos - lastReplyNanos.getAndSet(nowNanos));
            }
        });
    }
}
