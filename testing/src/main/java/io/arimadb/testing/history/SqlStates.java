package io.arimadb.testing.history;

import java.sql.SQLException;
import java.util.Set;

/** The meaning of errors, as docs/sql.md states it. */
final class SqlStates {
    static final String UNDEFINED_TABLE = "42P01";
    static final String DISK_FULL = "53100";

    /** The driver reports the first three when it cannot connect or loses its connection. */
    private static final Set<String> UNKNOWN_OUTCOME = Set.of("08001", "08003", "08006", "40003");

    private static final Set<String> REFUSED = Set.of("40001", "53000", DISK_FULL, "57P03");

    private SqlStates() {}

    static String getState(SQLException exception) {
        return String.valueOf(exception.getSQLState());
    }

    /** Returns the outcome of a transaction whose commit failed with {@code exception}. */
    static Outcome getCommitOutcome(SQLException exception) {
        return UNKNOWN_OUTCOME.contains(getState(exception)) ? Outcome.UNKNOWN : Outcome.ABORTED;
    }

    /** Returns whether a fault may cause {@code sqlState}. */
    static boolean isTransient(String sqlState) {
        return UNKNOWN_OUTCOME.contains(sqlState) || REFUSED.contains(sqlState);
    }
}
