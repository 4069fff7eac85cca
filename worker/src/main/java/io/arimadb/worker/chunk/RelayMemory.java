package io.arimadb.worker.chunk;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.common.MemoryBudget;

/**
 * The part of a worker's budget, at most a third, that holds what it forwards for others. It refuses instead of waiting:
 * relays that waited for each other could deadlock, and a failed relay is bypassed. Thread-safe.
 */
final class RelayMemory {
    private static final String USER = "(relays)";

    private final MemoryBudget budget;

    RelayMemory(MemoryBudget budget) {
        this.budget = budget;
    }

    /** Returns an allocation of no bytes. */
    Allocation openAllocation() {
        return new Allocation();
    }

    /** Unlike a reservation, it stays empty once it is closed, when canceled calls may still deliver responses. */
    final class Allocation implements AutoCloseable {
        private final MemoryBudget.Reservation reservation = budget.openReservation(USER, "a relay");
        private boolean isClosed;

        private Allocation() {}

        /** Throws {@code UNAVAILABLE} unless {@code byteCount} more bytes are free. */
        void addBytes(long byteCount) {
            synchronized (RelayMemory.this) {
                if (isClosed
                        || budget.getUserBytes(USER) + byteCount > budget.getMaxStepBytes()
                        || !reservation.tryResizeByEviction(reservation.getByteCount() + byteCount)) {
                    throw new ArimadbException(
                            ErrorCode.UNAVAILABLE,
                            "a relay has no memory for %d bytes: it holds %d of at most %d"
                                    .formatted(byteCount, budget.getUserBytes(USER), budget.getMaxStepBytes()));
                }
            }
        }

        /** Hands {@code byteCount} of this allocation's bytes to {@code target}, or releases them if that is closed. */
        void moveBytes(Allocation target, long byteCount) {
            synchronized (RelayMemory.this) {
                if (!target.isClosed) {
                    target.reservation.forceResize(target.reservation.getByteCount() + byteCount);
                }
                reservation.shrinkTo(Math.max(0, reservation.getByteCount() - byteCount));
            }
        }

        @Override
        public void close() {
            synchronized (RelayMemory.this) {
                isClosed = true;
                reservation.close();
            }
        }
    }
}
