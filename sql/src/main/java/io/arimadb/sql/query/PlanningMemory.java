package io.arimadb.sql.query;

import io.arimadb.common.MemoryBudget;
import io.arimadb.expression.SqlLimits;
import java.util.function.Function;

/**
 * The memory of one compilation, which grows with its syntax trees and its translation. It never waits while it holds bytes: a
 * compilation that cannot grow is abandoned, waits for all that it needs, and starts again.
 */
public final class PlanningMemory {
    /** A compilation of this size never waits, so a user at the limit can still run small queries. */
    private static final long SMALL_BYTES = 1 << 20;

    /** A translated expression is copied into its clause, its query and the message to the query process. */
    private static final int BYTES_PER_TRANSLATED_CHAR = 6;

    private final MemoryBudget.Reservation reservation;
    private long keptBytes;
    private long translatedLength;

    /** Passes through the compiler, which catches only {@link io.arimadb.common.ArimadbException}. */
    private static final class ShortageException extends RuntimeException {
        private static final long serialVersionUID = 1;

        private final long requiredBytes;

        ShortageException(long requiredBytes) {
            super("the compilation needs " + requiredBytes + " bytes");
            this.requiredBytes = requiredBytes;
        }
    }

    private PlanningMemory(MemoryBudget.Reservation reservation) {
        this.reservation = reservation;
    }

    /** Returns the result of {@code compilation}, which may run several times, and so must have no side effect. */
    public static <T> T runCompilation(MemoryBudget budget, Object user, Function<PlanningMemory, T> compilation) {
        try (MemoryBudget.Reservation reservation = budget.openReservation(user, "planning a query")) {
            while (true) {
                try {
                    return compilation.apply(new PlanningMemory(reservation));
                } catch (ShortageException e) {
                    reservation.close();
                    reservation.resize(e.requiredBytes, SqlLimits.MEMORY_TIMEOUT);
                }
            }
        }
    }

    /** Reserves {@code byteCount} more until the end of the compilation. A negative count lets later objects use these bytes. */
    public void addBytes(long byteCount) {
        keptBytes += byteCount;
        reserveTemporaryBytes(0);
    }

    /** Reserves {@code byteCount} more, for objects whose bytes the next call may use again. */
    public void reserveTemporaryBytes(long byteCount) {
        long requiredBytes = keptBytes + translatedLength * BYTES_PER_TRANSLATED_CHAR + byteCount;
        if (requiredBytes <= reservation.getByteCount()) {
            return;
        }
        // The margin bounds the number of resizes, and of repeated compilations.
        long grantedBytes = requiredBytes + requiredBytes / 8;
        if (requiredBytes <= SMALL_BYTES) {
            reservation.forceResize(grantedBytes);
        } else if (!reservation.tryResizeByEviction(grantedBytes)) {
            throw new ShortageException(grantedBytes);
        }
    }

    public long getKeptBytes() {
        return keptBytes;
    }

    public long getTranslatedLength() {
        return translatedLength;
    }

    /** Reserves for the {@code length} characters of SQL that the running translation holds. */
    public void setTranslatedLength(long length) {
        translatedLength = length;
        reserveTemporaryBytes(0);
    }
}
