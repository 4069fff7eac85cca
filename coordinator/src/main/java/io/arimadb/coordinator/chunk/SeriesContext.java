package io.arimadb.coordinator.chunk;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.Priority;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.rpc.scheduler.RetryPolicy;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** On whose behalf chunks are built and processed. Thread-safe. */
public final class SeriesContext {
    private final TableSnapshot snapshot;
    private final UserIdentity owner;
    private final Priority priority;
    private final Duration waitTimeout;
    private final Consumer<SeriesPhase> phaseListener;
    private final LongAdder bytesRedistributed = new LongAdder();
    private final Set<Integer> evictingWorkerIds = ConcurrentHashMap.newKeySet();
    private volatile SeriesPhase phase = SeriesPhase.Step.PLANNING;

    /** The time since the table's sort last advanced, until a chunk has been built. */
    private volatile Supplier<Duration> stallDuration = () -> Duration.ZERO;

    public SeriesContext(
            TableSnapshot snapshot, UserIdentity owner, Duration waitTimeout, Consumer<SeriesPhase> phaseListener) {
        this(snapshot, owner, Priority.INTERACTIVE, waitTimeout, phaseListener);
    }

    public SeriesContext(
            TableSnapshot snapshot,
            UserIdentity owner,
            Priority priority,
            Duration waitTimeout,
            Consumer<SeriesPhase> phaseListener) {
        this.priority = priority;
        this.snapshot = snapshot;
        this.owner = owner;
        this.waitTimeout = waitTimeout;
        this.phaseListener = phaseListener;
    }

    public TableSnapshot getSnapshot() {
        return snapshot;
    }

    public UserIdentity getOwner() {
        return owner;
    }

    public Priority getPriority() {
        return priority;
    }

    /** Returns the unit of fair scheduling on workers. With the table in it, an analyst's short series stays quick. */
    public String getQueueKey() {
        return priority.toQueueKey(snapshot.id() + ":" + owner.name() + ":" + owner.id());
    }

    /** Returns one queue key for all owners, so that a table's long scans leave a worker's spare thread to short tasks. */
    public String getTableQueueKey() {
        return priority.toQueueKey(snapshot.id() + ":(scans)");
    }

    public void startPhase(SeriesPhase.Step newPhase) {
        phase = newPhase;
        phaseListener.accept(newPhase);
    }

    /** Shows a wait for the coordinator's memory in place of the current phase, while {@code isWaiting}. */
    public void setWaitingForMemory(boolean isWaiting) {
        phaseListener.accept(isWaiting ? SeriesPhase.Step.WAITING_FOR_MEMORY : phase);
    }

    /** Returns the policy for an operation that may have to wait for workers. The phase shows what it waits for. */
    public RetryPolicy getRetryPolicy() {
        return RetryPolicy.withBackoff(ArimadbException::isRetryable, waitTimeout)
                .withListener(new RetryPolicy.OutageListener() {
                    @Override
                    public void onFailure(ArimadbException failure) {
                        if (stallDuration.get().compareTo(waitTimeout) > 0) {
                            throw createTimeoutError(failure);
                        }
                        phaseListener.accept(new SeriesPhase.WaitingForWorkers(failure.getMessage()));
                    }

                    @Override
                    public void onRecovery() {
                        phaseListener.accept(phase);
                    }

                    @Override
                    public ArimadbException createTimeoutError(ArimadbException failure) {
                        return new ArimadbException(
                                failure.getCode(),
                                "timed out after waiting %s s for workers: %s"
                                        .formatted(waitTimeout.toSeconds(), failure.getMessage()),
                                failure);
                    }
                });
    }

    /** Returns the bytes fetched to build the first copy of each chunk. Hedges and repairs do not count. */
    public long getBytesRedistributed() {
        return bytesRedistributed.sum();
    }

    /** Records that a worker has lacked a chunk of this series that it was listed as holding. */
    void addEvictingWorker(int workerId) {
        evictingWorkerIds.add(workerId);
    }

    /** Returns whether requests must let the worker build all their chunks, since rebuilding some may evict the others. */
    boolean isEvictingWorker(int workerId) {
        return evictingWorkerIds.contains(workerId);
    }

    void addBytesRedistributed(long byteCount) {
        bytesRedistributed.add(byteCount);
    }

    /** Makes a failure final once {@code duration} exceeds the wait timeout, unless {@link #endStall} is called first. */
    void startStall(Supplier<Duration> duration) {
        stallDuration = duration;
    }

    void endStall() {
        stallDuration = () -> Duration.ZERO;
    }
}
