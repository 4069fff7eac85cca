package io.arimadb.common;

import static com.google.common.collect.ImmutableSet.toImmutableSet;

import com.google.common.collect.Maps;
import com.sun.management.GarbageCollectionNotificationInfo;
import io.micrometer.core.instrument.Metrics;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.lang.management.MemoryUsage;
import java.util.Set;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * Compares the heap that survives each garbage collection with the bytes reserved at that time. Only a full collection
 * gives the exact live heap; after others the figure includes the old generation's garbage.
 */
final class LiveHeapMetrics {
    private final MemoryBudget budget;
    private final Set<String> heapPoolNames = ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .map(MemoryPoolMXBean::getName)
            .collect(toImmutableSet());
    private volatile long liveBytes;
    private volatile long unreservedBytes;

    private LiveHeapMetrics(MemoryBudget budget) {
        this.budget = budget;
    }

    static void registerMetrics(MemoryBudget budget) {
        LiveHeapMetrics metrics = new LiveHeapMetrics(budget);
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            ((NotificationEmitter) collector)
                    .addNotificationListener((notification, _) -> metrics.recordCollection(notification), null, null);
        }
        Metrics.gauge("arimadb.memory.live.bytes", metrics, measured -> measured.liveBytes);
        Metrics.gauge("arimadb.memory.unreserved.bytes", metrics, measured -> measured.unreservedBytes);
    }

    private void recordCollection(Notification notification) {
        var collection = GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
        // The pauses of a concurrent cycle do not empty the young generation.
        if (collection.getGcAction().contains("concurrent")) {
            return;
        }
        long byteCount =
                Maps.filterKeys(collection.getGcInfo().getMemoryUsageAfterGc(), heapPoolNames::contains)
                        .values()
                        .stream()
                        .mapToLong(MemoryUsage::getUsed)
                        .sum();
        unreservedBytes = byteCount - budget.getReservedBytes();
        liveBytes = byteCount;
    }
}
