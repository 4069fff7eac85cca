package io.arimadb.common;

import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import org.jspecify.annotations.Nullable;

/**
 * Runs CPU-bound tasks on a fixed set of platform threads, giving each queue key an equal share of their time.
 *
 * <p>The next task comes from the key that has used the least time. A key that was idle starts level with the least
 * served active key, so it is served next. Tasks are interrupted only within {@link #runCancelably}. One key runs at most {@code threadCount} tasks
 * at once, and there is one thread more, so that a short task need not wait for another key's long task to end.
 *
 * <p>The keys with {@link Priority#BATCH} leave that thread free, all together. While an interactive task is queued, they run one task at a
 * time, and for a tenth of the time: they may hold memory that interactive work waits for, so they must not starve.
 */
public final class FairExecutor implements AutoCloseable {
    private static final ScopedValue<Task<?>> CURRENT_TASK = ScopedValue.newInstance();

    private static final int INTERACTIVE_TO_BATCH_RATIO = 9;

    private final Map<Object, TaskQueue> queues = new HashMap<>();
    private final List<Thread> threads = new ArrayList<>();
    private final int threadCount;
    private final Map<Priority, Long> minimumUsedNanos = new EnumMap<>(Priority.class);
    private int runningBatchCount;

    /** The time that interactive tasks must run before a batch task overtakes one again. */
    private long batchDebtNanos;

    /** Whether the running batch task has overtaken an interactive one. */
    private boolean isBatchInDebt;

    private boolean closed;

    public FairExecutor(String threadName, int threadCount) {
        this.threadCount = threadCount;
        for (int i = 0; i <= threadCount; i++) {
            threads.add(Thread.ofPlatform().name(threadName + "-" + i).daemon().start(this::runTasks));
        }
    }

    public int getThreadCount() {
        return threadCount;
    }

    /**
     * Returns the processor time of the threads that run tasks of {@code queueKey}, or of all threads if none does. It stays
     * the same only while those tasks, or all, are blocked.
     */
    public synchronized long sumProcessorNanos(Object queueKey) {
        TaskQueue queue = queues.get(queueKey);
        return (queue == null || queue.runningThreads.isEmpty() ? threads : queue.runningThreads)
                .stream()
                        .mapToLong(thread -> ManagementFactory.getThreadMXBean().getThreadCpuTime(thread.threadId()))
                        .sum();
    }

    /** Queues a task. Canceling the returned future drops the task if it has not started. */
    public synchronized <T> CompletableFuture<T> submit(Object queueKey, Callable<T> callable) {
        CompletableFuture<T> future = new CompletableFuture<>();
        if (closed) {
            future.completeExceptionally(createShutdownException());
            return future;
        }
        TaskQueue queue = queues.computeIfAbsent(
                queueKey, key -> new TaskQueue(key, minimumUsedNanos.getOrDefault(Priority.ofQueueKey(key), 0L)));
        queue.tasks.add(new Task<>(queue, callable, future));
        notify();
        return future;
    }

    /** Runs a task and waits for it. After an interruption of the caller, a started task still runs to its end or to {@link #runCancelably}. */
    public <T> T call(Object queueKey, Callable<T> callable) {
        CompletableFuture<T> future = submit(queueKey, callable);
        try {
            return Blocking.await(future);
        } finally {
            future.cancel(false);
        }
    }

    /** Runs tasks in parallel and returns their results in order. A failure drops the tasks that have not started. */
    public <T> List<T> callAll(Object queueKey, List<? extends Callable<T>> callables) {
        List<CompletableFuture<T>> futures = new ArrayList<>();
        try {
            callables.forEach(callable -> futures.add(submit(queueKey, callable)));
            return futures.stream().map(Blocking::await).toList();
        } finally {
            futures.forEach(future -> future.cancel(false));
        }
    }

    /** Returns the queue key of the current task. A thread of no executor is its own key. */
    static Object getCurrentQueueKey() {
        return CURRENT_TASK.isBound() ? CURRENT_TASK.get().queue.key : Thread.currentThread();
    }

    /**
     * Runs a part of the current task, and interrupts it once the task's future is canceled. {@code computation} must use no channel,
     * which an interruption would close. On a thread of no executor, it simply runs.
     */
    public static void runCancelably(Runnable computation) {
        if (!CURRENT_TASK.isBound()) {
            computation.run();
            return;
        }
        FutureTask<?> part = new FutureTask<>(Executors.callable(computation));
        var _ = CURRENT_TASK.get().future.whenComplete((_, _) -> part.cancel(true));
        part.run();
        // A FutureTask delivers its interrupt before run returns, so none reaches a later task.
        var _ = Thread.interrupted();
        Blocking.await(part);
    }

    @Override
    public synchronized void close() {
        closed = true;
        queues.values()
                .forEach(queue ->
                        queue.tasks.forEach(task -> task.future.completeExceptionally(createShutdownException())));
        notifyAll();
    }

    private static ArimadbException createShutdownException() {
        return new ArimadbException(ErrorCode.UNAVAILABLE, "the process is shutting down");
    }

    private void runTasks() {
        while (runNextTask()) {}
    }

    /** A method of its own, so that the stack of an idle thread does not keep its last task and result reachable. */
    private boolean runNextTask() {
        Task<?> task = takeTask();
        if (task == null) {
            return false;
        }
        long startNanos = System.nanoTime();
        task.run();
        finishTask(task.queue, System.nanoTime() - startNanos);
        return true;
    }

    private synchronized @Nullable Task<?> takeTask() {
        while (!closed) {
            TaskQueue next = chooseQueue();
            if (next != null) {
                minimumUsedNanos.merge(next.priority, next.usedNanos, Math::max);
                next.runningThreads.add(Thread.currentThread());
                // Breaks ties with keys that arrive before this task is charged.
                next.usedNanos++;
                Task<?> task = next.tasks.remove();
                // A submission wakes one thread, which may have taken another task, or emptied the queue that batch
                // tasks yield to.
                if (queues.values().stream().anyMatch(queue -> !queue.tasks.isEmpty())) {
                    notify();
                }
                return task;
            }
            try {
                wait();
            } catch (InterruptedException e) {
                throw Blocking.toCanceled(e);
            }
        }
        return null;
    }

    /** The caller starts the next task of the returned queue. */
    private @Nullable TaskQueue chooseQueue() {
        TaskQueue interactive = findLeastServed(Priority.INTERACTIVE);
        boolean hasInteractiveTasks = queues.values().stream()
                .anyMatch(queue -> queue.priority == Priority.INTERACTIVE && !queue.tasks.isEmpty());
        boolean allowsBatch =
                hasInteractiveTasks ? runningBatchCount == 0 && batchDebtNanos == 0 : runningBatchCount < threadCount;
        TaskQueue batch = allowsBatch ? findLeastServed(Priority.BATCH) : null;
        if (batch == null) {
            return interactive;
        }
        runningBatchCount++;
        isBatchInDebt = hasInteractiveTasks;
        return batch;
    }

    private @Nullable TaskQueue findLeastServed(Priority priority) {
        TaskQueue next = null;
        for (TaskQueue queue : queues.values()) {
            if (queue.priority == priority
                    && !queue.tasks.isEmpty()
                    && queue.runningThreads.size() < threadCount
                    && (next == null || queue.usedNanos < next.usedNanos)) {
                next = queue;
            }
        }
        return next;
    }

    private synchronized void finishTask(TaskQueue queue, long elapsedNanos) {
        if (queue.priority == Priority.BATCH) {
            runningBatchCount--;
            batchDebtNanos += isBatchInDebt ? INTERACTIVE_TO_BATCH_RATIO * elapsedNanos : 0;
        } else {
            batchDebtNanos = Math.max(0, batchDebtNanos - elapsedNanos);
        }
        queue.usedNanos += elapsedNanos;
        queue.runningThreads.remove(Thread.currentThread());
        if (queue.runningThreads.isEmpty() && queue.tasks.isEmpty()) {
            queues.remove(queue.key);
        }
    }

    private static final class TaskQueue {
        final Object key;
        final Priority priority;
        final ArrayDeque<Task<?>> tasks = new ArrayDeque<>();
        final List<Thread> runningThreads = new ArrayList<>();
        long usedNanos;

        TaskQueue(Object key, long usedNanos) {
            this.key = key;
            priority = Priority.ofQueueKey(key);
            this.usedNanos = usedNanos;
        }
    }

    private record Task<T>(TaskQueue queue, Callable<T> callable, CompletableFuture<T> future) {
        void run() {
            if (future.isDone()) {
                return;
            }
            try {
                future.complete(ScopedValue.where(CURRENT_TASK, this).call(callable::call));
            } catch (Throwable e) {
                future.completeExceptionally(e);
            }
        }
    }
}
