package io.arimadb.worker.chunk;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Ticker;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import io.arimadb.rpc.proto.BlockRun;
import io.arimadb.rpc.proto.BlockSource;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;

/**
 * Chooses the replicas that a worker fetches from, by their recent latencies. A batch waits for its slowest source, so readers move from a slow machine
 * to the other replicas of its blocks. Thread-safe.
 */
final class SourceSelector {
    private static final Duration MIN_HEDGE_DELAY = Duration.ofMillis(500);

    /** A call that takes this multiple of the typical latency is repeated on another replica. */
    private static final int HEDGE_LATENCY_FACTOR = 5;

    /** A source is slow at this multiple of the typical latency. Each change of source can cost a TLS handshake. */
    private static final double SLOW_LATENCY_FACTOR = 2;

    /** A source joins one with this many times its blocks. Joining equals would undo the spreading of the load. */
    private static final int JOINED_BLOCK_RATIO = 2;

    private static final Duration RETENTION = Duration.ofSeconds(10);
    private static final int AVERAGED_COUNT = 16;

    private final Cache<Integer, Long> nanosByWorker;
    private final Map<Integer, Long> unreportedNanosByWorker = new HashMap<>();

    /** The moving average of the logarithm, which a busy network raises, but hardly a few slow sources. */
    private double meanLogNanos = Math.log((double) MIN_HEDGE_DELAY.toNanos() / 2);

    SourceSelector(Ticker ticker) {
        nanosByWorker = CacheBuilder.newBuilder()
                .ticker(ticker)
                .expireAfterWrite(RETENTION)
                .build();
    }

    synchronized void recordLatency(int workerId, long nanos) {
        nanosByWorker.asMap().merge(workerId, nanos, (average, latest) -> (average + latest) / 2);
        unreportedNanosByWorker.put(workerId, nanos);
        meanLogNanos += (Math.log1p((double) nanos) - meanLogNanos) / AVERAGED_COUNT;
    }

    /** Records a call that failed or was canceled after {@code nanos}, which is only a lower bound of its latency. */
    synchronized void recordLowerBound(int workerId, long nanos) {
        nanosByWorker.asMap().merge(workerId, nanos, Math::max);
        if (Math.log1p((double) nanos) > meanLogNanos) {
            unreportedNanosByWorker.merge(workerId, nanos, Math::max);
        }
    }

    /** Returns the latest latency of each source that was called since the last report, relative to their geometric mean. */
    synchronized Map<Integer, Float> takeLatencyReport() {
        double typicalNanos = Math.exp(unreportedNanosByWorker.values().stream()
                .mapToDouble(nanos -> Math.log1p((double) nanos))
                .average()
                .orElse(0));
        Map<Integer, Float> report = Map.copyOf(
                Maps.transformValues(unreportedNanosByWorker, nanos -> (float) ((1 + nanos) / typicalNanos)));
        unreportedNanosByWorker.clear();
        return report;
    }

    /** Returns {@code workerIds} in their order, except that slow sources come last, the slowest at the end. */
    synchronized List<Integer> orderSources(List<Integer> workerIds) {
        return ImmutableList.sortedCopyOf(createComparator(workerIds), workerIds);
    }

    /**
     * Returns {@code sources} by the worker to fetch them from, in their order. A load that replaced replicas by spares
     * leaves many sources of few blocks. Each of those joins a larger source that shares a replica, which saves a call.
     */
    synchronized ListMultimap<Integer, BlockSource> groupSources(List<BlockSource> sources) {
        Map<BlockSource, Integer> workerIdsBySource = new IdentityHashMap<>();
        Map<Integer, Integer> blockCountsByWorker = new HashMap<>();
        for (BlockSource source : ImmutableList.sortedCopyOf(
                Comparator.comparingInt(SourceSelector::countBlocks).reversed(), sources)) {
            int blockCount = countBlocks(source);
            int workerId = Collections.min(
                    source.getWorkerIdsList(),
                    createComparator(source.getWorkerIdsList())
                            .thenComparing(
                                    id -> blockCountsByWorker.getOrDefault(id, 0) < JOINED_BLOCK_RATIO * blockCount));
            workerIdsBySource.put(source, workerId);
            blockCountsByWorker.putIfAbsent(workerId, blockCount);
        }
        return Multimaps.index(sources, source -> requireNonNull(workerIdsBySource.get(source)));
    }

    synchronized Duration getHedgeDelay() {
        return Duration.ofNanos(
                Math.max(MIN_HEDGE_DELAY.toNanos(), (long) (HEDGE_LATENCY_FACTOR * Math.exp(meanLogNanos))));
    }

    private Comparator<Integer> createComparator(List<Integer> workerIds) {
        double slowNanos = SLOW_LATENCY_FACTOR * Math.exp(meanLogNanos);
        Map<Integer, Long> latencies = nanosByWorker.getAllPresent(workerIds);
        return Comparator.comparingDouble(id -> Math.max(slowNanos, (double) latencies.getOrDefault(id, 0L)));
    }

    private static int countBlocks(BlockSource source) {
        return source.getBlocksList().stream()
                .mapToInt(BlockRun::getSequencesCount)
                .sum();
    }
}
