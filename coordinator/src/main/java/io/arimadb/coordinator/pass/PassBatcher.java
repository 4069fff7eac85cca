package io.arimadb.coordinator.pass;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.pass.PassRunner.PassResult;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Lets the concurrent fits of a series share passes: one scan of the rows and one message per worker. {@linkplain
 * ChunkTask#isPreparation Preparations} have a pass of their own, which runs first, so that the tasks that follow them
 * share the scan of those that needed none. Thread-safe.
 */
public final class PassBatcher {
    static final int MAX_TASK_COUNT = 32;

    /** Keeps messages small when tasks carry the long states of seasonal models. */
    private static final long MAX_INPUT_VALUE_COUNT = 1 << 20;

    /** Allows the states of all plain orders, however many chunks a series has. */
    private static final long MAX_INPUT_VALUES_PER_CHUNK = 256;

    /** A response has the results of at least one chunk, for all tasks. */
    private static final long MAX_CHUNK_RESULT_BYTES = 4 << 20;

    /** While other searches occupy the workers, waiting costs a scan nothing, and a second scan reads all rows again. */
    private static final int MAX_CONTENDED_TIMEOUT_COUNT = 5;

    /** In the order in which batches start. */
    private enum Kind {
        PREPARATION,
        SCAN
    }

    private final Function<List<PassTask>, ListenableFuture<PassResult>> passStarter;
    private final Duration collectionTimeout;
    private final BooleanSupplier areWorkersContended;
    private final Map<Kind, Batch> openBatches = new EnumMap<>(Kind.class);
    private volatile CountDownLatch latestPreparationEnded = new CountDownLatch(0);
    private int participantCount;
    private int runningSummaryCount;
    private long endedSummaryCount;

    /**
     * A pass starts when every participant has a task, or after {@code collectionTimeout}. If a scan times out
     * during a preparation, its timeout restarts once, at the end of that preparation. It also restarts while a
     * summary is computed, once after that, and a few times while {@code areWorkersContended} by other searches.
     */
    public PassBatcher(
            Function<List<PassTask>, ListenableFuture<PassResult>> passStarter,
            Duration collectionTimeout,
            BooleanSupplier areWorkersContended) {
        this.areWorkersContended = areWorkersContended;
        this.passStarter = passStarter;
        this.collectionTimeout = collectionTimeout;
    }

    public synchronized void addParticipant() {
        participantCount++;
    }

    public synchronized void removeParticipant() {
        participantCount--;
        closeBatchIfAllWait();
    }

    /**
     * Calls {@code action}, which computes a summary that some fits wait for. A scan that started meanwhile would delay each of its
     * round trips, and those fits would then need another scan.
     */
    public <T> T callSummary(Supplier<T> action) {
        synchronized (this) {
            runningSummaryCount++;
        }
        try {
            return action.get();
        } finally {
            synchronized (this) {
                runningSummaryCount--;
                endedSummaryCount++;
            }
        }
    }

    public TaskResult runTask(PassTask task, Consumer<PassReport> reportListener) {
        // Only evaluations share a scan. Other fits usually wait for a summary's result, so they would never join it.
        if (!task.task().isEvaluation()) {
            PassResult result = Blocking.awaitOrCancel(passStarter.apply(List.of(task)));
            reportListener.accept(result.report());
            return result.results().getFirst();
        }
        Batch batch;
        int taskIndex;
        synchronized (this) {
            batch = openBatches.computeIfAbsent(
                    task.task().isPreparation() ? Kind.PREPARATION : Kind.SCAN, this::startBatch);
            taskIndex = batch.tasks.size();
            batch.tasks.add(task);
            batch.waiterCount++;
            batch.inputValueCount +=
                    task.chunkInputs().stream().mapToLong(input -> input.length).sum();
            batch.maxInputValueCount = Math.max(
                    batch.maxInputValueCount,
                    MAX_INPUT_VALUES_PER_CHUNK * task.chunkInputs().size());
            TaskSize size = task.task().estimateSize(1, 0);
            batch.chunkResultBytes += size.sumBytes() + size.outputBytes();
            if (batch.tasks.size() >= MAX_TASK_COUNT
                    || batch.chunkResultBytes >= MAX_CHUNK_RESULT_BYTES
                    || batch.inputValueCount >= batch.maxInputValueCount) {
                closeBatch(batch);
            }
            closeBatchIfAllWait();
        }
        try {
            PassResult result = Blocking.await(batch.result);
            reportListener.accept(result.report());
            return result.results().get(taskIndex);
        } finally {
            removeWaiter(batch);
        }
    }

    private Batch startBatch(Kind kind) {
        Batch batch = new Batch(kind);
        if (kind == Kind.PREPARATION) {
            latestPreparationEnded = batch.ended;
        }
        Thread.startVirtualThread(() -> {
            batch.result.run();
            batch.ended.countDown();
        });
        return batch;
    }

    private void closeBatchIfAllWait() {
        int taskCount = openBatches.values().stream()
                .mapToInt(batch -> batch.tasks.size())
                .sum();
        if (taskCount >= participantCount) {
            openBatches.values().stream().findFirst().ifPresent(this::closeBatch);
        }
    }

    private synchronized void closeBatch(Batch batch) {
        if (openBatches.remove(batch.kind, batch)) {
            batch.closed.countDown();
        }
    }

    private synchronized long getEndedSummaryCount() {
        return endedSummaryCount;
    }

    private synchronized boolean hasRunSummarySince(long earlierEndedCount) {
        return runningSummaryCount > 0 || endedSummaryCount > earlierEndedCount;
    }

    private synchronized void removeWaiter(Batch batch) {
        if (--batch.waiterCount == 0) {
            closeBatch(batch);
            batch.result.cancel(true);
        }
    }

    private final class Batch {
        final Kind kind;
        final List<PassTask> tasks = new ArrayList<>();
        final CountDownLatch closed = new CountDownLatch(1);
        final CountDownLatch ended = new CountDownLatch(1);
        final FutureTask<PassResult> result = new FutureTask<>(this::run);
        long inputValueCount;
        long maxInputValueCount = MAX_INPUT_VALUE_COUNT;
        long chunkResultBytes;
        int waiterCount;

        Batch(Kind kind) {
            this.kind = kind;
        }

        private PassResult run() throws InterruptedException {
            if (!awaitClose() && kind == Kind.SCAN && latestPreparationEnded.getCount() > 0) {
                latestPreparationEnded.await();
                awaitClose();
            }
            closeBatch(this);
            return Blocking.awaitOrCancel(passStarter.apply(tasks));
        }

        private boolean awaitClose() throws InterruptedException {
            long endedCount;
            int contendedCount = 0;
            do {
                endedCount = getEndedSummaryCount();
                if (closed.await(collectionTimeout.toNanos(), TimeUnit.NANOSECONDS)) {
                    return true;
                }
            } while (hasRunSummarySince(endedCount)
                    || (areWorkersContended.getAsBoolean() && ++contendedCount < MAX_CONTENDED_TIMEOUT_COUNT));
            return false;
        }
    }
}
