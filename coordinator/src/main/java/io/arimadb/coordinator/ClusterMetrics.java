package io.arimadb.coordinator;

import com.google.common.collect.Multimaps;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.fit.AssignerStatus;
import io.arimadb.coordinator.maintenance.Maintenance;
import io.arimadb.coordinator.maintenance.TableReplication;
import io.arimadb.coordinator.membership.Membership;
import io.arimadb.coordinator.membership.WorkerStatus;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.Metrics;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;

/** The gauges of the cluster's health. They come from this process's memory, so a scrape needs no quorum and calls no node. */
final class ClusterMetrics implements AutoCloseable {
    private static final Duration WORKER_INTERVAL = Duration.ofSeconds(1);

    private final List<Meter> gauges = new ArrayList<>();
    private final MultiGauge workerCounts =
            MultiGauge.builder("arimadb.workers").register(Metrics.globalRegistry);
    private final BackgroundLoop loop;

    ClusterMetrics(Catalog catalog, Membership membership, Maintenance maintenance, Supplier<AssignerStatus> assigner) {
        addGauge(
                "arimadb.leader",
                () -> catalog.getLeaderId().equals(OptionalInt.of(catalog.getCoordinatorId())) ? 1 : 0);
        addGauge("arimadb.catalog.applied.index", () -> catalog.getLocalState().getLogIndex());
        addGauge("arimadb.drivers", () -> assigner.get().driverCount());
        addGauge("arimadb.searches.queued", () -> assigner.get().queuedCount());
        addGauge(
                "arimadb.searches.longest.wait.seconds",
                () -> assigner.get().longestWait().toMillis() / 1e3);
        Map<String, ToIntFunction<TableReplication>> blockCounters = Map.of(
                "arimadb.blocks.unavailable", TableReplication::unavailableBlockCount,
                "arimadb.blocks.under.replicated", TableReplication::underReplicatedBlockCount,
                "arimadb.blocks.misplaced", TableReplication::misplacedBlockCount);
        blockCounters.forEach((name, counter) -> addGauge(
                name,
                () -> maintenance.getLastReplicationHealth().stream()
                        .mapToInt(counter)
                        .sum()));
        loop = BackgroundLoop.startVirtual(
                "worker metrics", WORKER_INTERVAL, () -> workerCounts.register(countWorkers(membership), true));
    }

    @Override
    public void close() {
        loop.stop();
        workerCounts.register(List.of());
        gauges.forEach(Metrics.globalRegistry::remove);
    }

    private void addGauge(String name, Supplier<Number> value) {
        gauges.add(Gauge.builder(name, value).register(Metrics.globalRegistry));
    }

    /** Each zone has both rows, so that a rule can compare them with 0. */
    private static List<MultiGauge.Row<?>> countWorkers(Membership membership) {
        List<MultiGauge.Row<?>> rows = new ArrayList<>();
        Multimaps.index(membership.getWorkers(), WorkerStatus::zone).asMap().forEach((zone, workers) -> {
            long liveCount = workers.stream().filter(WorkerStatus::live).count();
            rows.add(MultiGauge.Row.of(Tags.of("zone", zone, "state", "live"), liveCount));
            rows.add(MultiGauge.Row.of(Tags.of("zone", zone, "state", "down"), workers.size() - liveCount));
        });
        return rows;
    }
}
