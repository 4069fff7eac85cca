package io.arimadb.coordinator.table;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.storage.RowBatch;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * Commits concurrent transactions that each append a few rows to one table as one <i>batch</i>, with one block and one record. A batch has one
 * user and one table, so its outcome is that of each transaction. The thread of its first transaction commits it, and those that arrive
 * meanwhile form the next batch. Thread-safe.
 */
final class GroupCommitter {
    /** The limit of one transaction's rows. */
    static final int MAX_TRANSACTION_BYTES = 64 << 10;

    private static final int MAX_BATCH_BYTES = 1 << 20;
    /** A batch that takes longer, as with a paused worker, no longer delays the next one. */
    private static final Duration MAX_QUEUE_DELAY = Duration.ofMillis(100);
    /** How long an interrupted transaction still waits for the outcome of a record that may have been sent. */
    private static final Duration INTERRUPTED_TIMEOUT = Duration.ofSeconds(1);

    /** A transaction whose batch was discarded this often gets a batch of its own, which no other transaction can cancel. */
    private static final int MAX_DISCARD_COUNT = 2;

    private final Writer writer;
    private final Duration maxQueueDelay;
    private final Lock lock = new ReentrantLock();
    private final Map<Key, Queue> queuesByKey = new HashMap<>();

    /** Commits rows as one transaction. */
    interface Writer {
        /**
         * Runs {@code precondition} once the rows are durable, and sends no record if it throws.
         *
         * @param table the oldest of the transactions' versions
         */
        void commitRows(UserIdentity user, TableSnapshot table, RowBatch rows, Runnable precondition);
    }

    private record Key(UserIdentity user, long tableId) {}

    private enum Stage {
        QUEUED,
        WRITING,
        COMMITTING,
        ENDED
    }

    private final class Request {
        final TableSnapshot table;
        final RowBatch rows;
        final Condition change = lock.newCondition();
        Stage stage = Stage.QUEUED;
        int discardCount;

        @Nullable
        RuntimeException failure;

        Request(TableSnapshot table, RowBatch rows) {
            this.table = table;
            this.rows = rows;
        }
    }

    private static final class Queue {
        final Deque<Request> requests = new ArrayDeque<>();
        int runningBatchCount;
        /** Whether the latest batch has yet to make its block durable. */
        boolean isWriting;

        long lastStartNanos;

        /** The block of one batch is written while the record of the previous one is replicated. */
        boolean canStartBatch() {
            return runningBatchCount == 0 || (runningBatchCount == 1 && !isWriting);
        }
    }

    GroupCommitter(Writer writer) {
        this(writer, MAX_QUEUE_DELAY);
    }

    @VisibleForTesting
    GroupCommitter(Writer writer, Duration maxQueueDelay) {
        this.writer = writer;
        this.maxQueueDelay = maxQueueDelay;
    }

    /** Returns once {@code rows} are committed, or throws as {@link Transaction#commit} does. With a primary key, their keys are unused in {@code table}. */
    void commitRows(UserIdentity user, TableSnapshot table, RowBatch rows) {
        Key key = new Key(user, table.id());
        Request request = new Request(table, rows);
        Queue queue = enqueueRequest(key, request);
        for (List<Request> batch; !(batch = waitForBatch(key, queue, request)).isEmpty(); ) {
            commitBatch(key, queue, batch);
        }
        if (request.failure != null) {
            throw request.failure;
        }
    }

    /** Returns the number of transactions that are in no batch yet. */
    @VisibleForTesting
    int getQueuedCount() {
        lock.lock();
        try {
            return queuesByKey.values().stream()
                    .mapToInt(queue -> queue.requests.size())
                    .sum();
        } finally {
            lock.unlock();
        }
    }

    private Queue enqueueRequest(Key key, Request request) {
        lock.lock();
        try {
            Queue queue = queuesByKey.computeIfAbsent(key, _ -> new Queue());
            queue.requests.add(request);
            return queue;
        } finally {
            lock.unlock();
        }
    }

    /** Returns the batch that the calling thread must commit, or an empty list once {@code request} has ended. */
    private List<Request> waitForBatch(Key key, Queue queue, Request request) {
        lock.lock();
        try {
            while (request.stage != Stage.ENDED) {
                if (Thread.currentThread().isInterrupted()) {
                    cancelRequest(key, queue, request);
                } else if (!request.equals(queue.requests.peek())) {
                    waitForChange(request, Long.MAX_VALUE);
                } else {
                    long delayNanos = queue.lastStartNanos + maxQueueDelay.toNanos() - System.nanoTime();
                    if (queue.canStartBatch() || delayNanos <= 0) {
                        return startBatch(key, queue);
                    }
                    waitForChange(request, delayNanos);
                }
            }
            return List.of();
        } finally {
            lock.unlock();
        }
    }

    @SuppressWarnings("WaitNotInLoop") // The caller has the loop.
    private static void waitForChange(Request request, long timeoutNanos) {
        try {
            var _ = request.change.awaitNanos(timeoutNanos);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Ends an interrupted request, unless the record that is being sent gives it another stage in time. */
    private void cancelRequest(Key key, Queue queue, Request request) {
        if (request.stage != Stage.COMMITTING) {
            queue.requests.remove(request);
            endRequest(request, Blocking.toCanceled(new InterruptedException()));
            advanceQueue(key, queue);
        } else if (!Uninterruptibles.awaitUninterruptibly(request.change, INTERRUPTED_TIMEOUT)
                && request.stage == Stage.COMMITTING) {
            endRequest(
                    request,
                    new ArimadbException(
                            ErrorCode.OUTCOME_UNKNOWN,
                            "the change may or may not be committed: the operation was canceled"));
        }
    }

    private List<Request> startBatch(Key key, Queue queue) {
        List<Request> batch = new ArrayList<>();
        for (long byteCount = 0; byteCount < MAX_BATCH_BYTES && canJoinBatch(batch, queue.requests.peek()); ) {
            Request request = queue.requests.remove();
            request.stage = Stage.WRITING;
            batch.add(request);
            byteCount += request.rows.getByteSize();
        }
        queue.runningBatchCount++;
        queue.isWriting = true;
        queue.lastStartNanos = System.nanoTime();
        advanceQueue(key, queue);
        return batch;
    }

    /** The requests of a discarded batch are not exposed to the cancellations of those that have arrived since. */
    private static boolean canJoinBatch(List<Request> batch, @Nullable Request request) {
        return request != null
                && (batch.isEmpty()
                        || (request.discardCount == batch.getFirst().discardCount
                                && request.discardCount < MAX_DISCARD_COUNT));
    }

    private void commitBatch(Key key, Queue queue, List<Request> batch) {
        TableSnapshot table = Collections.min(
                Lists.transform(batch, request -> request.table), Comparator.comparingLong(TableSnapshot::version));
        RuntimeException failure = null;
        try {
            RowBatch.Builder rows = RowBatch.builder(table.schema().getColumnTypes());
            batch.forEach(request -> rows.appendRows(request.rows, 0, request.rows.getRowCount()));
            writer.commitRows(key.user(), table, rows.build(), () -> sealBatch(key, queue, batch));
        } catch (RuntimeException e) {
            failure = e;
        } catch (Error e) {
            failure =
                    new ArimadbException(ErrorCode.OUTCOME_UNKNOWN, "the change may or may not be committed: " + e, e);
            throw e;
        } finally {
            endBatch(key, queue, batch, failure);
        }
    }

    /** From now on, a cancellation cannot keep a request's rows out of the table. */
    private void sealBatch(Key key, Queue queue, List<Request> batch) {
        lock.lock();
        try {
            if (batch.stream().anyMatch(request -> request.stage == Stage.ENDED)) {
                throw new BatchCanceledException();
            }
            batch.forEach(request -> request.stage = Stage.COMMITTING);
            queue.isWriting = false;
            advanceQueue(key, queue);
        } finally {
            lock.unlock();
        }
    }

    /** A canceled batch has sent no record, so its other requests return to the front of the queue. */
    private void endBatch(Key key, Queue queue, List<Request> batch, @Nullable RuntimeException failure) {
        boolean isFirstCanceled = failure instanceof ArimadbException e && e.getCode() == ErrorCode.QUERY_CANCELED;
        lock.lock();
        try {
            if (isFirstCanceled) {
                endRequest(batch.getFirst(), failure);
            }
            for (Request request : batch.reversed()) {
                if (request.stage == Stage.ENDED) {
                    continue;
                }
                if (isFirstCanceled || failure instanceof BatchCanceledException) {
                    request.stage = Stage.QUEUED;
                    request.discardCount++;
                    queue.requests.addFirst(request);
                    request.change.signal();
                } else {
                    endRequest(request, failure);
                }
            }
            queue.runningBatchCount--;
            advanceQueue(key, queue);
        } finally {
            lock.unlock();
        }
    }

    private static void endRequest(Request request, @Nullable RuntimeException failure) {
        request.stage = Stage.ENDED;
        request.failure = failure;
        request.change.signal();
    }

    /** Wakes the first queued request, which starts the next batch, or removes an idle queue. */
    private void advanceQueue(Key key, Queue queue) {
        Request first = queue.requests.peek();
        if (first != null) {
            first.change.signal();
        } else if (queue.runningBatchCount == 0) {
            queuesByKey.remove(key, queue);
        }
    }

    /** A request was canceled while the block with its rows was being written. */
    private static final class BatchCanceledException extends RuntimeException {
        private static final long serialVersionUID = 1;
    }
}
