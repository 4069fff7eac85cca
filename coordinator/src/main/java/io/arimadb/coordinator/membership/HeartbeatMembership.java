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
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Derives liveness from heartbeat streams. A worker is live while its stream is open and not silent for the timeout. A
 * killed process closes its stream at once, so the timeout can be long enough for a busy worker. Silence is
 * measured on a {@link ReceiverClock}, which excludes this coordinator's own pauses.
 */
public final class HeartbeatMembership implements Membership, AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeartbeatMembership.class);
    public static final Duration HEARTBEAT_TIMEOUT = Duration.ofSeconds(6);
    /** Heartbeats that are handled this soon after a pause may have been buffered during it. */
    private static final Duration BACKLOG_PERIOD = Duration.ofSeconds(1);

    private final Catalog catalog;
    private final ReceiverClock clock;
    private final Map<Integer, Report> reports = new ConcurrentHashMap<>();

    public HeartbeatMembership(Catalog catalog) {
        this(catalog, new ReceiverClock(System::nanoTime));
    }

    HeartbeatMembership(Catalog catalog, ReceiverClock clock) {
        this.catalog = catalog;
        this.clock = clock;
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

    /** Counts the live workers that have sent a heartbeat since this coordinator's last long pause. The others may have failed during it. */
    public int countReachedWorkers() {
        long staleExpiryNanos = clock.getResumptionNanos()
                + BACKLOG_PERIOD.plus(HEARTBEAT_TIMEOUT).toNanos();
        return (int) getLiveWorkers().stream()
                .map(reports::get)
                .filter(report -> report != null && report.expiryNanos > staleExpiryNanos)
                .count();
    }

    @Override
    public void close() {
        clock.close();
    }

    /** Returns the executor on which heartbeats must be handled. */
    Executor getExecutor() {
        return clock.getExecutor();
    }

    void recordHeartbeat(long streamId, Heartbeat heartbeat) {
        reports.put(
                heartbeat.getWorkerId(),
                new Report(streamId, heartbeat, clock.getElapsedNanos() + HEARTBEAT_TIMEOUT.toNanos()));
    }

    /**
     * Has no effect if the worker has already opened another stream. After a long pause of this coordinator, live workers
     * have closed their streams too, so only the timeout applies.
     */
    void recordDisconnection(long streamId, int workerId) {
        LOGGER.info("Worker {} disconnected", workerId);
        if (clock.hasResumedWithin(HEARTBEAT_TIMEOUT)) {
            return;
        }
        reports.computeIfPresent(
                workerId,
                (_, report) -> report.streamId == streamId
                        ? new Report(streamId, report.heartbeat, clock.getElapsedNanos())
                        : report);
    }

    private WorkerStatus toStatus(WorkerEntry worker) {
        Report report = reports.get(worker.id());
        Heartbeat heartbeat = report == null ? Heartbeat.getDefaultInstance() : report.heartbeat;
        return new WorkerStatus(
                worker.id(),
                worker.address(),
                worker.zone(),
                report != null && clock.getElapsedNanos() < report.expiryNanos,
                worker.state() == WorkerState.DRAINING,
                heartbeat.getBootId(),
                heartbeat.getCoreCount(),
                heartbeat.getLostBlockCount(),
                heartbeat.getSegmentsList());
    }

    private record Report(long streamId, Heartbeat heartbeat, long expiryNanos) {}
}
