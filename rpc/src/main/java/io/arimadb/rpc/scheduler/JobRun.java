package io.arimadb.rpc.scheduler;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.SettableFuture;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The state machine of one {@link Job}. Its events, which are the ends of attempts and of timers, run one at a time;
 * those of different jobs run in parallel.
 *
 * <p>A task that is not done is either unassigned or belongs to one timely attempt. An attempt that ends or becomes a
 * straggler gives its tasks back. A straggler keeps running, and may still finish first.
 */
final class JobRun implements JobState {
    private static final Logger LOGGER = LoggerFactory.getLogger(JobRun.class);

    /** A check visits every running attempt, so the attempts that end within this time share one. */
    private static final long MIN_CHECK_DELAY_NANOS = Duration.ofMillis(10).toNanos();

    private static final long MAX_CHECK_DELAY_NANOS = Duration.ofMillis(200).toNanos();

    private static final Duration MAX_PROBE_INTERVAL = Duration.ofSeconds(5);
    private static final int MIN_PROBES_PER_TIMEOUT = 5;
    /** The first probe only gives the marker with which the second is compared. */
    private static final int PROBES_BEFORE_STALL = 3;

    private final Scheduler scheduler;
    private final Clock clock;
    private final WorkerHealth health;
    private final Job job;
    private final Backoff backoff;
    private final Executor events;
    private final SettableFuture<Job> completion = SettableFuture.create();
    private final Set<Call<?>> runningCalls = new LinkedHashSet<>();
    private final Set<Integer> avoidedWorkerIds = new HashSet<>();
    private final Multiset<Integer> timelyWorkerIds = HashMultiset.create();
    private final BitSet unassignedIndexes = new BitSet();
    private final Timer assignmentTimer = new Timer(this::assignTasks);
    private final Timer stragglerTimer = new Timer(this::hedgeStragglers);
    private final Timer stallTimer = new Timer(this::checkActivity);

    /** All tasks below this index are done. */
    private int doneIndexCount;

    private int hedgeRoundCount;
    private boolean isAssignmentQueued;
    /** When a task was last done, or a worker was last seen computing. */
    private long activityNanos;

    JobRun(Scheduler scheduler, Job job, Backoff backoff) {
        this.scheduler = scheduler;
        this.clock = scheduler.getClock();
        this.health = scheduler.getHealth();
        this.job = job;
        this.backoff = backoff;
        this.events = MoreExecutors.newSequentialExecutor(scheduler.getExecutor());
    }

    ListenableFuture<?> start() {
        unassignedIndexes.set(0, job.getTaskCount());
        completion.addListener(this::stopCalls, events);
        activityNanos = clock.getNanos();
        events.execute(() -> handleEvent(() -> {
            if (job.detectsStalls()) {
                stallTimer.expireWithin(getProbeIntervalNanos());
            }
            assignTasks();
        }));
        return completion;
    }

    @Override
    public Set<Integer> getAvoidedWorkerIds() {
        return Collections.unmodifiableSet(avoidedWorkerIds);
    }

    @Override
    public void clearAvoidedWorkers() {
        avoidedWorkerIds.clear();
    }

    @Override
    public int getTimelyWorkerCount() {
        return timelyWorkerIds.elementSet().size();
    }

    @Override
    public int getHedgeRoundCount() {
        return hedgeRoundCount;
    }

    @Override
    public void postponeAssignment(ArimadbException cause) {
        assignmentTimer.expireWithin(backoff.recordFailure(cause));
    }

    private void handleEvent(Runnable handler) {
        if (completion.isDone()) {
            return;
        }
        try {
            handler.run();
            if (isJobDone()) {
                backoff.recordProgress();
                runningCalls.stream().filter(call -> call.affectsHealth).forEach(Call::penalizeWorker);
                stopCalls();
                completion.set(job);
            }
        } catch (RuntimeException | Error e) {
            stopCalls();
            completion.setException(e);
        }
    }

    private boolean isJobDone() {
        while (doneIndexCount < job.getTaskCount() && job.isDone(doneIndexCount)) {
            doneIndexCount++;
        }
        return doneIndexCount == job.getTaskCount();
    }

    private void assignTasks() {
        List<Integer> taskIndexes = unassignedIndexes.stream()
                .filter(index -> !job.isDone(index))
                .boxed()
                .toList();
        unassignedIndexes.clear();
        if (taskIndexes.isEmpty()) {
            return;
        }
        taskIndexes.forEach(unassignedIndexes::set);
        List<Call<?>> calls = new ArrayList<>();
        for (Attempt<?> attempt : job.assignTasks(taskIndexes, this)) {
            attempt.getTaskIndexes().forEach(unassignedIndexes::clear);
            Call<?> call = new Call<>(attempt);
            runningCalls.add(call);
            timelyWorkerIds.add(attempt.getWorkerId());
            calls.add(call);
            call.result.addListener(() -> handleEvent(() -> finishCall(call)), events);
        }
        calls.forEach(call -> scheduleCheck(call.getNanosUntilHedge()));
    }

    private <R> void finishCall(Call<R> call) {
        removeCall(call);
        try {
            acceptResult(call, Objects.requireNonNull(Futures.getDone(call.result)));
        } catch (ExecutionException | CancellationException e) {
            acceptFailure(call, scheduler.decodeFailure(e));
        }
        if (!call.isStraggler) {
            releaseTasks(call);
        }
        if (!job.batchesAssignments()) {
            assignUnlessPostponed();
        } else if (!isAssignmentQueued) {
            isAssignmentQueued = true;
            events.execute(() -> handleEvent(this::assignUnlessPostponed));
        }
        if (getTimelyWorkerCount() > 0) {
            scheduleCheck(0);
        }
    }

    private void assignUnlessPostponed() {
        isAssignmentQueued = false;
        if (!unassignedIndexes.isEmpty() && !assignmentTimer.isRunning()) {
            assignTasks();
        }
    }

    private <R> void acceptResult(Call<R> call, R result) {
        call.attempt.acceptResult(result, call.getElapsedNanos());
        if (call.attempt.getTaskIndexes().stream().anyMatch(job::isDone)) {
            activityNanos = clock.getNanos();
            backoff.recordProgress();
            if (!call.isStraggler) {
                health.recordSuccess(call.attempt.getWorkerId());
            }
        } else if (!call.isStraggler && !call.attempt.wasAssignmentOutdated()) {
            postponeAssignment(new ArimadbException(
                    ErrorCode.INSUFFICIENT_RESOURCES,
                    "worker " + call.attempt.getWorkerId() + " completed none of its tasks"));
        }
    }

    private void acceptFailure(Call<?> call, ArimadbException failure) {
        LOGGER.debug("An attempt on worker {} failed: {}", call.attempt.getWorkerId(), failure.getMessage());
        backoff.checkRetryable(failure);
        avoidedWorkerIds.add(call.attempt.getWorkerId());
        if (failure instanceof NoResponseException) {
            call.penalizeWorker();
        }
        call.attempt.acceptFailure(failure);
        if (!call.isStraggler) {
            postponeAssignment(failure);
        }
    }

    private void hedgeStragglers() {
        List<Call<?>> stragglers = new ArrayList<>();
        for (Call<?> call : runningCalls) {
            if (!call.isStraggler) {
                long remainingNanos = call.getNanosUntilHedge();
                if (remainingNanos > 0) {
                    scheduleCheck(remainingNanos);
                } else {
                    stragglers.add(call);
                }
            }
        }
        for (Call<?> call : stragglers) {
            int workerId = call.attempt.getWorkerId();
            LOGGER.debug("Worker {} is a straggler after {} ms", workerId, call.getElapsedNanos() / 1_000_000);
            call.attempt.markAsStraggler();
            call.isStraggler = true;
            call.affectsHealth = !call.attempt.isHedgeSpeculative();
            timelyWorkerIds.remove(workerId);
            if (call.affectsHealth) {
                health.addStraggler(workerId);
            }
            avoidedWorkerIds.add(workerId);
            releaseTasks(call);
        }
        if (!stragglers.isEmpty()) {
            hedgeRoundCount++;
            assignTasks();
        }
    }

    /** A call that neither ends nor fails starts no outage, so its worker is asked whether it still computes. */
    private void checkActivity() {
        runningCalls.forEach(Call::startProbe);
        long stallNanos = clock.getNanos() - activityNanos;
        if (!runningCalls.isEmpty() && stallNanos >= PROBES_BEFORE_STALL * getProbeIntervalNanos()) {
            int workerId = runningCalls.iterator().next().attempt.getWorkerId();
            backoff.recordStall(
                    new ArimadbException(
                            ErrorCode.UNAVAILABLE,
                            "worker %d is not advancing on its request; check its disk and its memory"
                                    .formatted(workerId)),
                    Duration.ofNanos(stallNanos));
        }
        stallTimer.expireWithin(getProbeIntervalNanos());
    }

    private long getProbeIntervalNanos() {
        return Math.max(
                MIN_CHECK_DELAY_NANOS,
                Comparators.min(backoff.getTimeout().dividedBy(MIN_PROBES_PER_TIMEOUT), MAX_PROBE_INTERVAL)
                        .toNanos());
    }

    private void recordActivity() {
        activityNanos = clock.getNanos();
        backoff.recordActivity();
    }

    private void scheduleCheck(long delayNanos) {
        stragglerTimer.expireWithin(Math.clamp(delayNanos, MIN_CHECK_DELAY_NANOS, MAX_CHECK_DELAY_NANOS));
    }

    private void releaseTasks(Call<?> call) {
        for (int index : call.attempt.getTaskIndexes()) {
            unassignedIndexes.set(index, !job.isDone(index));
        }
    }

    private void removeCall(Call<?> call) {
        runningCalls.remove(call);
        call.probe.cancel(true);
        if (call.affectsHealth) {
            health.removeStraggler(call.attempt.getWorkerId());
        } else if (!call.isStraggler) {
            timelyWorkerIds.remove(call.attempt.getWorkerId());
        }
    }

    private void stopCalls() {
        assignmentTimer.cancel();
        stragglerTimer.cancel();
        stallTimer.cancel();
        for (Call<?> call : List.copyOf(runningCalls)) {
            removeCall(call);
            call.result.cancel(true);
        }
    }

    /** A started attempt. */
    private final class Call<R> {
        final Attempt<R> attempt;
        final long startNanos = clock.getNanos();
        final ListenableFuture<R> result;
        boolean isStraggler;

        /** Set for a straggler whose hedge is not speculative. */
        boolean affectsHealth;

        Future<?> probe = Futures.immediateVoidFuture();

        @Nullable
        Long marker;

        Call(Attempt<R> attempt) {
            this.attempt = attempt;
            this.result = attempt.startCall();
        }

        long getElapsedNanos() {
            return clock.getNanos() - startNanos;
        }

        long getNanosUntilHedge() {
            long elapsedNanos = getElapsedNanos();
            long minDelayNanos = TimeUnit.SECONDS.toNanos(Long.getLong(Scheduler.MIN_HEDGE_DELAY_PROPERTY, 0));
            return Math.max(attempt.getHedgeDelayNanos(elapsedNanos), minDelayNanos) - elapsedNanos;
        }

        void startProbe() {
            if (probe.isDone()) {
                attempt.startActivityProbe().ifPresentOrElse(this::watchProbe, JobRun.this::recordActivity);
            }
        }

        private void watchProbe(ListenableFuture<Long> response) {
            probe = response;
            response.addListener(() -> handleEvent(() -> acceptProbe(response)), events);
        }

        private void acceptProbe(Future<Long> response) {
            if (response.state() == Future.State.SUCCESS) {
                if (marker != null && !marker.equals(response.resultNow())) {
                    recordActivity();
                }
                marker = response.resultNow();
            }
        }

        void penalizeWorker() {
            health.recordFailure(attempt.getWorkerId());
        }
    }

    /** Runs an event once, at the earliest time that was requested since it last ran. */
    private final class Timer {
        private final Runnable handler;
        private @Nullable ListenableFuture<?> expiry;
        private long expiryNanos;

        Timer(Runnable handler) {
            this.handler = handler;
        }

        boolean isRunning() {
            return expiry != null;
        }

        void expireWithin(long delayNanos) {
            long requestedNanos = clock.getNanos() + delayNanos;
            if (expiry != null && expiryNanos - requestedNanos <= 0) {
                return;
            }
            cancel();
            ListenableFuture<?> started = clock.startTimer(delayNanos);
            expiry = started;
            expiryNanos = requestedNanos;
            started.addListener(() -> expire(requestedNanos), events);
        }

        void cancel() {
            if (expiry != null) {
                expiry.cancel(false);
                expiry = null;
            }
        }

        private void expire(long requestedNanos) {
            if (expiry != null && expiry.isDone() && expiryNanos == requestedNanos) {
                expiry = null;
                handleEvent(handler);
            }
        }
    }
}
