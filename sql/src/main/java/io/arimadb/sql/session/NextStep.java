package io.arimadb.sql.session;

/** What the client has requested after the statement that is about to run. */
public enum NextStep {
    /** The end of the query string, or Sync, which commits an implicit transaction. */
    COMMIT,
    /** Another statement of the same transaction. */
    STATEMENT,
    /** Nothing yet, or a message that tells neither. */
    UNKNOWN
}
