package io.arimadb.testing.history;

import java.util.List;
import java.util.Map;
import java.util.Set;

/** One request of a client, with its reply. */
sealed interface Event {
    /** Returns the name of the table that the request concerns. Names are never reused. */
    String table();

    /** {@code interval} starts before the statement that commits. */
    record Write(String table, Interval interval, Change change, Outcome outcome) implements Event {}

    record Drop(String table, Interval interval, Outcome outcome) implements Event {}

    /** A read of all rows, whose markers were {@code changeIds}. */
    record Scan(String table, Interval interval, Set<Integer> changeIds, long rowCount, long checksum)
            implements Event {}

    /** {@code interval} spans all attempts up to the first reply. */
    record Submission(String table, Interval interval, String requestId, long searchId, SearchSpec spec)
            implements Event {}

    /** The reply to a submission, a repeated submission, a wait or a query on {@code arima_fits}. */
    record Poll(String table, Interval interval, String requestId, List<ObservedFit> fits) implements Event {}

    /** A distinct row of {@code arima_iterations}. */
    record Pass(String table, long fitId, long chunkCount, long rowCount) implements Event {}

    /** The row ids that {@code SELECT} returned with {@code condition}, and those that {@code DELETE} then removed. */
    record Deletion(String table, String condition, Set<Long> selectedIds, Set<Long> removedIds, long reportedCount)
            implements Event {}

    /**
     * A statement on the table of {@link KeyedWorkload}, which appends {@code id} to the rows that it writes.
     *
     * @param interval spans the whole transaction
     * @param rowCount the count of the statement's tag, {@link #DUPLICATE_KEY} after that error, or 0 after another one
     */
    record KeyedWrite(
            String table, Interval interval, int id, Kind kind, Set<RowKey> keys, Outcome outcome, long rowCount)
            implements Event {
        static final long DUPLICATE_KEY = -1;

        enum Kind {
            INSERT,
            DO_NOTHING,
            UPSERT,
            UPDATE
        }

        @Override
        public String toString() {
            return "%s %d of %d keys on %s, %s during %s".formatted(kind, id, keys.size(), table, outcome, interval);
        }
    }

    /** A read of all rows of the table of {@link KeyedWorkload}, each with the ids of its writes in their order. */
    record KeyedScan(String table, Interval interval, List<Map.Entry<RowKey, List<Integer>>> rows) implements Event {}

    record RowKey(int meter, long time) {}

    /** Not a request: a node's disk was full during {@code interval}. */
    record FullDisk(Interval interval) implements Event {
        @Override
        public String table() {
            return "";
        }
    }

    record Failure(String table, Interval interval, String sqlState, String message) implements Event {}

    /** An operation that must succeed, and was given up. */
    record Timeout(String table, String message) implements Event {}
}
