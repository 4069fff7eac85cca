package io.arimadb.coordinator.chunk;

import static com.google.common.util.concurrent.MoreExecutors.directExecutor;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.FluentFuture;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.coordinator.chunk.ChunkPlacement.Assignment;
import io.arimadb.rpc.proto.ActivityRequest;
import io.arimadb.rpc.proto.ActivityResponse;
import io.arimadb.rpc.proto.PassId;
import io.arimadb.rpc.proto.ProcessChunksRequest;
import io.arimadb.rpc.proto.ProcessChunksResponse;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.Clock;
import io.arimadb.rpc.scheduler.Job;
import io.arimadb.rpc.scheduler.JobState;
import io.micrometer.core.instrument.Metrics;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.IntToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** A {@link ChunkJob} as the scheduler runs it: a task is a chunk, and an attempt is one worker's share of them. */
final class ScheduledChunkJob implements Job {
    private static final long READ_POLL_NANOS = Duration.ofMillis(25).toNanos();

    private final ChunkCluster cluster;
    private final ChunkPlacement placement;
    private final WorkerLoads loads;
    private final SeriesContext context;
    private final String queueKey;
    private final ChunkJob job;
    private final List<Chunk> chunks;
    private final int treeMergeWorkerCount;
    private final HedgePolicy hedgePolicy = new HedgePolicy();
    private final WorkSharing sharing;
    private final List<WorkerSpeeds.Sample> speedSamples = new ArrayList<>();

    private boolean hasNewFailure;
    private boolean isFirstAssignment = true;
    private int retryCount;

    ScheduledChunkJob(
            ChunkCluster cluster,
            ChunkPlacement placement,
            WorkerLoads loads,
            SeriesContext context,
            String queueKey,
            ChunkJob job,
            int treeMergeWorkerCount) {
        this.cluster = cluster;
        this.placement = placement;
        this.loads = loads;
        this.context = context;
        this.queueKey = queueKey;
        this.job = job;
        this.chunks = job.getChunks();
        this.treeMergeWorkerCount = treeMergeWorkerCount;
        // The passes of one search end at about the same time, so they do not keep a worker from helping.
        sharing = new WorkSharing(cluster, workerId -> loads.runsOtherSearch(workerId, context));
    }

    /** Records the workers' speeds, and returns the number of times that a chunk was retried or hedged. */
    int finishJob() {
        cluster.speeds().addSamples(speedSamples);
        return retryCount;
    }

    @Override
    public int getTaskCount() {
        return chunks.size();
    }

    @Override
    public boolean detectsStalls() {
        return true;
    }

    @Override
    public boolean isDone(int index) {
        return job.isDone(index);
    }

    @Override
    public List<? extends Attempt<?>> assignTasks(List<Integer> indexes, JobState state) {
        List<Integer> candidates = job.selectCandidates(indexes);
        if (candidates.isEmpty()) {
            return List.of();
        }
        WorkerSet workers = selectWorkers(state);
        IntToDoubleFunction helperRates = sharing.getHelperRates();
        // A summary of most of a series is a new one, which the primary workers compute fastest.
        boolean repeatsSummary = job.isSummary() && 2 * candidates.size() < chunks.size();
        List<ChunkAttempt> attempts;
        try {
            attempts =
                    placement.assignChunks(context, chunks, candidates, workers, helperRates, repeatsSummary).stream()
                            .map(assignment -> assignment.withIndexes(job.selectRunnable(assignment.indexes())))
                            .filter(assignment -> !assignment.indexes().isEmpty())
                            .map(assignment -> new ChunkAttempt(
                                    assignment,
                                    state,
                                    helperRates.applyAsDouble(
                                                            assignment.worker().id())
                                                    > 0
                                            || (isFirstAssignment
                                                    && assignment.absentChunks().isEmpty())))
                            .toList();
        } catch (ArimadbException e) {
            state.clearAvoidedWorkers();
            state.postponeAssignment(e);
            return List.of();
        }
        isFirstAssignment = false;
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

        /** The worker may have evicted such a chunk, so a repeated request carries its histories. */
        private final boolean readsHeldHistories;

        private @Nullable RelayGroup relayGroup;
        private final ContentionProbe probe;
        private boolean isStraggler;
        private boolean isHedgedEarly;
        private boolean hasNewEviction;
        private long startNanos;
        /** Only a pass takes a time that depends on the rows and on the worker's speed. */
        private volatile boolean isPass;

        /** A peer may have evicted a history. The job then sends it itself, until another chunk is done. */
        private volatile boolean readsFromPeers;

        private volatile @Nullable PassId preemptiblePassId;

        /** Creating the request may wait for other workers, which does not count against this one. */
        private volatile long preparationNanos = Long.MAX_VALUE;

        ChunkAttempt(Assignment assignment, JobState state, boolean readsHeldHistories) {
            this.readsHeldHistories = readsHeldHistories;
            this.assignment = assignment;
            this.state = state;
            this.work = measureWork(assignment.indexes());
            probe = new ContentionProbe(cluster.client(), assignment.worker().id());
        }

        @Override
        public int getWorkerId() {
            return assignment.worker().id();
        }

        @Override
        public List<Integer> getTaskIndexes() {
            return assignment.indexes();
        }

        @Override
        public ListenableFuture<ProcessChunksResponse> startCall() {
            Clock clock = cluster.getScheduler().getClock();
            startNanos = clock.getNanos();
            // On the executor, the requests of a wide fan-out are built and serialized in parallel.
            Executor executor = cluster.getScheduler().getExecutor();
            sharing.addAttempt(assignment, () -> Optional.ofNullable(preemptiblePassId));
            return FluentFuture.from(Futures.submitAsync(this::createRequest, executor))
                    .transformAsync(
                            request -> {
                                isPass = request.getTasksCount() > 0;
                                preparationNanos = clock.getNanos() - startNanos;
                                readsFromPeers = request.getPartialSumsCount() == 0
                                        && request.getItemsList().stream()
                                                .anyMatch(item -> item.getPass().getHistoryReadsCount() > 0);
                                preemptiblePassId = request.getIsPreemptible() ? request.getPassId() : null;
                                addBuild(request);
                                ListenableFuture<ProcessChunksResponse> call = routeRequest(
                                        request.setQueueKey(queueKey).build());
                                if (isPass || work.includesBuild()) {
                                    loads.trackAttempt(getWorkerId(), context, job, call);
                                }
                                return call;
                            },
                            directExecutor());
        }

        @Override
        public void acceptResult(ProcessChunksResponse response, long elapsedNanos) {
            job.acceptResponse(getWorkerId(), response);
            placement.addHolder(context, assignment, response.getLoadedChunksList());
            // A duplicate of another pass's reply can name any index.
            for (int index : response.getMissingIndexesList()) {
                if (Collections.binarySearch(assignment.indexes(), index) >= 0) {
                    placement.removeHolder(chunks.get(index), getWorkerId());
                    hasNewEviction |= !assignment.absentChunks().contains(chunks.get(index));
                    context.addEvictingWorker(getWorkerId());
                }
            }
            if (response.getMissingIndexesCount() > 0) {
                countRetries();
            }
            List<Integer> doneIndexes =
                    assignment.indexes().stream().filter(job::isDone).toList();
            if (!isStraggler && !response.getIsCached() && !doneIndexes.isEmpty()) {
                HedgePolicy.Work doneWork = measureWork(doneIndexes);
                hedgePolicy.recordCompletion(doneWork, elapsedNanos - preparationNanos);
                addSpeedSample(doneWork, elapsedNanos);
            }
            if (job.isSummary()) {
                placement.recordSummaries(Lists.transform(doneIndexes, chunks::get), getWorkerId());
            }
            if (preemptiblePassId != null) {
                sharing.recordResult(
                        getWorkerId(),
                        doneIndexes.stream()
                                .mapToLong(index -> chunks.get(index).storedRowCount)
                                .sum(),
                        elapsedNanos,
                        Math.clamp(assignment.worker().coreCount(), 1, Math.max(1, doneIndexes.size())));
                if (doneIndexes.size() == assignment.indexes().size()) {
                    sharing.offerHelp(getWorkerId());
                }
            }
        }

        @Override
        public boolean wasAssignmentOutdated() {
            return hasNewEviction || readsFromPeers;
        }

        @Override
        public void acceptFailure(ArimadbException failure) {
            hasNewFailure = true;
            countRetries();
        }

        /** Until the request is sent, the attempt waits for other jobs, which have timeouts of their own. */
        @Override
        public Optional<ListenableFuture<Long>> startActivityProbe() {
            if (preparationNanos == Long.MAX_VALUE) {
                return Optional.empty();
            }
            ActivityRequest request =
                    ActivityRequest.newBuilder().setQueueKey(queueKey).build();
            return Optional.of(Futures.transform(
                    cluster.client().startCall(getWorkerId(), stub -> stub.getActivity(request)),
                    ActivityResponse::getMarker,
                    directExecutor()));
        }

        @Override
        public void markAsStraggler() {
            Metrics.counter("arimadb.chunk.hedges").increment();
            countRetries();
            isStraggler = true;
            loads.recordStraggler(
                    getWorkerId(), cluster.getScheduler().getClock().getNanos());
            // The attempt may never end, and has taken at least this long.
            if (!isHedgedEarly) {
                addSpeedSample(work, cluster.getScheduler().getClock().getNanos() - startNanos);
            }
        }

        @Override
        public boolean isHedgeSpeculative() {
            return isHedgedEarly && !sharing.isUnresponsive(getWorkerId());
        }

        /** An overdue attempt whose chunks idle workers hold is hedged early, since that delays no other work. */
        @Override
        public long getHedgeDelayNanos(long elapsedNanos) {
            long delayNanos = getStragglerDelayNanos(elapsedNanos);
            if (elapsedNanos >= delayNanos
                    || preemptiblePassId == null
                    || work.includesBuild()
                    || loads.runsOtherJob(getWorkerId(), job)) {
                isHedgedEarly = false;
                return delayNanos;
            }
            List<Chunk> ownChunks = Lists.transform(assignment.indexes(), chunks::get);
            long replyNanos = sharing.getReplyDelayNanos(
                    getWorkerId(), startNanos, work.rowsPerCore(), ownChunks.getFirst().storedRowCount);
            if (elapsedNanos < replyNanos) {
                return Math.min(delayNanos, replyNanos);
            }
            WorkerSet workers = cluster.getWorkersExcept(state.getAvoidedWorkerIds());
            isHedgedEarly = placement.areAllHeld(
                    ownChunks, workers, id -> id != getWorkerId() && workers.isPreferred(id) && sharing.isIdle(id));
            return isHedgedEarly ? replyNanos : delayNanos;
        }

        private long getStragglerDelayNanos(long elapsedNanos) {
            if (!cluster.membership().isLive(getWorkerId())) {
                return 0;
            }
            long delayNanos = hedgePolicy.getDelayNanos(work, state);
            delayNanos += Math.min(preparationNanos, elapsedNanos);
            delayNanos = probe.extendDelay(
                    delayNanos,
                    elapsedNanos,
                    loads.runsOtherJob(getWorkerId(), job)
                            || cluster.hasSearchOfOtherTable(
                                    context.getSnapshot().id()));
            // A lone read has no other attempt to be compared with, and the hedge of a pass may need it as history.
            boolean isRead = preparationNanos != Long.MAX_VALUE && !isPass && !work.includesBuild();
            if (isRead && chunks.size() == 1 && elapsedNanos < delayNanos) {
                if (!loads.isStragglerSince(getWorkerId(), startNanos)) {
                    return Math.min(delayNanos, elapsedNanos + READ_POLL_NANOS);
                }
                delayNanos = 0;
            }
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
            return placement.areAllLocal(Lists.transform(assignment.indexes(), chunks::get), others)
                    ? delayNanos
                    : HedgePolicy.extendForTransfer(delayNanos, work);
        }

        private ListenableFuture<ProcessChunksRequest.Builder> createRequest() {
            return readsHeldHistories
                    ? job.createRequestForHolder(
                            assignment.indexes(), chunk -> placement.isHeldBy(chunk, assignment.worker()))
                    : job.createRequest(assignment.indexes());
        }

        private HedgePolicy.Work measureWork(List<Integer> indexes) {
            long rowCount = 0;
            long localBuildRowCount = 0;
            long remoteBuildRowCount = 0;
            for (int index : indexes) {
                Chunk chunk = chunks.get(index);
                rowCount += chunk.storedRowCount;
                if (assignment.absentChunks().contains(chunk)) {
                    if (chunk.replicaIds.contains(getWorkerId())) {
                        localBuildRowCount += chunk.storedRowCount;
                    } else {
                        remoteBuildRowCount += chunk.storedRowCount;
                    }
                }
            }
            int coreCount = Math.clamp(assignment.worker().coreCount(), 1, indexes.size());
            return new HedgePolicy.Work(
                    rowCount / coreCount,
                    Math.ceilDiv(localBuildRowCount, coreCount),
                    Math.ceilDiv(remoteBuildRowCount, coreCount),
                    cluster.speeds().getEstimate(getWorkerId()));
        }

        private void addSpeedSample(HedgePolicy.Work doneWork, long elapsedNanos) {
            if (isPass && !work.includesBuild()) {
                speedSamples.add(new WorkerSpeeds.Sample(
                        getWorkerId(), doneWork.rowsPerCore(), elapsedNanos - preparationNanos));
            }
        }

        private void addBuild(ProcessChunksRequest.Builder request) {
            BlockSources sources = assignment.sources();
            if (sources != null && work.includesBuild()) {
                List<Chunk> absent = request.getItemsList().stream()
                        .map(item -> chunks.get(item.getIndex()))
                        .filter(assignment.absentChunks()::contains)
                        .toList();
                request.setBuild(ChunkBuilds.createRequest(sources, context.getQueueKey(), getWorkerId(), absent));
            }
        }

        private ListenableFuture<ProcessChunksResponse> routeRequest(ProcessChunksRequest request) {
            return relayGroup == null
                    ? sendRequest(request)
                    : Futures.transformAsync(
                            relayGroup.addRequest(getWorkerId(), request),
                            relayed -> relayed.map(Futures::immediateFuture).orElseGet(() -> sendRequest(request)),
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
