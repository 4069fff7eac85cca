package io.arimadb.coordinator.membership;

import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.WorkerEntry;
import io.arimadb.coordinator.catalog.WorkerState;
import io.arimadb.rpc.proto.Heartbeat;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives liveness from heartbeat streams. A worker is live while its stream is open and not silent for the timeout. A
 * killed process closes its stream at once, so the timeout can be long enough for a busy worker.
 */
public final class HeartbeatMembership implements Membership {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeartbeatMembership.class);
    private static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(6);

    private final Catalog catalog;
    private final Map<Integer, Report> reports = new ConcurrentHashMap<>();

    public HeartbeatMembership(Catalog catalog) {
        this.catalog = catalog;
    }

    @Override
    public List<WorkerStatus> getWorkers() {
        return catalog.getLocalState().getWorkers().stream()
                .filter(worker -> worker.state() != WorkerState.REMOVED)
                .map(this::toStatus)
                .toList();
    }

    @Override
    public Optional<WorkerStatus> getStatus(int workerId) {
        return catalog.getLocalState()
                .findWorker(workerId)
                .filter(worker -> worker.state() != WorkerState.REMOVED)
                .map(this::toStatus);
    }

    void recordHeartbeat(long streamId, Heartbeat heartbeat) {
        reports.put(
                heartbeat.getWorkerId(),
                new Report(streamId, heartbeat, System.nanoTime() + HEARTBEAT_TIMEOUT.toNanos()));
    }

    /** Has no effect if the worker has already opened another stream. */
    void recordDisconnection(long streamId, int workerId) {
        LOGGER.info("Worker {} disconnected", workerId);
        reports.computeIfPresent(
                workerId,
                (_, report) -> report.streamId == streamId
                        ? new Report(streamId, report.heartbeat, System.nanoTime())
                        : report);
    }

    private WorkerStatus toStatus(WorkerEntry worker) {
        Report report = reports.get(worker.id());
        Heartbeat heartbeat = report == null ? Heartbeat.getDefaultInstance() : report.heartbeat;
        return new WorkerStatus(
                worker.id(),
                worker.address(),
                report != null && System.nanoTime() - report.expiryNanos < 0,
                worker.state() == WorkerState.DRAINING,
                heartbeat.getBootId(),
                heartbeat.getCoreCount(),
                heartbeat.getLostBlockCount(),
                heartbeat.getSegmentsList());
    }

    private record Report(long streamId, Heartbeat heartbeat, long expiryNanos) {}
}
