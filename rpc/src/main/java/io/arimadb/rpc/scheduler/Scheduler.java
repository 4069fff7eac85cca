package io.arimadb.rpc.scheduler;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ListenableFuture;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.rpc.scheduler.QuorumJob.Candidate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Assigns, hedges and retries the remote calls of one process, with one view of worker health. Thread-safe.
 *
 * <p>Time, randomness and threads come from the arguments alone, so a simulation replays a run from its seed.
 */
public final class Scheduler {
    /**
     * The system property with the seconds before which no attempt, even of a running job, is hedged. It lets a test check a
     * placement or count work exactly on a loaded machine. It is 0 by default, since every stopped or slow worker would
     * otherwise delay each job this long (journal/exact-work-counts.md).
     */
    public static final String MIN_HEDGE_DELAY_PROPERTY = "arimadb.minHedgeDelaySeconds";

    private final Clock clock;
    private final RandomGenerator random;
    private final Executor executor;
    private final Function<Throwable, ArimadbException> failureDecoder;
    private final WorkerHealth health;

    /**
     * @param random must be thread-safe unless {@code executor} has one thread
     * @param executor runs events and blocking calls, never within its own {@code execute} method
     * @param failureDecoder interprets the transport's failures
     */
    public Scheduler(
            Clock clock,
            RandomGenerator random,
            Executor executor,
            Function<Throwable, ArimadbException> failureDecoder) {
        this.clock = clock;
        this.random = random;
        this.executor = executor;
        this.failureDecoder = failureDecoder;
        this.health = new WorkerHealth(clock);
    }

    /** Waits for all futures, and gives their results or the first failure. {@link Futures#allAsList} logs the others. */
    public static <T> ListenableFuture<List<T>> collectResults(
            Collection<? extends ListenableFuture<? extends T>> futures) {
        return Futures.whenAllComplete(futures)
                .call(
                        () -> {
                            List<T> results = new ArrayList<>();
                            for (Future<? extends T> future : futures) {
                                results.add(Futures.getDone(future));
                            }
                            return results;
                        },
                        MoreExecutors.directExecutor());
    }

    public Clock getClock() {
        return clock;
    }

    public RandomGenerator getRandom() {
        return random;
    }

    public Executor getExecutor() {
        return executor;
    }

    public WorkerHealth getHealth() {
        return health;
    }

    /** Returns a future that succeeds once every task is done. Canceling it cancels the running attempts. */
    public ListenableFuture<?> startJob(Job job, RetryPolicy policy) {
        return new JobRun(this, job, new Backoff(policy, clock, random)).start();
    }

    /** Waits for {@link #startJob}, and cancels the job if the calling thread is interrupted. */
    public void runJob(Job job, RetryPolicy policy) {
        await(startJob(job, policy));
    }

    /** Applies the blocking {@code function} to all inputs at once on the executor, and returns the results in order. */
    public <I, T> List<T> mapConcurrently(Collection<I> inputs, Function<I, T> function) {
        List<ListenableFuture<T>> calls = inputs.stream()
                .map(input -> startBlockingCall(() -> function.apply(input)))
                .toList();
        try {
            // Futures.allAsList would log every failure after the first as severe.
            Futures.inCompletionOrder(calls).forEach(this::await);
            return calls.stream().map(Future::resultNow).toList();
        } finally {
            calls.forEach(call -> call.cancel(true));
        }
    }

    /** Waits for {@code future}, and cancels it if the calling thread is interrupted. */
    @CanIgnoreReturnValue
    public <T> T await(ListenableFuture<T> future) {
        clock.advanceUntilDone(future);
        return Blocking.awaitOrCancel(future);
    }

    /** Runs {@code call} on the executor. Canceling the future interrupts it. */
    public <T> ListenableFuture<T> startBlockingCall(Callable<T> call) {
        return Futures.submit(call, executor);
    }

    /** Returns a future that ends with {@code future}, or succeeds after {@code timeout}. */
    public ListenableFuture<?> startTimeout(ListenableFuture<?> future, Duration timeout) {
        return Futures.inCompletionOrder(List.<ListenableFuture<?>>of(future, clock.startTimer(timeout.toNanos())))
                .getFirst();
    }

    /** Repeats {@code operation} on the calling thread until it succeeds or {@code policy} gives up. */
    public <T> T callWithRetries(RetryPolicy policy, Supplier<T> operation) {
        Backoff backoff = new Backoff(policy, clock, random);
        while (true) {
            try {
                T result = operation.get();
                backoff.recordProgress();
                return result;
            } catch (ArimadbException e) {
                Blocking.checkInterrupted();
                await(clock.startTimer(backoff.recordFailure(e)));
            }
        }
    }

    /**
     * Returns the first result of an idempotent call on {@code workerIds}, of which penalized ones are tried last. The
     * next worker starts when a call fails with a retryable error, or after {@code hedgeDelay} without a result.
     *
     * @param call blocks, and has its own deadline
     * @throws ArimadbException the first failure that is not retryable, or the last one if all workers fail
     */
    public <T> T callAnyWorker(List<Integer> workerIds, Duration hedgeDelay, IntFunction<T> call) {
        Set<Integer> penalizedIds =
                workerIds.stream().filter(health::isPenalized).collect(Collectors.toSet());
        return callAnyCandidate(
                workerIds.stream()
                        .sorted(Comparator.comparing(penalizedIds::contains))
                        .map(workerId -> createCandidate(workerId, () -> call.apply(workerId)))
                        .toList(),
                hedgeDelay);
    }

    /** As {@link #callAnyWorker}, in the given order, for targets whose health is not tracked. */
    public <C, T> T callAnyTarget(List<C> targets, Duration hedgeDelay, Function<C, T> call) {
        return callAnyCandidate(
                Lists.transform(targets, target -> createCandidate(Attempt.NO_WORKER, () -> call.apply(target))),
                hedgeDelay);
    }

    /** Returns a candidate that makes {@code blockingCall} on the executor. */
    public <T> Candidate<T> createCandidate(int workerId, Callable<T> blockingCall) {
        return new Candidate<>(workerId, () -> startBlockingCall(blockingCall));
    }

    ArimadbException decodeFailure(Throwable failure) {
        return failureDecoder.apply(failure);
    }

    private <T> T callAnyCandidate(List<Candidate<T>> candidates, Duration hedgeDelay) {
        QuorumJob<T> job = new QuorumJob<>(candidates, 1, hedgeDelay);
        runJob(job, RetryPolicy.withoutBackoff(ArimadbException::isRetryable));
        return job.getResults().getFirst();
    }
}
