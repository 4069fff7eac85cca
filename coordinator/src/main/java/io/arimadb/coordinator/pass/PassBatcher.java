package io.arimadb.coordinator.pass;

import io.arimadb.common.Blocking;
import io.arimadb.coordinator.pass.PassRunner.PassResult;
import io.arimadb.model.series.TaskResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets the concurrent fits of a series share passes: one scan of the rows and one message per worker. Thread-safe. */
public final class PassBatcher {
    private static final int MAX_TASK_COUNT = 32;
    /** Keeps messages small when tasks carry the long states of seasonal models. */
    private static final long MAX_INPUT_VALUE_COUNT = 1 << 20;

    private final PassRunner runner;
    private final Duration collectionTimeout;
    private @Nullable Batch openBatch;
    private int participantCount;

    /** A pass starts when every participant has a task in it, or after {@code collectionTimeout}. */
    public PassBatcher(PassRunner runner, Duration collectionTimeout) {
        this.runner = runner;
        this.collectionTimeout = collectionTimeout;
    }

    public synchronized void addParticipant() {
        participantCount++;
    }

    public synchronized void removeParticipant() {
        participantCount--;
        closeBatchIfFull();
    }

    public TaskResult runTask(PassTask task, Consumer<PassReport> reportListener) {
        // Only evaluations share a scan. Other fits usually wait for a summary's result, so they would never join it.
        if (!task.task().isEvaluation()) {
            PassResult result = Blocking.awaitOrCancel(runner.startPass(List.of(task)));
            reportListener.accept(result.report());
            return result.results().getFirst();
        }
        Batch batch;
        int taskIndex;
        synchronized (this) {
            batch = openBatch;
            if (batch == null) {
                batch = new Batch();
                openBatch = batch;
                Thread.startVirtualThread(batch.result);
            }
            taskIndex = batch.tasks.size();
            batch.tasks.add(task);
            batch.waiterCount++;
            batch.inputValueCount +=
                    task.chunkInputs().stream().mapToLong(input -> input.length).sum();
            closeBatchIfFull();
        }
        try {
            PassResult result = Blocking.await(batch.result);
            reportListener.accept(result.report());
            return result.results().get(taskIndex);
        } finally {
            removeWaiter(batch);
        }
    }

    private void closeBatchIfFull() {
        Batch batch = openBatch;
        if (batch != null
                && (batch.tasks.size() >= Math.min(participantCount, MAX_TASK_COUNT)
                        || batch.inputValueCount >= MAX_INPUT_VALUE_COUNT)) {
            closeBatch(batch);
        }
    }

    private synchronized void closeBatch(Batch batch) {
        if (batch.equals(openBatch)) {
            openBatch = null;
            batch.closed.countDown();
        }
    }

    private synchronized void removeWaiter(Batch batch) {
        if (--batch.waiterCount == 0) {
            closeBatch(batch);
            batch.result.cancel(true);
        }
    }

    private final class Batch {
        final List<PassTask> tasks = new ArrayList<>();
        final CountDownLatch closed = new CountDownLatch(1);
        final FutureTask<PassResult> result = new FutureTask<>(this::run);
        long inputValueCount;
        int waiterCount;

        private PassResult run() throws InterruptedException {
            if (!closed.await(collectionTimeout.toNanos(), TimeUnit.NANOSECONDS)) {
                closeBatch(this);
            }
            return Blocking.awaitOrCancel(runner.startPass(tasks));
        }
    }
}
