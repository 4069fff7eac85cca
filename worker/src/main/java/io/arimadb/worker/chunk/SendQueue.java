package io.arimadb.worker.chunk;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.arimadb.common.Blocking;
import io.arimadb.common.MemoryBudget;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the rows that a worker slices and sends at once, however many peers ask. It is separate from the worker's budget,
 * whose holders wait for their peers' rows: a holder of this queue waits only for a compute thread and for the network.
 * Thread-safe.
 *
 * <p>An overdue response moves to a second pool of the same size if that has room, and its receiver gets no further one until
 * it has been written. So the second pool holds all responses of a paused receiver, which then blocks no other.
 */
final class SendQueue {
    /** An eighth of the heap. */
    private static final int BUDGET_DIVISOR = 4;

    /** Every holder ends soon, so this is a safeguard. */
    private static final Duration QUEUE_TIMEOUT = Duration.ofMinutes(10);

    private final MemoryBudget workerBudget;
    private final MemoryBudget capacity;
    private final Duration sendTimeout;

    /** Has a receiver once for each of its overdue responses. */
    private final Multiset<Object> overdueReceivers = HashMultiset.create();

    private long overduePoolBytes;

    /** A response is overdue after {@code sendTimeout}. */
    SendQueue(MemoryBudget workerBudget, Duration sendTimeout) {
        capacity = new MemoryBudget(workerBudget.getCapacityBytes() / BUDGET_DIVISOR);
        this.workerBudget = workerBudget;
        this.sendTimeout = sendTimeout;
    }

    /** Returns a slot of no bytes. Each {@code queueKey} has its own share, and {@code receiver} identifies a connection. */
    Slot openSlot(String queueKey, Object receiver) {
        return new Slot(capacity.openStepReservation(queueKey, "sending rows"), receiver);
    }

    private synchronized boolean hasOverdueResponse(Object receiver) {
        return overdueReceivers.contains(receiver);
    }

    private synchronized void waitForOverdueResponses(Object receiver) {
        try {
            while (hasOverdueResponse(receiver)) {
                wait();
            }
        } catch (InterruptedException e) {
            throw Blocking.toCanceled(e);
        }
    }

    /** The memory of one response. */
    final class Slot implements AutoCloseable {
        private final MemoryBudget.Reservation reservation;
        private final Object receiver;
        private boolean isOverdue;
        private boolean isClosed;

        /** This slot's part of {@link #overduePoolBytes}. */
        private long movedBytes;

        private Slot(MemoryBudget.Reservation reservation, Object receiver) {
            this.reservation = reservation;
            this.receiver = receiver;
        }

        long getByteCount() {
            return reservation.getByteCount();
        }

        /** Waits until {@code byteCount} is free. A request beyond the largest share waits for an empty queue, and is then charged in full. */
        void reserveBytes(long byteCount) {
            workerBudget.checkStepFitsHeap("sending rows", byteCount);
            do {
                reservation.close();
                waitForOverdueResponses(receiver);
                reservation.resize(Math.min(byteCount, capacity.getMaxShareBytes()), QUEUE_TIMEOUT);
            } while (hasOverdueResponse(receiver));
            reservation.forceResize(byteCount);
        }

        /** Releases all but the {@code responseBytes} that remain until the response is written. */
        void startSending(long responseBytes) {
            reservation.shrinkTo(responseBytes);
            CompletableFuture.delayedExecutor(sendTimeout.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(() -> handleSendTimeout(responseBytes));
        }

        @Override
        public void close() {
            synchronized (SendQueue.this) {
                if (isOverdue && !isClosed) {
                    overduePoolBytes -= movedBytes;
                    overdueReceivers.remove(receiver);
                    SendQueue.this.notifyAll();
                }
                isClosed = true;
            }
            reservation.close();
        }

        /** A response that exceeds the second pool moves there alone. */
        private void handleSendTimeout(long responseBytes) {
            synchronized (SendQueue.this) {
                if (isClosed) {
                    return;
                }
                if (!isOverdue) {
                    isOverdue = true;
                    overdueReceivers.add(receiver);
                }
                if (overduePoolBytes > 0 && overduePoolBytes + responseBytes > capacity.getCapacityBytes()) {
                    startSending(responseBytes);
                    return;
                }
                movedBytes = responseBytes;
                overduePoolBytes += responseBytes;
            }
            reservation.close();
        }
    }
}
