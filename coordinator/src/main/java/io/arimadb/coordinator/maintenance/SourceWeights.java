package io.arimadb.coordinator.maintenance;

import java.util.HashMap;
import java.util.Map;

/**
 * Divides the sending of a sort between the replicas of each block, by the latencies that all readers report. Every batch waits for its
 * slowest source, and one reader alone learns of that source only by waiting for it. Thread-safe.
 */
final class SourceWeights {
    private static final int AVERAGED_COUNT = 8;

    /** A source's latency grows with its share, so a machine that is three times as slow settles at 1.3 times the typical latency. */
    private static final double LATENCY_EXPONENT = 3;

    /** Leaves a slow source some calls, which show whether it has recovered. */
    private static final double MAX_LOG_LATENCY = 1;

    private final Map<Integer, Double> logLatenciesByWorker = new HashMap<>();

    /** {@code latencies} are by worker id, and relative to the reader's typical one. */
    synchronized void addLatencies(Map<Integer, Float> latencies) {
        latencies.forEach((workerId, latency) -> {
            double average = logLatenciesByWorker.getOrDefault(workerId, 0.0);
            double sample = Math.clamp(Math.log(latency), -2 * MAX_LOG_LATENCY, 2 * MAX_LOG_LATENCY);
            logLatenciesByWorker.put(workerId, average + (sample - average) / AVERAGED_COUNT);
        });
    }

    /** Returns a worker's share of the readers, relative to that of a typical one. */
    synchronized double getWeight(int workerId) {
        double logLatency = logLatenciesByWorker.getOrDefault(workerId, 0.0);
        return Math.exp(-LATENCY_EXPONENT * Math.clamp(logLatency, -MAX_LOG_LATENCY / 4, MAX_LOG_LATENCY));
    }
}
