package io.arimadb.coordinator.chunk;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.TaskGroup;
import io.arimadb.coordinator.chunk.ChunkPlacement.Assignment;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.scheduler.NoResponseException;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One run of a {@link ChunkJob}. A chunk that is not done is either unassigned or belongs to one attempt that is not
 * late. An attempt that fails or becomes late gives its chunks back; a late one keeps running and may still win.
 */
final class JobExecution {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobExecution.class);
    private static final Duration LATENESS_CHECK_INTERVAL = Duration.ofMillis(20);

    private final ChunkCluster cluster;
    private final ChunkPlacement placement;
    private final SeriesContext context;
    private final ChunkJob job;
    private final List<Chunk> chunks;
    private final Outage outage;
    private final HedgePolicy hedgePolicy = new HedgePolicy();
    private final TaskGroup<Attempt> tasks = new TaskGroup<>();
    private final List<RelayGroup> relayGroups = new ArrayList<>();
    private final Set<Attempt> runningAttempts = new LinkedHashSet<>();
    /** Workers that failed or were late in this job. */
    private final Set<Integer> avoidedWorkerIds = new HashSet<>();

    private final BitSet remainingIndexes = new BitSet();
    private final BitSet unassignedIndexes = new BitSet();
    private long nextAssignmentNanos = System.nanoTime();
    private long nextLatenessCheckNanos = nextAssignmentNanos + LATENESS_CHECK_INTERVAL.toNanos();
    private int assignedChunkCount;

    JobExecution(ChunkCluster cluster, ChunkPlacement placement, SeriesContext context, ChunkJob job) {
        this.cluster = cluster;
        this.placement = placement;
        this.context = context;
        this.job = job;
        this.chunks = job.getChunks();
        this.outage = context.trackOutage();
        remainingIndexes.set(0, chunks.size());
        unassignedIndexes.set(0, chunks.size());
    }

    int run() {
        try (tasks) {
            while (!remainingIndexes.isEmpty()) {
                if (unassignedIndexes.intersects(remainingIndexes) && System.nanoTime() - nextAssignmentNanos >= 0) {
                    startAttempts();
                }
                Future<Attempt> finished = tasks.pollFinished(LATENESS_CHECK_INTERVAL);
                if (finished != null) {
                    finishAttempt(Blocking.await(finished));
                }
                if (System.nanoTime() - nextLatenessCheckNanos >= 0) {
                    markLateAttempts();
                    nextLatenessCheckNanos = System.nanoTime() + LATENESS_CHECK_INTERVAL.toNanos();
                }
            }
        } finally {
            relayGroups.forEach(RelayGroup::close);
        }
        runningAttempts.stream()
                .filter(attempt -> attempt.late)
                .forEach(attempt -> cluster.client().getScheduler().getHealth().recordFailure(attempt.getWorkerId()));
        return assignedChunkCount - chunks.size();
    }

    private void startAttempts() {
        unassignedIndexes.and(remainingIndexes);
        WorkerSet workers = cluster.getWorkersExcept(avoidedWorkerIds);
        try {
            List<Attempt> attempts =
                    placement
                            .assignChunks(
                                    context,
                                    chunks,
                                    unassignedIndexes.stream().boxed().toList(),
                                    workers)
                            .stream()
                            .map(assignment -> new Attempt(
                                    assignment,
                                    workers.getStatus(assignment.workerId()).coreCount()))
                            .toList();
            formRelayGroups(attempts.stream()
                    .filter(attempt -> attempt.assignment.builds().isEmpty())
                    .toList());
            for (Attempt attempt : attempts) {
                runningAttempts.add(attempt);
                assignedChunkCount += attempt.assignment.indexes().size();
                tasks.start(attempt::execute);
            }
            unassignedIndexes.clear();
        } catch (ArimadbException e) {
            avoidedWorkerIds.clear();
            delayRetry(e);
        }
    }

    private void formRelayGroups(List<Attempt> attempts) {
        if (attempts.size() >= Relays.TREE_MERGE_WORKER_COUNT) {
            for (List<Attempt> members : Lists.partition(attempts, Relays.getGroupSize(attempts.size()))) {
                relayGroups.add(new RelayGroup(cluster.client(), members.size()));
                members.forEach(attempt -> attempt.relayGroup = relayGroups.getLast());
            }
        }
    }

    private void finishAttempt(Attempt attempt) {
        runningAttempts.remove(attempt);
        ProcessChunksResponse response = attempt.response;
        if (response != null) {
            job.acceptResponse(response);
            response.getMissingIndexesList()
                    .forEach(index -> placement.removeHolder(chunks.get(index), attempt.getWorkerId()));
        }
        boolean hasProgressed = false;
        for (int index : attempt.assignment.indexes()) {
            if (job.isDone(index)) {
                remainingIndexes.clear(index);
                hasProgressed = true;
            } else if (!attempt.late) {
                unassignedIndexes.set(index);
            }
        }
        if (attempt.failure != null) {
            LOGGER.debug("Worker {} failed: {}", attempt.getWorkerId(), attempt.failure.getMessage());
            avoidedWorkerIds.add(attempt.getWorkerId());
            if (attempt.failure instanceof NoResponseException) {
                cluster.client().getScheduler().getHealth().recordFailure(attempt.getWorkerId());
            }
            // If most workers fail, the cause is elsewhere, and the rest must not be given the whole series.
            if (avoidedWorkerIds.size()
                    > cluster.getWorkersExcept(avoidedWorkerIds)
                            .getLiveWorkers()
                            .size()) {
                avoidedWorkerIds.clear();
            }
            delayRetry(attempt.failure);
        } else if (!hasProgressed) {
            delayRetry(new ArimadbException(
                    ErrorCode.INSUFFICIENT_RESOURCES,
                    "worker " + attempt.getWorkerId() + " did not retain its chunks"));
        } else {
            outage.recordProgress();
            if (!attempt.late) {
                hedgePolicy.recordCompletion(attempt.getWork(), attempt.getElapsedNanos());
                cluster.client().getScheduler().getHealth().recordSuccess(attempt.getWorkerId());
            }
        }
    }

    private void delayRetry(ArimadbException failure) {
        nextAssignmentNanos = System.nanoTime() + outage.recordFailure(failure).toNanos();
    }

    private void markLateAttempts() {
        List<Attempt> timely =
                runningAttempts.stream().filter(attempt -> !attempt.late).toList();
        List<Attempt> late = timely.stream()
                .filter(attempt -> isLate(attempt, timely.size()))
                .toList();
        for (Attempt attempt : late) {
            LOGGER.debug("Worker {} is late after {} ms", attempt.getWorkerId(), attempt.getElapsedNanos() / 1_000_000);
            Metrics.counter("arimadb.chunk.hedges").increment();
            attempt.late = true;
            avoidedWorkerIds.add(attempt.getWorkerId());
            attempt.assignment.indexes().forEach(unassignedIndexes::set);
        }
        if (!late.isEmpty()) {
            hedgePolicy.recordHedge();
        }
    }

    private boolean isLate(Attempt attempt, int runningCount) {
        if (!cluster.membership().isLive(attempt.getWorkerId())) {
            return true;
        }
        long overdueNanos = hedgePolicy.getOverdueNanos(attempt.getWork(), attempt.getElapsedNanos(), runningCount);
        if (overdueNanos <= 0) {
            return false;
        }
        Set<Integer> excludedIds = new HashSet<>(avoidedWorkerIds);
        excludedIds.add(attempt.getWorkerId());
        WorkerSet others = cluster.getWorkersExcept(excludedIds);
        return others.getLiveWorkers().size() >= excludedIds.size()
                && (overdueNanos > HedgePolicy.BUILD_ALLOWANCE_NANOS
                        || placement.areAllHeld(Lists.transform(attempt.assignment.indexes(), chunks::get), others));
    }

    private final class Attempt {
        final Assignment assignment;
        final long startNanos = System.nanoTime();
        final long rowsPerCore;
        boolean late;

        @Nullable
        RelayGroup relayGroup;

        @Nullable
        ProcessChunksResponse response;

        @Nullable
        ArimadbException failure;

        Attempt(Assignment assignment, int coreCount) {
            this.assignment = assignment;
            long rowCount = assignment.indexes().stream()
                    .mapToLong(index -> chunks.get(index).storedRowCount)
                    .sum();
            this.rowsPerCore =
                    rowCount / Math.clamp(coreCount, 1, assignment.indexes().size());
        }

        Attempt execute() {
            try {
                assignment.builds().forEach(Blocking::await);
                ProcessChunksRequest request = job.createRequest(assignment.indexes())
                        .setQueueKey(context.getQueueKey())
                        .build();
                response = Optional.ofNullable(relayGroup)
                        .flatMap(group -> group.call(getWorkerId(), request))
                        .orElseGet(() -> cluster.client().call(getWorkerId(), stub -> stub.processChunks(request)));
            } catch (ArimadbException e) {
                failure = e;
            }
            return this;
        }

        int getWorkerId() {
            return assignment.workerId();
        }

        long getElapsedNanos() {
            return System.nanoTime() - startNanos;
        }

        HedgePolicy.Work getWork() {
            return new HedgePolicy.Work(rowsPerCore, !assignment.builds().isEmpty());
        }
    }
}
