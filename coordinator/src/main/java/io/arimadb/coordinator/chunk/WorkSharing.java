package io.arimadb.coordinator.chunk;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.arimadb.coordinator.chunk.ChunkPlacement.Assignment;
import io.arimadb.rpc.proto.PassId;
import io.arimadb.rpc.proto.PreemptRequest;
import io.micrometer.core.instrument.Metrics;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.function.IntToDoubleFunction;
import java.util.function.Supplier;

/**
 * Evens out the end of one pass. When a worker becomes idle, another whose chunks it also holds is <i>preempted</i>: that one
 * returns what it has finished, and the rest is divided between the idle holders. See journal/preemption.md. Not thread-safe.
 */
final class WorkSharing {
    private static final int MIN_CHUNK_COUNT = 4;

    private final ChunkCluster cluster;
    private final IntPredicate isBusy;
    private final Map<Integer, Candidate> candidatesByWorker = new HashMap<>();

    /** For each worker, the workers whose attempts have had a chunk that it holds. */
    private final SetMultimap<Integer, Integer> workerIdsByHolder = LinkedHashMultimap.create();

    /** In rows per nanosecond, for each worker whose latest attempt has ended. */
    private final Map<Integer, Double> ratesByWorker = new HashMap<>();

    private boolean hasPreempted;

    /**
     * A running attempt.
     *
     * @param passId empty unless its request has been sent and is preemptible
     */
    private record Candidate(Assignment assignment, Supplier<Optional<PassId>> passId) {}

    /** {@code isBusy} tells whether a worker runs an attempt of another search. */
    WorkSharing(ChunkCluster cluster, IntPredicate isBusy) {
        this.cluster = cluster;
        this.isBusy = isBusy;
    }

    void addAttempt(Assignment assignment, Supplier<Optional<PassId>> passId) {
        ratesByWorker.remove(assignment.worker().id());
        if (assignment.indexes().size() >= MIN_CHUNK_COUNT
                && assignment.absentChunks().isEmpty()) {
            candidatesByWorker.put(assignment.worker().id(), new Candidate(assignment, passId));
            assignment
                    .holderIds()
                    .forEach(id -> workerIdsByHolder.put(id, assignment.worker().id()));
        }
    }

    /** A worker that finished nothing may have evicted the chunk of a history, so it gets ordinary requests again. */
    void recordResult(int workerId, long doneRowCount, long elapsedNanos) {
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

    /** A lost request only leaves the attempt running. */
    private void preemptAttempt(Candidate candidate) {
        int workerId = candidate.assignment.worker().id();
        candidatesByWorker.remove(workerId);
        hasPreempted = true;
        Metrics.counter("arimadb.chunk.preemptions").increment();
        PreemptRequest request = PreemptRequest.newBuilder()
                .setPassId(candidate.passId.get().orElseThrow())
                .build();
        var _ = cluster.client().startCall(workerId, stub -> stub.preemptPass(request));
    }
}
