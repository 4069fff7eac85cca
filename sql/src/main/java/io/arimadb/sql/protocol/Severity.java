package io.arimadb.sql.protocol;

/** The severity of an error or notice. */
public enum Severity {
    NOTICE,
    WARNING,
    /** Ends the statement and its transaction. */
    ERROR,
    /** Ends the connection. */
    FATAL
}
