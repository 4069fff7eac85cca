package io.arimadb.coordinator.pass;

import com.google.common.util.concurrent.ListenableFuture;
import io.arimadb.common.Blocking;
import io.arimadb.common.Memo;
import io.arimadb.coordinator.pass.PassRunner.PassResult;
import io.arimadb.model.series.ChunkTask;
import io.arimadb.model.series.TaskResult;
import io.arimadb.model.series.TaskSize;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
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
 * share the scan of those that needed none.
 *
 * <p>A thread's consecutive evaluations are its <i>rounds</i>. One that misses the pass of a round runs it in a pass of its own, and
 * the next round waits for it. See journal/search-rounds.md. Thread-safe.
 */
public final class PassBatcher {
    static final int MAX_TASK_COUNT = 32;

    /** Keeps messages small when tasks carry the long states of seasonal models. */
    private static final long MAX_INPUT_VALUE_COUNT = 1 << 20;

    /** Allows the boundaries of twelve plain orders with gaps, however many chunks a series has. */
    private static final long MAX_INPUT_VALUES_PER_CHUNK = 1024;

    /** A response has the results of at least one chunk, for all tasks. */
    private static final long MAX_CHUNK_RESULT_BYTES = 4 << 20;

    /** While other searches occupy the workers, waiting costs a scan nothing, and a second scan reads all rows again. */
    private static final int MAX_CONTENDED_TIMEOUT_COUNT = 5;

    /** A thread that begins to wait in a {@link Memo} notifies nobody. */
    private static final long POLL_NANOS = Duration.ofMillis(5).toNanos();

    /** In the order in which batches start. */
    private enum Kind {
        PREPARATION,
        SCAN
    }

    private final Function<List<PassTask>, ListenableFuture<PassResult>> passStarter;
    private final Duration collectionTimeout;
    private final boolean occupiesAllCores;
    private final BooleanSupplier areWorkersContended;
    private final Map<Kind, Batch> openBatches = new EnumMap<>(Kind.class);
    private final Set<Batch> runningBatches = new HashSet<>();
    private final Map<Thread, Integer> roundsByThread = new HashMap<>();
    private int participantCount;
    private int runningSummaryCount;

    /**
     * A pass starts when no participant can add a task to it, or after {@code collectionTimeout}. The timeout restarts while a summary or
     * a pass runs whose fits will probably join, once after that, and a few times while {@code areWorkersContended} by other searches.
     *
     * @param occupiesAllCores whether a pass leaves no core idle, so that a concurrent one would only slow it down
     */
    public PassBatcher(
            Function<List<PassTask>, ListenableFuture<PassResult>> passStarter,
            Duration collectionTimeout,
            boolean occupiesAllCores,
            BooleanSupplier areWorkersContended) {
        this.occupiesAllCores = occupiesAllCores;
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
                openBatches.values().forEach(Batch::restartTimeout);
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
            batch.threads.add(Thread.currentThread());
            batch.round = Math.max(batch.round, roundsByThread.getOrDefault(Thread.currentThread(), 0) + 1);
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
            removeThread(batch);
        }
    }

    private Batch startBatch(Kind kind) {
        Batch batch = new Batch(kind);
        Thread.startVirtualThread(batch.result);
        return batch;
    }

    private void closeBatchIfAllWait() {
        if (openBatches.isEmpty()) {
            return;
        }
        Batch first = openBatches.values().iterator().next();
        List<Thread> threads = new ArrayList<>();
        openBatches.values().forEach(batch -> threads.addAll(batch.threads));
        runningBatches.stream()
                .filter(batch -> batch.round >= first.round && !first.waitsFor(batch))
                .forEach(batch -> threads.addAll(batch.threads));
        if (threads.size() + Memo.countWaiters(threads) >= participantCount) {
            closeBatch(first);
        }
    }

    private void closeBatch(Batch batch) {
        if (openBatches.remove(batch.kind, batch)) {
            runningBatches.add(batch);
            batch.threads.forEach(thread -> roundsByThread.put(thread, batch.round));
            batch.closed.countDown();
        }
    }

    /** Closes the open {@code batch} if it should start. Returns the nanoseconds until the next check, or 0 once it has timed out. */
    private synchronized long checkBatch(Batch batch) {
        closeBatchIfAllWait();
        if (runningSummaryCount > 0
                || runningBatches.stream().anyMatch(batch::waitsFor)
                || (batch.kind == Kind.SCAN && openBatches.containsKey(Kind.PREPARATION))) {
            batch.restartTimeout();
            return Math.clamp(collectionTimeout.toNanos(), 1, POLL_NANOS);
        }
        return Math.clamp(batch.deadlineNanos - System.nanoTime(), 0, POLL_NANOS);
    }

    private synchronized void endBatch(Batch batch) {
        if (runningBatches.remove(batch)) {
            openBatches.values().stream().filter(open -> open.waitsFor(batch)).forEach(Batch::restartTimeout);
        }
    }

    private synchronized void removeThread(Batch batch) {
        batch.threads.remove(Thread.currentThread());
        if (batch.threads.isEmpty()) {
            closeBatch(batch);
            endBatch(batch);
            batch.result.cancel(true);
        }
    }

    private final class Batch {
        final Kind kind;
        final List<PassTask> tasks = new ArrayList<>();
        /** Those that wait for the result. */
        final List<Thread> threads = new ArrayList<>();

        final CountDownLatch closed = new CountDownLatch(1);
        final FutureTask<PassResult> result = new FutureTask<>(this::run);
        volatile long deadlineNanos;
        long inputValueCount;
        long maxInputValueCount = MAX_INPUT_VALUE_COUNT;
        long chunkResultBytes;
        /** The highest round of the threads. */
        int round;

        Batch(Kind kind) {
            this.kind = kind;
            restartTimeout();
        }

        void restartTimeout() {
            deadlineNanos = System.nanoTime() + collectionTimeout.toNanos();
        }

        /** Returns whether the fits of {@code running} will probably join this batch. No fit waits for the scan of a slow order. */
        boolean waitsFor(Batch running) {
            return running.kind == kind
                    ? occupiesAllCores
                            && running.round < round
                            && running.tasks.stream()
                                    .allMatch(task -> task.task().isLight())
                    : kind == Kind.SCAN;
        }

        private PassResult run() throws InterruptedException {
            try {
                awaitClose();
                return Blocking.awaitOrCancel(passStarter.apply(tasks));
            } finally {
                endBatch(this);
            }
        }

        private void awaitClose() throws InterruptedException {
            int contendedCount = 0;
            while (closed.getCount() > 0) {
                long waitNanos = checkBatch(this);
                if (waitNanos > 0) {
                    var _ = closed.await(waitNanos, TimeUnit.NANOSECONDS);
                } else if (areWorkersContended.getAsBoolean() && ++contendedCount < MAX_CONTENDED_TIMEOUT_COUNT) {
                    restartTimeout();
                } else {
                    synchronized (PassBatcher.this) {
                        closeBatch(this);
                    }
                }
            }
        }
    }
}
