package io.arimadb.testing;

import com.google.common.collect.Range;
import com.google.common.collect.TreeRangeSet;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.common.Blocking;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Finds heap that no reservation covers, in the processes of a cluster while they work. A process's own figure includes
 * garbage, so one over the limit is confirmed by forced full collections. Processes that are down are skipped.
 */
public final class HeapAuditor implements AutoCloseable {
    private static final long MIB = 1 << 20;
    /** A JVM with the catalog and the buffers of a few hundred connections. */
    private static final long MIN_LIMIT_BYTES = 160 * MIB;
    /** Work that ends between a collection and its report makes one measurement too high. */
    private static final int CONFIRMATION_COUNT = 2;

    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    /** A forced collection pauses the process, and must not dominate the run. */
    private static final Duration DELAY_AFTER_COLLECTION = Duration.ofSeconds(5);

    private final ToLongFunction<HeapUsage> limitBytes;
    private final List<BackgroundLoop> loops;
    private final Map<String, String> violationsByNode = new ConcurrentSkipListMap<>();
    private final Queue<Range<Long>> collectionPeriods = new ConcurrentLinkedQueue<>();

    /** One process's heap after a garbage collection. */
    public record HeapUsage(long liveBytes, long unreservedBytes, long budgetBytes) {
        @Override
        public String toString() {
            return "%d MiB live, %d MiB reserved of %d MiB"
                    .formatted(liveBytes / MIB, (liveBytes - unreservedBytes) / MIB, budgetBytes / MIB);
        }
    }

    /**
     * Starts watching the nodes that {@code cluster} has now. A quarter of the heap may be unreserved, which leaves another
     * quarter to the collector when the budget is full.
     */
    public HeapAuditor(ProcessCluster cluster) {
        this(cluster, usage -> Math.max(MIN_LIMIT_BYTES, usage.budgetBytes() / 2));
    }

    HeapAuditor(ProcessCluster cluster, ToLongFunction<HeapUsage> limitBytes) {
        this.limitBytes = limitBytes;
        loops = Stream.concat(cluster.getCoordinators().stream(), cluster.getWorkers().stream())
                .map(node -> BackgroundLoop.start("heap-audit-" + node, POLL_INTERVAL, () -> auditNode(node)))
                .toList();
    }

    /** Forces a full collection. Returns empty if {@code node} does not answer. */
    public static Optional<HeapUsage> measureHeap(ProcessNode node) {
        return node.collectGarbage() ? readUsage(node) : Optional.empty();
    }

    /** Describes each process that has been over the limit. */
    public List<String> getViolations() {
        return List.copyOf(violationsByNode.values());
    }

    public int getCollectionCount() {
        return collectionPeriods.size();
    }

    /** Returns how much of {@code period}, in {@link System#nanoTime}, the audit spent on forcing collections. */
    public long getCollectionNanos(Range<Long> period) {
        return TreeRangeSet.create(collectionPeriods).subRangeSet(period).asRanges().stream()
                .mapToLong(overlap -> overlap.upperEndpoint() - overlap.lowerEndpoint())
                .sum();
    }

    @Override
    public void close() {
        loops.forEach(BackgroundLoop::close);
    }

    private void auditNode(ProcessNode node) {
        Optional<HeapUsage> usage = readUsage(node).filter(this::isOverLimit);
        if (usage.isEmpty() || violationsByNode.containsKey(node.toString())) {
            return;
        }
        for (int count = 0; count < CONFIRMATION_COUNT && usage.isPresent(); count++) {
            long startNanos = System.nanoTime();
            usage = measureHeap(node).filter(this::isOverLimit);
            collectionPeriods.add(Range.closedOpen(startNanos, System.nanoTime()));
        }
        usage.ifPresent(confirmed -> violationsByNode.put(
                node.toString(),
                "%s has %s; at most %d MiB may be unreserved"
                        .formatted(node, confirmed, limitBytes.applyAsLong(confirmed) / MIB)));
        Blocking.sleep(DELAY_AFTER_COLLECTION);
    }

    private boolean isOverLimit(HeapUsage usage) {
        return usage.unreservedBytes() > limitBytes.applyAsLong(usage);
    }

    /** Releases before 0.3.0 lack the metrics, and so count as 0. */
    private static Optional<HeapUsage> readUsage(ProcessNode node) {
        return node.fetchMetrics()
                .map(metrics -> new HeapUsage(
                        metrics.getOrDefault("arimadb_memory_live_bytes", 0.0).longValue(),
                        metrics.getOrDefault("arimadb_memory_unreserved_bytes", 0.0)
                                .longValue(),
                        metrics.getOrDefault("arimadb_memory_budget_bytes", 0.0).longValue()));
    }
}
