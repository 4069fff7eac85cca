package io.arimadb.worker.chunk;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The recent latencies of a worker's fetches. A batch waits for its slowest source, so readers move from a slow machine
 * to the other replicas of its blocks. Thread-safe.
 */
final class SourceLatencies {
    private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(500);
    private static final int HEDGE_LATENCY_FACTOR = 5;

    /** A source is slow at this multiple of the typical latency. Each change of source can cost a TLS handshake. */
    private static final double SLOW_LATENCY_FACTOR = 2;

    private static final Duration RETENTION = Duration.ofSeconds(10);
    private static final int AVERAGED_COUNT = 16;

    private final Cache<Integer, Long> nanosByWorker;

    /** A moving average, so that a busy network does not cause hedges. */
    private double meanNanos = (double) MIN_HEDGE_DELAY.toNanos();

    /** The moving average of the logarithm, which a few slow sources hardly raise. */
    private double meanLogNanos;

    private int sampleCount;

    SourceLatencies(Ticker ticker) {
        nanosByWorker = CacheBuilder.newBuilder()
                .ticker(ticker)
                .expireAfterWrite(RETENTION)
                .build();
    }

    synchronized void recordLatency(int workerId, long nanos) {
        nanosByWorker.asMap().merge(workerId, nanos, (average, latest) -> (average + latest) / 2);
        sampleCount = Math.min(sampleCount + 1, AVERAGED_COUNT);
        meanLogNanos += (Math.log1p((double) nanos) - meanLogNanos) / sampleCount;
        meanNanos += (nanos - meanNanos) / AVERAGED_COUNT;
    }

    /** Records a call that failed or was canceled after {@code nanos}, which is only a lower bound of its latency. */
    synchronized void recordLowerBound(int workerId, long nanos) {
        nanosByWorker.asMap().merge(workerId, nanos, Math::max);
    }

    /** Returns {@code workerIds} in their order, except that slow sources come last, the slowest at the end. */
    synchronized List<Integer> orderSources(List<Integer> workerIds) {
        double slowNanos = SLOW_LATENCY_FACTOR * Math.exp(meanLogNanos);
        Map<Integer, Long> latencies = nanosByWorker.getAllPresent(workerIds);
        return workerIds.stream()
                .sorted(Comparator.comparingDouble(id -> Math.max(slowNanos, (double) latencies.getOrDefault(id, 0L))))
                .toList();
    }

    synchronized Duration getHedgeDelay() {
        return Duration.ofNanos(Math.max(MIN_HEDGE_DELAY.toNanos(), (long) (HEDGE_LATENCY_FACTOR * meanNanos)));
    }
}
