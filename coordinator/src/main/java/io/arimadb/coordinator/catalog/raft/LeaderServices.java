package io.arimadb.coordinator.catalog.raft;

import io.arimadb.common.GuardedTask;
import io.arimadb.coordinator.catalog.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and stops the leader services, one transition at a time, on a thread of its own. */
final class LeaderServices implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LeaderServices.class);
    private static final long CHECK_INTERVAL_MILLIS = 100;

    private final ScheduledExecutorService executor = new ScheduledThreadPoolExecutor(
            1,
            Thread.ofPlatform().daemon().name("catalog-leadership").factory(),
            new ThreadPoolExecutor.DiscardPolicy());
    private final List<Catalog.LeaderService> services = new CopyOnWriteArrayList<>();
    private final List<Catalog.Registration> runningServices = new ArrayList<>();
    private volatile LongSupplier epochSupplier = () -> 0;
    private final GuardedTask reconciliation = new GuardedTask("leader services", this::reconcileServices);
    private long runningEpoch;

    /** Follows {@code supplier}, which returns the epoch that this coordinator leads, or 0. */
    void start(LongSupplier supplier) {
        epochSupplier = supplier;
        var _ = executor.scheduleWithFixedDelay(reconciliation, 0, CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }

    void addService(Catalog.LeaderService service) {
        services.add(service);
        requestCheck();
    }

    void requestCheck() {
        executor.execute(reconciliation);
    }

    @Override
    public void close() {
        executor.close();
        stopServices();
    }

    private void reconcileServices() {
        long epoch = epochSupplier.getAsLong();
        if (epoch != runningEpoch) {
            LOGGER.info(
                    epoch == 0 ? "No longer the leader of epoch {}" : "Became the leader of epoch {}",
                    Math.max(epoch, runningEpoch));
            stopServices();
            runningEpoch = epoch;
        }
        while (epoch != 0 && runningServices.size() < services.size()) {
            runningServices.add(services.get(runningServices.size()).start(epoch));
        }
    }

    private void stopServices() {
        while (!runningServices.isEmpty()) {
            runningServices.removeLast().close();
        }
    }
}
