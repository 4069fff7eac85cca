package io.arimadb.sql.query;

import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;

/**
 * How a query calls {@code pg_cancel_backend} or {@code pg_terminate_backend}. A query computes rows ahead of those that
 * are fetched, so it may signal sessions only if the client is certain to fetch their rows.
 */
public enum SignalUse {
    NONE,
    /** The first row of the result needs all calls. */
    FIRST_ROW,
    EACH_ROW;

    /** Throws unless a client may fetch none of the rows. */
    public void checkCursor() {
        checkSupported(this == NONE, "in a cursor");
    }

    /** Throws unless a client may fetch only the first rows. */
    public void checkRowLimit() {
        checkSupported(this != EACH_ROW, "for each row of a portal with a row limit");
    }

    private static void checkSupported(boolean isSupported, String position) {
        if (!isSupported) {
            throw new ArimadbException(
                    ErrorCode.FEATURE_NOT_SUPPORTED,
                    "pg_cancel_backend and pg_terminate_backend are not supported %s; run a plain SELECT count(pg_terminate_backend(pid)) FROM (query) s"
                            .formatted(position));
        }
    }
}
