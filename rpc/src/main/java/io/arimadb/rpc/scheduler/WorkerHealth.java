package io.arimadb.rpc.scheduler;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Remembers which workers were recently stragglers or unreachable, so that the next requests avoid them. A worker is
 * tried again when its penalty expires, and each relapse doubles the penalty. Thread-safe.
 */
public final class WorkerHealth {
    private static final long INITIAL_PENALTY_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long MAX_PENALTY_NANOS = Duration.ofMinutes(2).toNanos();

    private final Clock clock;
    private final Map<Integer, Penalty> penalties = new ConcurrentHashMap<>();
    private final Multiset<Integer> stragglerWorkerIds = ConcurrentHashMultiset.create();

    WorkerHealth(Clock clock) {
        this.clock = clock;
    }

    /** A running straggler counts too, so that the reads which its hedge needs do not wait for the same worker. */
    public boolean isPenalized(int workerId) {
        Penalty penalty = penalties.get(workerId);
        return (penalty != null && isActive(penalty)) || stragglerWorkerIds.contains(workerId);
    }

    public void recordFailure(int workerId) {
        penalties.merge(
                workerId,
                new Penalty(clock.getNanos(), INITIAL_PENALTY_NANOS),
                (previous, initial) -> isActive(previous)
                        ? previous
                        : new Penalty(initial.startNanos, Math.min(2 * previous.durationNanos, MAX_PENALTY_NANOS)));
    }

    public void recordSuccess(int workerId) {
        penalties.computeIfPresent(workerId, (_, penalty) -> isActive(penalty) ? penalty : null);
    }

    void addStraggler(int workerId) {
        stragglerWorkerIds.add(workerId);
    }

    void removeStraggler(int workerId) {
        stragglerWorkerIds.remove(workerId);
    }

    private boolean isActive(Penalty penalty) {
        return clock.getNanos() - penalty.startNanos < penalty.durationNanos;
    }

    private record Penalty(long startNanos, long durationNanos) {}
}
