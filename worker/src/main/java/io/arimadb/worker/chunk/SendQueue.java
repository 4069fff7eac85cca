package io.arimadb.worker.chunk;

import io.arimadb.common.MemoryBudget;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Bounds the rows that a worker slices and sends at once, however many peers ask. It is separate from the worker's budget,
 * whose holders wait for their peers' rows: a holder of this queue waits only for a compute thread and for the network.
 * Thread-safe.
 */
final class SendQueue {
    /** An eighth of the heap. */
    private static final int BUDGET_DIVISOR = 4;

    /** Every holder ends soon, so this is a safeguard. */
    private static final Duration QUEUE_TIMEOUT = Duration.ofMinutes(10);

    private final MemoryBudget capacity;
    private final Duration sendTimeout;

    /** A response leaves the queue after {@code sendTimeout}, so that a paused receiver does not block the others. */
    SendQueue(MemoryBudget workerBudget, Duration sendTimeout) {
        capacity = new MemoryBudget(workerBudget.getCapacityBytes() / BUDGET_DIVISOR);
        this.sendTimeout = sendTimeout;
    }

    /** Returns a slot of no bytes. Each {@code queueKey} has its own share. */
    Slot openSlot(String queueKey) {
        return new Slot(capacity.openStepReservation(queueKey, "sending rows"));
    }

    /** The memory of one response. */
    final class Slot implements AutoCloseable {
        private final MemoryBudget.Reservation reservation;

        private Slot(MemoryBudget.Reservation reservation) {
            this.reservation = reservation;
        }

        long getByteCount() {
            return reservation.getByteCount();
        }

        /** Waits until {@code byteCount} is free. A request beyond the largest share waits for an empty queue. */
        void reserveBytes(long byteCount) {
            reservation.resize(Math.min(byteCount, capacity.getMaxShareBytes()), QUEUE_TIMEOUT);
        }

        /** Releases all but the {@code responseBytes} that remain until the response is written. */
        void startSending(long responseBytes) {
            reservation.shrinkTo(responseBytes);
            CompletableFuture.delayedExecutor(sendTimeout.toNanos(), TimeUnit.NANOSECONDS, Runnable::run)
                    .execute(this::close);
        }

        @Override
        public void close() {
            reservation.close();
        }
    }
}
