package io.arimadb.coordinator.fragment;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.primitives.Ints;
import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.membership.WorkerLosses;
import io.arimadb.rpc.fragment.UnreadableSpoolException;
import io.arimadb.rpc.proto.FragmentTask;
import io.arimadb.rpc.proto.FragmentTaskResult;
import io.arimadb.rpc.scheduler.Attempt;
import io.arimadb.rpc.scheduler.Job;
import io.arimadb.rpc.scheduler.JobState;
import io.arimadb.rpc.scheduler.RetryPolicy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Runs the tasks of a fragment that have no result. A worker gets its next task when one ends, so a fast worker does more. */
final class FragmentJob implements Job {
    /** {@code DISK_FULL} is retried too, since another replica may have space. A lost input needs other tasks first. */
    static final RetryPolicy RETRY_POLICY = RetryPolicy.withBackoff(
            failure -> failure.isRetryable() && !(failure instanceof UnreadableSpoolException), Duration.ofSeconds(10));

    private final FragmentStatement statement;
    private final FragmentTask template;
    private final FragmentInput input;
    private final FragmentOutput output;

    /** The tasks that each worker is running. */
    private final SetMultimap<Integer, Integer> tasksByWorker = HashMultimap.create();

    /** The workers on which each task has failed, in the order of their last failures. */
    private final SetMultimap<Integer, Integer> failedWorkersByTask = LinkedHashMultimap.create();

    /** Only for the tasks that have failed. */
    private final Map<Integer, WorkerLosses> lossesByTask = new HashMap<>();

    private final FragmentHedges hedges = new FragmentHedges();

    /** By task, the candidates that were last found, or null. A task is skipped without a lookup while all of them are live and busy. */
    private final int[] @Nullable [] lastCandidates;

    /** Those that were live and not suspect at the last assignment. */
    private List<Integer> healthyIds = List.of();

    FragmentJob(FragmentStatement statement, FragmentTask template, FragmentInput input, FragmentOutput output) {
        this.statement = statement;
        this.template = template;
        this.input = input;
        this.output = output;
        lastCandidates = new int[input.getTaskCount()][];
    }

    @Override
    public int getTaskCount() {
        return input.getTaskCount();
    }

    @Override
    public boolean batchesAssignments() {
        return true;
    }

    @Override
    public boolean isDone(int taskIndex) {
        return output.hasResult(taskIndex);
    }

    @Override
    public List<? extends Attempt<?>> assignTasks(List<Integer> taskIndexes, JobState state) {
        Map<Integer, Integer> capacitiesByWorker = statement.getCapacitiesByWorker();
        List<Integer> liveIds = new ArrayList<>(capacitiesByWorker.keySet());
        hedges.setLiveWorkers(capacitiesByWorker.keySet());
        Collections.shuffle(liveIds, statement.getScheduler().getRandom());
        Set<Integer> suspectIds = liveIds.stream()
                .filter(id -> state.getAvoidedWorkerIds().contains(id)
                        || statement.isSuspect(id)
                        || statement.getScheduler().getHealth().isPenalized(id))
                .collect(Collectors.toSet());
        healthyIds = liveIds.stream().filter(id -> !suspectIds.contains(id)).toList();
        Predicate<Integer> hasCapacity = id -> tasksByWorker.get(id).size() < capacitiesByWorker.getOrDefault(id, 0);
        BitSet busyIds = new BitSet();
        liveIds.stream().filter(hasCapacity.negate()).forEach(busyIds::set);
        int openWorkerCount = liveIds.size() - busyIds.cardinality();
        List<TaskAttempt> attempts = new ArrayList<>();
        ArimadbException obstacle = null;
        for (int index = 0; index < taskIndexes.size() && openWorkerCount > 0; index++) {
            int taskIndex = taskIndexes.get(index);
            if (areAllBusy(lastCandidates[taskIndex], busyIds)) {
                continue;
            }
            try {
                Optional.ofNullable(lossesByTask.get(taskIndex)).ifPresent(WorkerLosses::checkSpareWorker);
            } catch (ArimadbException e) {
                obstacle = e;
                continue;
            }
            Optional<List<Integer>> holderIds = input.findCandidates(taskIndex);
            lastCandidates[taskIndex] = holderIds.map(Ints::toArray).orElse(null);
            List<Integer> candidates = holderIds.orElse(liveIds).stream()
                    .filter(id -> capacitiesByWorker.containsKey(id) && !tasksByWorker.containsEntry(id, taskIndex))
                    .toList();
            Optional<Integer> workerId =
                    removeIfOthersRemain(removeFailedWorkers(candidates, taskIndex), suspectIds::contains).stream()
                            .filter(hasCapacity)
                            .min(Comparator.comparingDouble(id ->
                                    (double) Math.max(tasksByWorker.get(id).size(), statement.countRunningTasks(id))
                                            / capacitiesByWorker.getOrDefault(id, 1)));
            if (workerId.isPresent()) {
                tasksByWorker.put(workerId.get(), taskIndex);
                attempts.add(new TaskAttempt(workerId.get(), taskIndex));
                if (!hasCapacity.test(workerId.get())) {
                    busyIds.set(workerId.get());
                    openWorkerCount--;
                }
            }
        }
        if (attempts.isEmpty() && tasksByWorker.keySet().stream().noneMatch(capacitiesByWorker::containsKey)) {
            state.postponeAssignment(
                    obstacle != null
                            ? obstacle
                            : new ArimadbException(
                                    ErrorCode.UNAVAILABLE, "no live worker can run a part of the statement"));
        }
        return attempts;
    }

    private static boolean areAllBusy(int @Nullable [] workerIds, BitSet busyIds) {
        if (workerIds == null) {
            return false;
        }
        for (int workerId : workerIds) {
            if (!busyIds.get(workerId)) {
                return false;
            }
        }
        return workerIds.length > 0;
    }

    /** If the task has failed on all {@code candidates}, returns the one whose failure is the oldest, so that they take turns. */
    private List<Integer> removeFailedWorkers(List<Integer> candidates, int taskIndex) {
        Set<Integer> failedIds = failedWorkersByTask.get(taskIndex);
        return failedIds.containsAll(candidates)
                ? failedIds.stream().filter(candidates::contains).limit(1).toList()
                : removeIfOthersRemain(candidates, failedIds::contains);
    }

    private static List<Integer> removeIfOthersRemain(List<Integer> workerIds, Predicate<Integer> predicate) {
        List<Integer> others = workerIds.stream().filter(predicate.negate()).toList();
        return others.isEmpty() ? workerIds : others;
    }

    private final class TaskAttempt implements Attempt<FragmentTaskResult> {
        private final int workerId;
        private final int taskIndex;
        private volatile boolean wasProbed;

        TaskAttempt(int workerId, int taskIndex) {
            this.workerId = workerId;
            this.taskIndex = taskIndex;
        }

        @Override
        public int getWorkerId() {
            return workerId;
        }

        @Override
        public List<Integer> getTaskIndexes() {
            return List.of(taskIndex);
        }

        @Override
        public ListenableFuture<FragmentTaskResult> startCall() {
            FragmentTask.Builder task = template.toBuilder();
            input.describeInput(taskIndex, task);
            WorkerLosses losses = lossesByTask.get(taskIndex);
            boolean needsProbe = losses != null && losses.needsProbe();
            return statement.getScheduler().startBlockingCall(() -> {
                if (needsProbe) {
                    statement.probeWorker(workerId);
                    wasProbed = true;
                }
                output.describeOutput(taskIndex, task);
                FragmentTaskResult result = statement.runTask(workerId, task.build());
                return output.receiveResult(taskIndex, result);
            });
        }

        @Override
        public void acceptResult(FragmentTaskResult result, long elapsedNanos) {
            tasksByWorker.remove(workerId, taskIndex);
            hedges.recordAnswer(workerId);
            if (isDone(taskIndex)) {
                return;
            }
            if (result.hasUnreadableWorkerId()) {
                statement.recordUnreadableSpool(workerId, result.getUnreadableWorkerId());
                throw new UnreadableSpoolException(result.getUnreadableWorkerId(), null);
            }
            hedges.recordSuccess(elapsedNanos);
            output.acceptResult(taskIndex, workerId, result);
        }

        /** Only a task that needs more targets or ordinals ends without a result, and their number is bounded. */
        @Override
        public boolean wasAssignmentOutdated() {
            return true;
        }

        @Override
        public void acceptFailure(ArimadbException failure) {
            tasksByWorker.remove(workerId, taskIndex);
            hedges.recordAnswer(workerId);
            if (!isDone(taskIndex)) {
                failedWorkersByTask.remove(taskIndex, workerId);
                failedWorkersByTask.put(taskIndex, workerId);
                lossesByTask
                        .computeIfAbsent(taskIndex, _ -> new WorkerLosses(statement.getMembership()))
                        .recordFailure(workerId, wasProbed, failure);
            }
        }

        @Override
        public long getHedgeDelayNanos(long elapsedNanos) {
            return statement.isLive(workerId)
                    ? hedges.getDelayNanos(workerId, elapsedNanos, this::hasIdleCandidate)
                    : 0;
        }

        @Override
        public boolean isHedgeSpeculative() {
            return statement.isLive(workerId) && hedges.areMostWorkersSlow();
        }

        private boolean hasIdleCandidate() {
            int[] candidateIds = lastCandidates[taskIndex];
            return healthyIds.stream()
                    .anyMatch(id -> !tasksByWorker.containsKey(id)
                            && (candidateIds == null || Ints.contains(candidateIds, id)));
        }
    }
}
