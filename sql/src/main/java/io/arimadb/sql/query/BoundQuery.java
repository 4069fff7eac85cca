package io.arimadb.sql.query;

/** A query with its parameter values and its snapshot of the tables. It has called no function yet. */
public interface BoundQuery extends AutoCloseable {
    /** As {@link PreparedQuery#execute}. Call it at most once. Closing the cursor also closes this query. */
    RowCursor execute();

    /** Releases the snapshot of a query that will not be executed. */
    @Override
    void close();
}
