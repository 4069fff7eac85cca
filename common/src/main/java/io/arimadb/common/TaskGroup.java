package io.arimadb.common;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Blocking tasks on virtual threads, owned by one thread. Closing interrupts them and does not wait. */
public final class TaskGroup<T> implements AutoCloseable {
    private final CompletionService<T> completions = new ExecutorCompletionService<>(Thread::startVirtualThread);
    private final List<Future<T>> futures = new ArrayList<>();
    private int pendingCount;

    /** Applies {@code function} to all inputs at once and returns the results in order, or throws the first failure. */
    public static <I, T> List<T> mapConcurrently(Collection<I> inputs, Function<I, T> function) {
        if (inputs.size() == 1) {
            return List.of(function.apply(inputs.iterator().next()));
        }
        try (TaskGroup<T> group = new TaskGroup<>()) {
            inputs.forEach(input -> group.start(() -> function.apply(input)));
            while (group.getPendingCount() > 0) {
                Blocking.await(group.takeFinished());
            }
            return group.futures.stream().map(Future::resultNow).toList();
        }
    }

    /** As {@link #mapConcurrently(Collection, Function)}, in order and with at most {@code concurrency} calls at once. */
    public static <I, T> List<T> mapConcurrently(List<I> inputs, int concurrency, Function<I, T> function) {
        AtomicInteger nextIndex = new AtomicInteger();
        Map<Integer, T> results = new ConcurrentSkipListMap<>();
        mapConcurrently(Collections.nCopies(Math.min(concurrency, inputs.size()), results), _ -> {
            for (int i = nextIndex.getAndIncrement(); i < inputs.size(); i = nextIndex.getAndIncrement()) {
                results.put(i, function.apply(inputs.get(i)));
            }
            return results;
        });
        return List.copyOf(results.values());
    }

    public void start(Callable<T> task) {
        futures.add(completions.submit(task));
        pendingCount++;
    }

    /** Returns the number of started tasks that have not been taken. */
    public int getPendingCount() {
        return pendingCount;
    }

    /** Waits for the next task to finish. */
    public Future<T> takeFinished() {
        try {
            Future<T> future = completions.take();
            pendingCount--;
            return future;
        } catch (InterruptedException e) {
            throw Blocking.toCanceled(e);
        }
    }

    /** Returns the next finished task, or null if none finishes within {@code timeout}. */
    public @Nullable Future<T> pollFinished(Duration timeout) {
        try {
            Future<T> future = completions.poll(timeout.toNanos(), TimeUnit.NANOSECONDS);
            if (future != null) {
                pendingCount--;
            }
            return future;
        } catch (InterruptedException e) {
            throw Blocking.toCanceled(e);
        }
    }

    @Override
    public void close() {
        futures.forEach(future -> future.cancel(true));
    }
}
