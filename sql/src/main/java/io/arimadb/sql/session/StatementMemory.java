package io.arimadb.sql.session;

import io.arimadb.common.MemoryBudget;
import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.expression.SqlLimits;
import java.time.Duration;

/** Admits a session's large statements, and covers their text, tokens and syntax trees until the session is ready again. */
public final class StatementMemory implements AutoCloseable {
    /** A statement of this size never waits, so a user at the limit can still end a transaction or a session. */
    static final int SMALL_BYTES = 4 << 10;

    /** A third of this is live. Admitting more statements at once makes garbage collection pause for seconds. */
    private static final int HEAP_BYTES_PER_TOKEN = 300;

    private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(15);
    private static final int COPIES_OF_TEXT = 6;

    private final MemoryBudget.Reservation reservation;
    private final long maxByteCount;

    StatementMemory(MemoryBudget budget, UserIdentity user) {
        reservation = budget.openReservation(user, "a statement");
        // The estimate is an upper bound, so a statement that exceeds this runs alone instead of being refused.
        maxByteCount = budget.getMaxShareBytes() / 2;
    }

    /** Waits until a message or statement of {@code byteCount} can be read and parsed. */
    public void reserveForText(long byteCount) {
        long heapBytes = Math.min(
                maxByteCount,
                Math.min(byteCount, SqlLimits.MAX_TOKEN_COUNT) * HEAP_BYTES_PER_TOKEN + byteCount * COPIES_OF_TEXT);
        if (byteCount > SMALL_BYTES && heapBytes > reservation.getByteCount()) {
            reservation.close();
            // Admission needs headroom, or admitted statements would leave no memory for their own scans and writes.
            reservation.resize(heapBytes + heapBytes / 2, QUEUE_TIMEOUT);
            reservation.resize(heapBytes, Duration.ZERO);
        }
    }

    @Override
    public void close() {
        reservation.close();
    }
}
