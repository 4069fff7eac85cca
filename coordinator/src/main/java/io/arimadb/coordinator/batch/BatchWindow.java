package io.arimadb.coordinator.batch;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import com.google.common.collect.PeekingIterator;
import com.google.common.util.concurrent.ListenableFutureTask;
import com.google.common.util.concurrent.MoreExecutors;
import io.arimadb.common.Blocking;
import io.arimadb.common.IdleMemoryReclaimer;
import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.batch.BatchJob.Outcome;
import io.arimadb.coordinator.batch.BatchJob.TaskSize;
import io.arimadb.rpc.scheduler.Attempt;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The results of a {@link BatchJob} in the order of its inputs. For one consumer thread at a time, which also starts the tasks.
 *
 * <p>Consecutive series are stored on the same few workers. So while the consumer waits and a task slot is free, the window grows, until it
 * has a batch for every worker or the budget has no optional memory. Only then does a worker run a batch that it does not store.
 *
 * <p>Batches get the memory of their results in order, so the first never waits for a later one. An idle window keeps only the batch that is being read:
 * it drops the other results, and spills their inputs. See journal/nightly-forecast.md.
 */
final class BatchWindow<I, T> extends AbstractIterator<T> implements AutoCloseable {
    private static final Duration MEMORY_TIMEOUT = Duration.ofMinutes(1);

    /** A result as objects is at most this fraction of the same with its message and its rows. */
    private static final int RETAINED_BYTES_DIVISOR = 3;

    /** This fraction of the window stays free, so that the scan of its inputs keeps its page size when it resumes. */
    private static final int HEADROOM_DIVISOR = 4;

    private final BatchJob<I, T> job;
    private final PeekingIterator<I> unreadInputs;
    private final InputStack<I> spilledBatches;
    private final IntFunction<List<Integer>> holderFinder;
    private final TaskSize taskSize;
    private final int slotCount;
    private final LocalityQueue queue;
    private final MemoryBudget.Reservation reservation;
    private final IdleMemoryReclaimer.Timer idleTimer;

    /** By the index of their first input. */
    private final NavigableMap<Long, Batch> batches = new TreeMap<>();

    /** The batches whose results have no memory yet. */
    private final NavigableSet<Long> unreservedIndexes = new TreeSet<>();

    private final BlockingQueue<Batch> finishedBatches = new LinkedBlockingQueue<>();

    /** Those of the first batch that have not been returned. It is null until that batch has been reached. */
    private @Nullable Iterator<T> results;

    /** The inputs of all batches, and the results of the reserved ones. */
    private long windowBytes;

    private long nextIndex;
    private int runningCount;

    private final class Batch {
        final long index;
        final List<I> inputs;
        final long inputBytes;
        final long maxResultBytes;
        final long resultBytes;
        int ownerId = Attempt.NO_WORKER;
        boolean isFinished;

        @Nullable
        Future<List<Outcome<T>>> task;

        Batch(long index, List<I> inputs, long maxResultBytes, long resultBytes) {
            this.index = index;
            this.inputs = inputs;
            this.maxResultBytes = maxResultBytes;
            this.resultBytes = resultBytes;
            inputBytes = inputs.stream().mapToLong(job::estimateInputBytes).sum();
        }
    }

    /**
     * @param holderFinder returns the workers that store the series with an ordinal
     * @param slots has each worker's id once for each task that it can run
     */
    BatchWindow(
            BatchJob<I, T> job,
            Iterator<I> inputs,
            TaskSize taskSize,
            IntFunction<List<Integer>> holderFinder,
            List<Integer> slots,
            MemoryBudget.Reservation reservation,
            IdleMemoryReclaimer reclaimer,
            Path spillDirectory) {
        this.job = job;
        this.taskSize = taskSize;
        this.holderFinder = holderFinder;
        this.reservation = reservation;
        unreadInputs = Iterators.peekingIterator(inputs);
        spilledBatches = new InputStack<>(job, spillDirectory);
        slotCount = Math.max(1, slots.size());
        queue = new LocalityQueue(slots);
        idleTimer = reclaimer.createTimer(this::releaseLaterBatches, reservation::getByteCount);
    }

    @Override
    protected synchronized @Nullable T computeNext() {
        idleTimer.stop();
        try {
            while (results == null || !results.hasNext()) {
                if (results != null) {
                    results = null;
                    removeBatch(batches.firstEntry().getValue());
                }
                Batch first = waitForFirstBatch();
                if (first == null) {
                    close();
                    return endOfData();
                }
                results = Blocking.await(requireNonNull(first.task)).stream()
                        .map(Outcome::value)
                        .filter(Objects::nonNull)
                        .iterator();
            }
        } catch (RuntimeException e) {
            close();
            throw e;
        }
        idleTimer.start();
        return results.next();
    }

    /** Cancels the running tasks. */
    @Override
    public synchronized void close() {
        idleTimer.stop();
        List.copyOf(batches.values()).forEach(this::removeBatch);
        finishedBatches.clear();
        reservation.close();
        spilledBatches.close();
    }

    /** Returns null after the last batch. */
    private @Nullable Batch waitForFirstBatch() {
        while (true) {
            Blocking.checkInterrupted();
            while (finishedBatches.poll() instanceof BatchWindow<I, T>.Batch batch) {
                acceptOutcomes(batch);
            }
            startTasks();
            boolean readsBatch = runningCount < slotCount && canGrow();
            if (readsBatch) {
                readBatch();
                startTasks();
            }
            if (batches.isEmpty()) {
                return null;
            }
            if (batches.firstEntry().getValue().isFinished) {
                return batches.firstEntry().getValue();
            }
            if (!readsBatch) {
                try {
                    acceptOutcomes(finishedBatches.take());
                } catch (InterruptedException e) {
                    throw Blocking.toCanceled(e);
                }
            }
        }
    }

    private boolean canGrow() {
        return unreservedIndexes.isEmpty() && (!spilledBatches.isEmpty() || unreadInputs.hasNext());
    }

    private void readBatch() {
        List<I> inputs = spilledBatches.isEmpty() ? readInputs() : spilledBatches.popBatch();
        addBatch(new Batch(
                nextIndex, inputs, taskSize.maxResultBytes(), taskSize.maxResultBytes() / RETAINED_BYTES_DIVISOR));
        nextIndex += inputs.size();
    }

    /** Ends a batch early where a run of series with the same holders ends. Scattered series fill whole batches. */
    private List<I> readInputs() {
        List<I> inputs = new ArrayList<>();
        Set<Integer> holderIds = Set.copyOf(findHolders(requireNonNull(unreadInputs.peek())));
        inputs.add(unreadInputs.next());
        boolean isRun = true;
        while (inputs.size() < taskSize.inputCount() && unreadInputs.hasNext()) {
            if (isRun && !holderIds.containsAll(findHolders(requireNonNull(unreadInputs.peek())))) {
                if (inputs.size() > 1) {
                    break;
                }
                isRun = false;
            }
            inputs.add(unreadInputs.next());
        }
        return inputs;
    }

    private List<Integer> findHolders(I input) {
        int ordinal = job.findOrdinal(input);
        return ordinal < 0 ? List.of() : holderFinder.apply(ordinal);
    }

    /** The memory of a finished batch is part of what the caller has just removed. */
    private void addBatch(Batch batch) {
        batches.put(batch.index, batch);
        windowBytes += batch.inputBytes + (batch.isFinished ? batch.resultBytes : 0);
        if (!batch.isFinished) {
            unreservedIndexes.add(batch.index);
        }
    }

    private void removeBatch(Batch batch) {
        batches.remove(batch.index);
        windowBytes -= batch.inputBytes + (unreservedIndexes.remove(batch.index) ? 0 : batch.resultBytes);
        if (batch.task != null && !batch.isFinished) {
            batch.task.cancel(true);
            finishTask(batch);
        }
    }

    private void startTasks() {
        while (!unreservedIndexes.isEmpty() && reserveResults(getBatch(unreservedIndexes.first()))) {
            Batch batch = getBatch(unreservedIndexes.removeFirst());
            windowBytes += batch.resultBytes;
            queue.addBatch(batch.index, findHolders(batch.inputs.get(batch.inputs.size() / 2)));
        }
        reservation.shrinkTo(sumBytes(0));
        while (runningCount < slotCount
                && queue.pollLocalBatch()
                                .or(() -> canGrow() ? Optional.empty() : queue.stealBatch())
                                .orElse(null)
                        instanceof LocalityQueue.Assignment assignment) {
            startTask(getBatch(assignment.batchIndex()), assignment.ownerId());
        }
    }

    /** Waits only for the memory of the first batch, and holds none meanwhile. */
    private boolean reserveResults(Batch batch) {
        if (batch.index != batches.firstKey()) {
            long byteCount = sumBytes(1) + batch.resultBytes;
            return reservation.tryResizeOptional(byteCount + byteCount / HEADROOM_DIVISOR);
        }
        if (!reservation.tryResizeInShare(sumBytes(1) + batch.resultBytes)) {
            try {
                releaseLaterBatches();
                reservation.close();
            } catch (IOException e) {
                // Without disk space, the later batches keep their memory.
                Blocking.checkInterrupted();
            }
            reservation.resize(sumBytes(1) + batch.resultBytes, MEMORY_TIMEOUT);
        }
        return true;
    }

    /** Returns the size of the window with the tasks of its reserved batches, and of {@code addedCount} more. */
    private long sumBytes(int addedCount) {
        int reservedCount = batches.size() - unreservedIndexes.size() + addedCount;
        return windowBytes + taskSize.runningBytes() * Math.min(reservedCount, slotCount + 1);
    }

    private void startTask(Batch batch, int ownerId) {
        ListenableFutureTask<List<Outcome<T>>> task =
                ListenableFutureTask.create(() -> job.runBatch(batch.inputs, ownerId, batch.maxResultBytes));
        task.addListener(
                () -> {
                    if (!task.isCancelled()) {
                        finishedBatches.add(batch);
                    }
                },
                MoreExecutors.directExecutor());
        batch.task = task;
        batch.ownerId = ownerId;
        runningCount++;
        Thread.startVirtualThread(task);
    }

    private void finishTask(Batch batch) {
        batch.isFinished = true;
        runningCount--;
        queue.releaseSlot(batch.ownerId);
    }

    /** A failure is thrown when the consumer reaches its batch. */
    private void acceptOutcomes(Batch batch) {
        if (batch.isFinished) {
            // It has been removed.
            return;
        }
        finishTask(batch);
        Future<List<Outcome<T>>> task = requireNonNull(batch.task);
        if (task.state() == Future.State.SUCCESS
                && task.resultNow().stream().anyMatch(outcome -> outcome.deferredBytes() > 0)) {
            splitBatch(batch, task.resultNow());
        }
    }

    /** Replaces {@code batch} with its runs of finished inputs, and with batches of the deferred ones that have the size of their results. */
    private void splitBatch(Batch batch, List<Outcome<T>> outcomes) {
        removeBatch(batch);
        // The last finished part is removed last, so it takes the memory of all.
        long resultBytes = batch.resultBytes;
        for (int end = outcomes.size(), start; end > 0; end = start) {
            start = end - 1;
            long deferredBytes = outcomes.get(start).deferredBytes();
            while (start > 0
                    && (outcomes.get(start - 1).deferredBytes() > 0) == (deferredBytes > 0)
                    && deferredBytes + outcomes.get(start - 1).deferredBytes() <= taskSize.maxResultBytes()) {
                deferredBytes += outcomes.get(--start).deferredBytes();
            }
            Batch part = new Batch(
                    batch.index + start,
                    batch.inputs.subList(start, end),
                    deferredBytes,
                    deferredBytes > 0 ? deferredBytes : resultBytes);
            if (deferredBytes == 0) {
                part.task = CompletableFuture.completedFuture(outcomes.subList(start, end));
                part.isFinished = true;
                resultBytes = 0;
            }
            addBatch(part);
        }
    }

    /** Keeps only the first batch. After a failure, those that could not be spilled stay too. */
    private synchronized void releaseLaterBatches() throws IOException {
        try {
            while (batches.size() > 1) {
                Batch last = batches.lastEntry().getValue();
                spilledBatches.pushBatch(last.inputs);
                removeBatch(last);
                nextIndex = last.index;
            }
        } finally {
            queue.removeBatches(nextIndex);
            finishedBatches.removeIf(batch -> batch.isFinished);
            reservation.shrinkTo(sumBytes(0));
        }
    }

    private Batch getBatch(long index) {
        return requireNonNull(batches.get(index));
    }
}
