package io.arimadb.sql.query;

import java.util.List;

/** The sessions of one coordinator, with the privileges of one of them. */
public interface SessionControl {
    int getProcessId();

    List<SessionActivity> listSessions();

    /**
     * Cancels the statement of a session, or terminates the session. Returns false if there is no such session, and
     * throws if it belongs to another user, unless the caller is an administrator.
     */
    boolean signalSession(int processId, boolean terminate);
}
