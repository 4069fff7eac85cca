package io.arimadb.coordinator.chunk;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.FluentFuture;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.chunk.ChunkPlacement.Assignment;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.Clock;
import io.arimadb.rpc.scheduler.Job;
import io.arimadb.rpc.scheduler.JobState;
import io.arimadb.rpc.scheduler.Scheduler;
import io.micrometer.core.instrument.Metrics;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** A {@link ChunkJob} as the scheduler runs it: a task is a chunk, and an attempt is one worker's share of them. */
final class ScheduledChunkJob implements Job {
    private final ChunkCluster cluster;
    private final ChunkPlacement placement;
    private final SeriesContext context;
    private final ChunkJob job;
    private final List<Chunk> chunks;
    private final int treeMergeWorkerCount;
    private final HedgePolicy hedgePolicy = new HedgePolicy();
    private boolean hasNewFailure;
    private int retryCount;

    ScheduledChunkJob(
            ChunkCluster cluster,
            ChunkPlacement placement,
            SeriesContext context,
            ChunkJob job,
            int treeMergeWorkerCount) {
        this.cluster = cluster;
        this.placement = placement;
        this.context = context;
        this.job = job;
        this.chunks = job.getChunks();
        this.treeMergeWorkerCount = treeMergeWorkerCount;
    }

    /** Returns the number of times that a chunk was retried or hedged. */
    int getRetryCount() {
        return retryCount;
    }

    @Override
    public int getTaskCount() {
        return chunks.size();
    }

    @Override
    public boolean isDone(int index) {
        return job.isDone(index);
    }

    @Override
    public List<? extends Attempt<?>> assignTasks(List<Integer> indexes, JobState state) {
        WorkerSet workers = selectWorkers(state);
        List<ChunkAttempt> attempts;
        try {
            attempts = placement.assignChunks(context, chunks, indexes, workers).stream()
                    .map(assignment -> new Assignment(
                            assignment.workerId(), job.selectRunnable(assignment.indexes()), assignment.builds()))
                    .filter(assignment -> !assignment.indexes().isEmpty())
                    .map(assignment -> new ChunkAttempt(
                            assignment, workers.getStatus(assignment.workerId()).coreCount(), state))
                    .toList();
        } catch (ArimadbException e) {
            state.clearAvoidedWorkers();
            state.postponeAssignment(e);
            return List.of();
        }
        // A hedge goes directly, since a relay may be the cause of the stragglers.
        if (state.getHedgeRoundCount() == 0) {
            formRelayGroups(attempts.stream()
                    .filter(attempt -> !attempt.work.includesBuild())
                    .toList());
        }
        return attempts;
    }

    private WorkerSet selectWorkers(JobState state) {
        WorkerSet workers = cluster.getWorkersExcept(state.getAvoidedWorkerIds());
        // If most workers fail, the cause is elsewhere, and the rest must not be given the whole series.
        if (hasNewFailure
                && state.getAvoidedWorkerIds().size() > workers.getLiveWorkers().size()) {
            state.clearAvoidedWorkers();
            workers = cluster.getWorkers();
        }
        hasNewFailure = false;
        return workers;
    }

    private void formRelayGroups(List<ChunkAttempt> attempts) {
        if (attempts.size() >= treeMergeWorkerCount) {
            for (List<ChunkAttempt> members : Lists.partition(attempts, Relays.getGroupSize(attempts.size()))) {
                RelayGroup group = new RelayGroup(cluster.client(), members.size());
                members.forEach(attempt -> attempt.relayGroup = group);
            }
        }
    }

    private final class ChunkAttempt implements Attempt<ProcessChunksResponse> {
        private final Assignment assignment;
        private final HedgePolicy.Work work;
        private final JobState state;
        private @Nullable RelayGroup relayGroup;
        private boolean isStraggler;

        /** Creating the request may wait for other workers, which does not count against this one. */
        private volatile long preparationNanos = Long.MAX_VALUE;

        ChunkAttempt(Assignment assignment, int coreCount, JobState state) {
            this.assignment = assignment;
            this.state = state;
            long rowCount = assignment.indexes().stream()
                    .mapToLong(index -> chunks.get(index).storedRowCount)
                    .sum();
            this.work = new HedgePolicy.Work(
                    rowCount / Math.clamp(coreCount, 1, assignment.indexes().size()),
                    !assignment.builds().isEmpty());
        }

        @Override
        public int getWorkerId() {
            return assignment.workerId();
        }

        @Override
        public List<Integer> getTaskIndexes() {
            return assignment.indexes();
        }

        @Override
        public ListenableFuture<ProcessChunksResponse> startCall() {
            Clock clock = cluster.getScheduler().getClock();
            long startNanos = clock.getNanos();
            // On the executor, the requests of a wide fan-out are built and serialized in parallel.
            Executor executor = cluster.getScheduler().getExecutor();
            return FluentFuture.from(Futures.submitAsync(() -> job.createRequest(assignment.indexes()), executor))
                    .transformAsync(
                            request -> {
                                preparationNanos = clock.getNanos() - startNanos;
                                return sendAfterBuilds(request.setQueueKey(context.getQueueKey())
                                        .build());
                            },
                            directExecutor());
        }

        @Override
        public void acceptResult(ProcessChunksResponse response, long elapsedNanos) {
            job.acceptResponse(getWorkerId(), response);
            // A duplicate of another pass's reply can name any index.
            response.getMissingIndexesList().stream()
                    .filter(assignment.indexes()::contains)
                    .forEach(index -> placement.removeHolder(chunks.get(index), getWorkerId()));
            if (response.getMissingIndexesCount() > 0) {
                countRetries();
            }
            if (!isStraggler
                    && !response.getIsCached()
                    && assignment.indexes().stream().anyMatch(job::isDone)) {
                hedgePolicy.recordCompletion(work, elapsedNanos);
            }
        }

        @Override
        public void acceptFailure(ArimadbException failure) {
            hasNewFailure = true;
            countRetries();
        }

        @Override
        public void markAsStraggler() {
            Metrics.counter("arimadb.chunk.hedges").increment();
            countRetries();
            isStraggler = true;
        }

        @Override
        public long getHedgeDelayNanos(long elapsedNanos) {
            if (!cluster.membership().isLive(getWorkerId())) {
                return 0;
            }
            long delayNanos = hedgePolicy.getDelayNanos(work, state);
            delayNanos += Math.min(preparationNanos, elapsedNanos);
            if (elapsedNanos < delayNanos) {
                return delayNanos;
            }
            Set<Integer> excludedIds = new HashSet<>(state.getAvoidedWorkerIds());
            excludedIds.add(getWorkerId());
            WorkerSet others = cluster.getWorkersExcept(excludedIds);
            if (others.getLiveWorkers().size() < excludedIds.size()) {
                // Few workers remain, but those that failed earlier in this job may have recovered.
                return cluster.membership().getLiveWorkers().size() > 1
                        ? delayNanos + HedgePolicy.WIDESPREAD_DELAY_NANOS
                        : NO_HEDGE;
            }
            return placement.areAllHeld(Lists.transform(assignment.indexes(), chunks::get), others)
                    ? delayNanos
                    : delayNanos + HedgePolicy.BUILD_ALLOWANCE_NANOS;
        }

        private ListenableFuture<ProcessChunksResponse> sendAfterBuilds(ProcessChunksRequest request) {
            if (relayGroup != null) {
                return Futures.transformAsync(
                        relayGroup.addRequest(getWorkerId(), request),
                        relayed -> relayed.map(Futures::immediateFuture).orElseGet(() -> sendRequest(request)),
                        directExecutor());
            }
            // Other jobs may wait for the same builds.
            return Futures.transformAsync(
                    Futures.nonCancellationPropagating(Scheduler.collectResults(assignment.builds())),
                    _ -> sendRequest(request),
                    directExecutor());
        }

        private ListenableFuture<ProcessChunksResponse> sendRequest(ProcessChunksRequest request) {
            return cluster.client().startCall(getWorkerId(), stub -> stub.processChunks(request));
        }

        /** A straggler's chunks were counted when they were hedged. */
        private void countRetries() {
            if (!isStraggler) {
                retryCount += (int) assignment.indexes().stream()
                        .filter(index -> !job.isDone(index))
                        .count();
            }
        }
    }
}
