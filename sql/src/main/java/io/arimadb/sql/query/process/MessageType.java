package io.arimadb.sql.query.process;

/**
 * The messages of one statement's connection. A request gets one {@link #RESULT} or {@link #ERROR}, before which the
 * query process may send requests of its own. Both ends are the same build, so the protocol has no version.
 */
enum MessageType {
    /** To the query process, first and without a result: the id by which standard input can cancel the statement. */
    IDENTIFY,
    /** To the query process: the SQL. The result is the columns. */
    DESCRIBE,
    /** To the query process: the SQL, the time zone and the seed of its random values. */
    EXECUTE,
    /** To the query process. The result is some rows, and none at the end. */
    FETCH,
    /** To the coordinator: a name. The result is its text. */
    GET_PARAMETER,
    /** To the coordinator: a name. The result is the source's index, its estimated row count and its columns. */
    BIND_SOURCE,
    /** To the coordinator: a source's index and column indexes. The result is the scan's index and if it has batches. */
    OPEN_SCAN,
    /** To the coordinator: a scan's index. The result is an encoded batch or some rows, and nothing at the end. */
    READ_SCAN,
    /** To the coordinator: the arguments of {@code SessionControl.signalSession}. The result is its result. */
    SIGNAL_SESSION,
    RESULT,
    /** An error code and a message. */
    ERROR
}
