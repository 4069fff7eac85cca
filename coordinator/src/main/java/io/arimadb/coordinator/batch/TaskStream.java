package io.arimadb.coordinator.batch;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import com.google.common.util.concurrent.ListenableFutureTask;
import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.common.Blocking;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The results of blocking tasks, of which a bounded number run ahead of the consumer. For one thread at a time. */
final class TaskStream<T> extends AbstractIterator<T> implements AutoCloseable {
    private final Iterator<Supplier<T>> tasks;
    private final int concurrency;
    private final Queue<Future<T>> startedTasks = new ArrayDeque<>();
    private final BlockingQueue<Future<T>> finishedTasks = new LinkedBlockingQueue<>();

    private TaskStream(Iterator<Supplier<T>> tasks, int concurrency) {
        this.tasks = tasks;
        this.concurrency = concurrency;
    }

    /** Closing the stream interrupts the running tasks. A slow task delays no other. */
    static <T> Stream<T> open(Iterator<Supplier<T>> tasks, int concurrency) {
        TaskStream<T> results = new TaskStream<>(tasks, concurrency);
        return Streams.stream(results).onClose(results::close);
    }

    @Override
    protected @Nullable T computeNext() {
        while (startedTasks.size() < concurrency && tasks.hasNext()) {
            ListenableFutureTask<T> task = ListenableFutureTask.create(tasks.next()::get);
            task.addListener(() -> finishedTasks.add(task), MoreExecutors.directExecutor());
            startedTasks.add(task);
            Thread.startVirtualThread(task);
        }
        if (startedTasks.isEmpty()) {
            return endOfData();
        }
        try {
            Future<T> next = finishedTasks.take();
            T result = Blocking.await(next);
            startedTasks.remove(next);
            return result;
        } catch (InterruptedException e) {
            throw Blocking.toCanceled(e);
        }
    }

    @Override
    public void close() {
        startedTasks.forEach(task -> task.cancel(true));
    }
}
