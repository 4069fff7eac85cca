package io.arimadb.coordinator.chunk;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.arimadb.coordinator.chunk.ChunkPlacement.Assignment;
import io.arimadb.rpc.proto.PassId;
import io.arimadb.rpc.proto.PreemptRequest;
import io.arimadb.rpc.scheduler.Attempt;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;

/**
 * Evens out the end of one pass. When a worker becomes idle, another whose chunks it also holds is <i>preempted</i>: that one
 * returns what it has finished, and the rest is divided between the idle holders. See journal/preemption.md. Not thread-safe.
 */
final class WorkSharing {
    private static final int MIN_CHUNK_COUNT = 4;

    /** A round trip, and the remaining time below which a worker ignores a preemption. */
    private static final long REPLY_NANOS = Duration.ofMillis(50).toNanos();

    /** A slow worker takes this multiple of the mean time for a chunk. */
    private static final int SLOWDOWN_FACTOR = 3;

    private final ChunkCluster cluster;
    private final IntPredicate isBusy;
    private final Map<Integer, Candidate> candidatesByWorker = new HashMap<>();

    /** For each worker, the workers whose attempts have had a chunk that it holds. */
    private final SetMultimap<Integer, Integer> workerIdsByHolder = LinkedHashMultimap.create();

    /** In rows per nanosecond, for each worker whose latest attempt has ended. */
    private final Map<Integer, Double> ratesByWorker = new HashMap<>();

    /** Of each worker's latest attempt. */
    private final Map<Integer, Preemption> preemptionsByWorker = new HashMap<>();

    private long totalRowCount;
    private double totalCoreNanos;
    private boolean hasPreempted;

    /**
     * A running attempt.
     *
     * @param passId empty unless its request has been sent and is preemptible
     */
    private record Candidate(Assignment assignment, Supplier<Optional<PassId>> passId) {}

    private record Preemption(long sentNanos, Future<?> acknowledgement) {}

    /** {@code isBusy} tells whether a worker runs an attempt of another search. */
    WorkSharing(ChunkCluster cluster, IntPredicate isBusy) {
        this.cluster = cluster;
        this.isBusy = isBusy;
    }

    void addAttempt(Assignment assignment, Supplier<Optional<PassId>> passId) {
        ratesByWorker.remove(assignment.worker().id());
        preemptionsByWorker.remove(assignment.worker().id());
        if (assignment.indexes().size() >= MIN_CHUNK_COUNT
                && assignment.absentChunks().isEmpty()) {
            candidatesByWorker.put(assignment.worker().id(), new Candidate(assignment, passId));
            assignment
                    .holderIds()
                    .forEach(id -> workerIdsByHolder.put(id, assignment.worker().id()));
        }
    }

    /** A worker that finished nothing may have evicted the chunk of a history, so it gets ordinary requests again. */
    void recordResult(int workerId, long doneRowCount, long elapsedNanos, int coreCount) {
        totalRowCount += doneRowCount;
        totalCoreNanos += (double) elapsedNanos * coreCount;
        candidatesByWorker.remove(workerId);
        ratesByWorker.compute(workerId, (_, _) -> doneRowCount == 0 ? null : doneRowCount / (elapsedNanos + 1.0));
    }

    /** Preempts the attempt that should take longest, of those that {@code workerId} can help if it is idle. */
    void offerHelp(int workerId) {
        if (isBusy.test(workerId)) {
            return;
        }
        workerIdsByHolder.get(workerId).stream()
                .map(candidatesByWorker::get)
                .filter(Objects::nonNull)
                .filter(candidate -> candidate.assignment.holderIds().contains(workerId)
                        && candidate.passId.get().isPresent())
                .max(Comparator.comparingDouble(
                        candidate -> candidate.assignment.indexes().size()
                                / cluster.speeds().getCapacity(candidate.assignment.worker())))
                .ifPresent(this::preemptAttempt);
    }

    /**
     * Returns the rate of a worker that is idle and so may share the remaining chunks, and otherwise 0. The function repeats its first
     * result for each worker.
     */
    IntToDoubleFunction getHelperRates() {
        Map<Integer, Double> rates = new HashMap<>();
        return workerId -> rates.computeIfAbsent(
                workerId, id -> hasPreempted && !isBusy.test(id) ? ratesByWorker.getOrDefault(id, 0.0) : 0);
    }

    /**
     * Returns the time since {@code startNanos} by which a healthy worker has answered: after its current chunk if it was preempted, and
     * otherwise after all of them.
     */
    long getReplyDelayNanos(int workerId, long startNanos, long rowsPerCore, long chunkRowCount) {
        if (totalRowCount == 0) {
            return Attempt.NO_HEDGE;
        }
        double nanosPerRow = SLOWDOWN_FACTOR * totalCoreNanos / (double) totalRowCount;
        double delayNanos = nanosPerRow * (double) rowsPerCore;
        if (preemptionsByWorker.get(workerId) instanceof Preemption preemption) {
            delayNanos = Math.min(
                    delayNanos, (double) (preemption.sentNanos - startNanos) + nanosPerRow * (double) chunkRowCount);
        }
        return REPLY_NANOS + (long) delayNanos;
    }

    /** Returns whether the worker has not acknowledged its preemption, which takes no thread of its executor. */
    boolean isUnresponsive(int workerId) {
        return preemptionsByWorker.get(workerId) instanceof Preemption preemption
                && preemption.acknowledgement.state() != Future.State.SUCCESS;
    }

    /** Returns whether the worker has ended an attempt, and has had no other work since. */
    boolean isIdle(int workerId) {
        return ratesByWorker.containsKey(workerId) && !isBusy.test(workerId);
    }

    /** A lost request only leaves the attempt running. */
    private void preemptAttempt(Candidate candidate) {
        int workerId = candidate.assignment.worker().id();
        candidatesByWorker.remove(workerId);
        hasPreempted = true;
        Metrics.counter("arimadb.chunk.preemptions").increment();
        PreemptRequest request = PreemptRequest.newBuilder()
                .setPassId(candidate.passId.get().orElseThrow())
                .build();
        preemptionsByWorker.put(
                workerId,
                new Preemption(
                        cluster.getScheduler().getClock().getNanos(),
                        cluster.client().startCall(workerId, stub -> stub.preemptPass(request))));
    }
}
