package io.arimadb.rpc.scheduler;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects results from a number of distinct candidates. The next candidate in order replaces one that fails or is a
 * straggler, and none is called twice. The first replacement of each is from the same zone if possible; a second one
 * need not be, since the whole zone may be unreachable. The tasks are interchangeable: any result completes one.
 */
public final class QuorumJob<R> implements Job {
    private static final long MIN_HEDGE_DELAY_NANOS = Duration.ofMillis(500).toNanos();

    private final Queue<Candidate<R>> uncalledCandidates;
    private final int requiredCount;
    private final long initialHedgeDelayNanos;
    private final List<R> results = new ArrayList<>();
    private final BitSet doneIndexes = new BitSet();
    private final ListMultimap<Integer, Integer> calledZonesByTask = ArrayListMultimap.create();
    private int viableCount;
    private long latestResultNanos;
    private @Nullable ArimadbException reportedFailure;

    /** A call, its worker, which may be {@link Attempt#NO_WORKER}, and a number that the workers of one zone share. */
    public record Candidate<R>(int workerId, int zoneIndex, Supplier<ListenableFuture<R>> call) {
        public Candidate(int workerId, Supplier<ListenableFuture<R>> call) {
            this(workerId, 0, call);
        }

        public Candidate<R> withZoneIndex(int index) {
            return new Candidate<>(workerId, index, call);
        }
    }

    /**
     * Throws {@code UNAVAILABLE} if there are fewer than {@code requiredCount} candidates.
     *
     * @param initialHedgeDelay applies until the first result. After it, a call is a straggler once it has taken twice
     *     as long as the latest result, and at least 0.5 s longer
     */
    public QuorumJob(List<Candidate<R>> candidates, int requiredCount, Duration initialHedgeDelay) {
        if (candidates.size() < requiredCount) {
            throw new ArimadbException(
                    ErrorCode.UNAVAILABLE,
                    "%d nodes can serve the request, and it needs %d".formatted(candidates.size(), requiredCount));
        }
        this.uncalledCandidates = new ArrayDeque<>(candidates);
        this.requiredCount = requiredCount;
        this.initialHedgeDelayNanos = initialHedgeDelay.toNanos();
        this.viableCount = candidates.size();
    }

    /** Returns the results in their order of arrival. */
    public List<R> getResults() {
        return results;
    }

    @Override
    public int getTaskCount() {
        return requiredCount;
    }

    @Override
    public boolean isDone(int taskIndex) {
        return doneIndexes.get(taskIndex);
    }

    @Override
    public List<? extends Attempt<?>> assignTasks(List<Integer> taskIndexes, JobState state) {
        List<CandidateAttempt> attempts = new ArrayList<>();
        while (attempts.size() < taskIndexes.size() && !uncalledCandidates.isEmpty()) {
            int taskIndex = taskIndexes.get(attempts.size());
            attempts.add(new CandidateAttempt(takeCandidate(calledZonesByTask.get(taskIndex)), taskIndex));
        }
        return attempts;
    }

    /** Removes the next candidate of a task, and adds its zone to the task's {@code calledZones}. */
    private Candidate<R> takeCandidate(List<Integer> calledZones) {
        Candidate<R> next = uncalledCandidates.stream()
                .filter(candidate -> calledZones.size() == 1
                        ? calledZones.contains(candidate.zoneIndex)
                        : !calledZones.contains(candidate.zoneIndex))
                .findFirst()
                .orElseGet(uncalledCandidates::element);
        uncalledCandidates.remove(next);
        calledZones.add(next.zoneIndex);
        return next;
    }

    private final class CandidateAttempt implements Attempt<R> {
        private final Candidate<R> candidate;
        private final int taskIndex;

        CandidateAttempt(Candidate<R> candidate, int taskIndex) {
            this.candidate = candidate;
            this.taskIndex = taskIndex;
        }

        @Override
        public int getWorkerId() {
            return candidate.workerId;
        }

        @Override
        public List<Integer> getTaskIndexes() {
            return List.of(taskIndex);
        }

        @Override
        public ListenableFuture<R> startCall() {
            return candidate.call.get();
        }

        @Override
        public void acceptResult(R result, long elapsedNanos) {
            results.add(result);
            doneIndexes.set(doneIndexes.get(taskIndex) ? doneIndexes.nextClearBit(0) : taskIndex);
            latestResultNanos = elapsedNanos;
        }

        @Override
        public void acceptFailure(ArimadbException failure) {
            // A full disk is the one cause that the user can remedy, so it is not replaced by a later failure.
            if (reportedFailure == null || reportedFailure.getCode() != ErrorCode.DISK_FULL) {
                reportedFailure = failure;
            }
            if (--viableCount < requiredCount) {
                throw reportedFailure;
            }
        }

        @Override
        public long getHedgeDelayNanos(long elapsedNanos) {
            if (uncalledCandidates.isEmpty()) {
                return NO_HEDGE;
            }
            return results.isEmpty()
                    ? initialHedgeDelayNanos
                    : latestResultNanos + Math.max(latestResultNanos, MIN_HEDGE_DELAY_NANOS);
        }
    }
}
