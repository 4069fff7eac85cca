package io.arimadb.rpc;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Remembers which workers were recently late or unreachable, so that the next requests avoid them. A worker is tried
 * again when its penalty expires, and each relapse doubles the penalty. Thread-safe.
 */
public final class WorkerHealth {
    private static final long INITIAL_PENALTY_NANOS = Duration.ofSeconds(2).toNanos();
    private static final long MAX_PENALTY_NANOS = Duration.ofMinutes(2).toNanos();

    private final Map<Integer, Penalty> penalties = new ConcurrentHashMap<>();

    public boolean isPenalized(int workerId) {
        Penalty penalty = penalties.get(workerId);
        return penalty != null && penalty.isActive();
    }

    public void recordFailure(int workerId) {
        penalties.merge(
                workerId,
                new Penalty(System.nanoTime(), INITIAL_PENALTY_NANOS),
                (previous, initial) -> previous.isActive()
                        ? previous
                        : new Penalty(initial.startNanos, Math.min(2 * previous.durationNanos, MAX_PENALTY_NANOS)));
    }

    public void recordSuccess(int workerId) {
        penalties.computeIfPresent(workerId, (_, penalty) -> penalty.isActive() ? penalty : null);
    }

    /** Makes a {@link HedgedCall} that tries penalized workers last, and penalizes those that the winner overtook. */
    public <T> T callHedged(List<Integer> workerIds, Duration hedgeDelay, IntFunction<T> attempt) {
        Set<Integer> penalized = workerIds.stream().filter(this::isPenalized).collect(Collectors.toSet());
        List<Integer> candidates = workerIds.stream()
                .sorted(Comparator.comparing(penalized::contains))
                .toList();
        Map.Entry<Integer, T> winner =
                HedgedCall.call(candidates, hedgeDelay, workerId -> Map.entry(workerId, attempt.apply(workerId)));
        candidates.subList(0, candidates.indexOf(winner.getKey())).forEach(this::recordFailure);
        recordSuccess(winner.getKey());
        return winner.getValue();
    }

    private record Penalty(long startNanos, long durationNanos) {
        boolean isActive() {
            return System.nanoTime() - startNanos < durationNanos;
        }
    }
}
