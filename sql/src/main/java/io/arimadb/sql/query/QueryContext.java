package io.arimadb.sql.query;

import io.arimadb.coordinator.catalog.UserIdentity;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.Transaction;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Map;

/** The session in which a query runs. Methods are called only on the thread that calls the engine. */
public interface QueryContext {
    UserIdentity getUserIdentity();

    ZoneId getTimeZone();

    /** Returns the value of {@code now()}, which is the same for all statements of a transaction. */
    Instant getTransactionStartTime();

    /** Returns the session's transaction, and begins it if necessary. A query that reads no table does not call this. */
    Transaction getTransaction();

    /** Opens a scan of {@code view}. A session first queues behind its user's other statements that read tables. */
    default io.arimadb.coordinator.table.RowCursor scanRows(ReadView view, ScanRequest request) {
        return view.scanRows(request);
    }

    /** Returns whether all statements of the transaction must read one snapshot. */
    default boolean isRepeatableRead() {
        return false;
    }

    /** Throws unless the search path lets {@code relationName}, which has no schema, refer to a table or view. */
    default void checkUnqualifiedName(String relationName) {}

    /** Returns the catalog's name for {@code name}, which has no schema: that of the session's temporary table, or else {@code name}. */
    default String resolveTableName(String name) {
        return name;
    }

    /** Returns the catalog's name for a temporary table {@code name} that the session is about to create. */
    default String reserveTemporaryName(String name) {
        throw new UnsupportedOperationException("only a session has temporary tables");
    }

    /** Returns whether {@code tableName} is a result of {@link #reserveTemporaryName}. */
    default boolean isReservedName(String tableName) {
        return false;
    }

    /** Returns whether {@link #reserveTemporaryName} has been called. */
    default boolean hasTemporarySchema() {
        return false;
    }

    /** Returns the run-time parameters that SHOW ALL lists, by name. */
    Map<String, String> getSettings();

    /** Returns the text of each open cursor and named portal, by name. */
    default Map<String, String> getCursorQueries() {
        return Map.of();
    }

    /** Returns the relations, by name, that the running statement gives to its own queries. The statement changes the map. */
    default Map<String, InputRows> getInputRows() {
        return Map.of();
    }

    SessionControl getSessionControl();

    /** Records a change that took effect outside the transaction, which a later error must not deny. */
    default void recordCommittedChange(String description) {}

    /** Sends a NOTICE to the client immediately. */
    void sendNotice(String message);

    /** As {@link #sendNotice}, for a message that bears on the result. A session sends it as a WARNING. */
    default void sendWarning(String message) {
        sendNotice(message);
    }
}
