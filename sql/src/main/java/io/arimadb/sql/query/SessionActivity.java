package io.arimadb.sql.query;

import java.net.InetSocketAddress;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code pg_stat_activity}.
 *
 * @param details null if the session belongs to another user and the viewer is no administrator
 */
public record SessionActivity(
        int processId,
        String user,
        String applicationName,
        @Nullable Details details) {
    /** {@code query} is the running statement, or else the previous one. */
    public record Details(
            InetSocketAddress clientAddress,
            Instant sessionStartTime,
            @Nullable Instant transactionStartTime,
            @Nullable Instant queryStartTime,
            Instant stateChangeTime,
            String state,
            String query) {}
}
