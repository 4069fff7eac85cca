package io.arimadb.coordinator.table;

import io.arimadb.coordinator.catalog.Grant;
import io.arimadb.coordinator.catalog.Privilege;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.proto.BlockTarget;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SeriesSpecMessage;
import io.arimadb.rpc.proto.StoredCatalog;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of writes that take effect together, in statement order, at the commit. Reads are READ COMMITTED until
 * {@link #holdSnapshot}, and include the transaction's own writes.
 *
 * <p>{@link #append}, {@link #reserveBlock} and {@link #addBlock} may be called from many threads at once. Other methods
 * are called by one thread at a time, after those calls have returned. A change needs its {@link Privilege}, both when
 * it is made and at the commit. After any failure, the caller aborts the transaction or
 * rolls back to a savepoint.
 */
public interface Transaction extends AutoCloseable {
    /** Creates a table that the transaction's user owns, or throws {@code DUPLICATE_TABLE}. */
    default void createTable(String tableName, TableSchema schema) {
        createTable(tableName, schema, 0);
    }

    /** Creates a table that holds a fit id; see {@link io.arimadb.coordinator.catalog.TableIdentity#searchIdentity}. */
    void createTable(String tableName, TableSchema schema, long searchIdentity);

    void dropTable(String tableName);

    void truncateTable(String tableName);

    /** The table keeps its id, its grants and its searches. A concurrent transaction that writes it fails at its commit. */
    void renameTable(String tableName, String newName);

    /**
     * Drops a table in favor of one that this transaction has created and filled with the same rows, series and further columns. That
     * one takes the name, the owner, the grants and the searches. Call it in the {@link #runOnOneSnapshot} that has read the rows.
     */
    void replaceTable(String tableName, String successorName);

    /** Throws {@code DUPLICATE_TABLE} if a table has the view's name, or unless {@code mayReplace} a view. */
    void createView(StoredView view, boolean mayReplace);

    void dropView(String viewName);

    /** Adds or removes {@code grants}, which only the table's owner and administrators may do. */
    void changeGrants(String tableName, Collection<Grant> grants, boolean isGranted);

    /**
     * Returns the schema that {@link #append} expects, or throws {@code UNDEFINED_TABLE} or
     * {@code INSUFFICIENT_PRIVILEGE}. Only the first call for a table and privilege reads the catalog.
     */
    TableSchema getWritableSchema(String tableName, Privilege privilege);

    /**
     * Buffers rows that have all columns of the table. Full blocks are written in the background, and this call blocks
     * while too many are in flight. A write failure is thrown by a later call, at the latest by {@link #commit}.
     */
    void append(String tableName, RowBatch rows);

    /**
     * Ends a statement that has appended rows, and throws {@code UNIQUE_VIOLATION} if they violate the table's primary key.
     * Without this call, the next read of the table or the commit does so.
     */
    void checkKeys(String tableName);

    /** As {@link #checkKeys(String)}, where {@code search} may check the blocks that have been written since the last check. */
    void checkKeys(String tableName, KeySearch search);

    /** Returns an encoder that knows the table's series so far, for the keys of blocks that workers write. */
    KeyEncoder createKeyEncoder(String tableName);

    BlockClient getBlockClient();

    /** Returns a version that the cluster has reached. Makes no remote call. */
    ClusterVersion getClusterVersion();

    /** Returns the table's dictionary with {@code ids}, each a Long or a String, for the keys of blocks that workers write. */
    SeriesDictionary addSeries(String tableName, List<?> ids);

    /**
     * Starts a DELETE or, if {@code addsRows}, an UPDATE, within {@link #runOnOneSnapshot}. A row of the editor identifies a
     * selected row by all its columns if {@code hasOldValues}, and otherwise by its primary key, which can end in an {@link
     * AmbiguousKeyException}. For an UPDATE, all columns of the new row follow.
     */
    RowEditor startUpdate(String tableName, boolean addsRows, boolean hasOldValues);

    /**
     * Starts an INSERT ... ON CONFLICT into a table with a primary key, within {@link #runOnOneSnapshot}. The editor's rows
     * have all columns of the table.
     *
     * @param action null for DO NOTHING
     */
    UpsertEditor startUpsert(String tableName, @Nullable ConflictAction action);

    /** As {@link #deleteRanges}, for the rows of all series whose time lies in one of the disjoint {@code times}. */
    long deleteTimes(String tableName, List<TimeRange> times);

    /**
     * Deletes the rows that have one of {@code keys}, and returns their count. It also works on blocks that are lost;
     * see {@link DeletionCounter}.
     */
    long deleteRanges(String tableName, KeyRangeSet keys);

    /**
     * Creates a table for {@code series} and has the workers fill it.
     *
     * @param progressListener receives the number of rows written so far, on the calling thread
     */
    void generateTable(String tableName, SeriesSpecMessage series, LongConsumer progressListener);

    /**
     * Reserves an id and replicas for a block that a worker will write. A block that is never passed to
     * {@link #addBlock} is garbage-collected, so a retry reserves a new one.
     */
    BlockTarget reserveBlock(String tableName);

    /** As {@link #reserveBlock}, for a task that writes up to {@code count} blocks. All have the same replicas. */
    List<BlockTarget> reserveBlocks(String tableName, int count);

    /** Returns a thread-safe function that does as {@link #reserveBlock} for the worker with the given id, on that worker's own replica set if possible. */
    IntFunction<BlockTarget> createBlockReserver();

    /** Spares the check of the rows and blocks that were added to the table since the last one. The caller knows that their keys are new and distinct. */
    void markKeysChecked(String tableName);

    /** Adds a block that a worker has written to a target from {@link #reserveBlock}. An empty block is ignored. */
    void addBlock(String tableName, WrittenBlock block);

    /** Reverts {@link #addBlock} for {@code blocks}, which become garbage. Returns false, without a change, if one is part of a statement already. */
    boolean tryRemoveBlocks(String tableName, Set<BlockId> blocks);

    /** Returns whether a view that was opened now would have the table. */
    boolean hasTable(String tableName);

    /** Returns whether this transaction has created the table or changed its rows. Makes no remote call. */
    boolean hasWritten(String tableName);

    /** Returns whether this transaction has changed nothing. */
    boolean isEmpty();

    /**
     * Returns the tables as of now, with this transaction's writes. One statement uses one view. It throws as {@link #commit} does if
     * those writes conflict with a commit that the view would include, and so does a removal or an edit of the table concerned.
     */
    ReadView openView();

    /**
     * Returns once all rows are durable on {@code replication_factor} live workers and the commit record is durable on a
     * majority of coordinators. After a failure other than {@code OUTCOME_UNKNOWN}, nothing was committed. It fails with
     * {@code SERIALIZATION_FAILURE} if a delete, truncate or drop would remove other rows than it has read, and
     * with {@code UNIQUE_VIOLATION} if another transaction has committed an appended key.
     */
    void commit();

    /**
     * Commits a transaction of one DELETE, TRUNCATE or DROP statement whose result the client has not seen. The statement
     * counts as executed at the commit, so concurrent writes do not conflict with it, unless it has also read a table
     * in {@link #runOnOneSnapshot}.
     *
     * @return the number of rows that {@link #deleteRanges} has removed, if those writes may have changed it
     */
    OptionalLong commitSingleRemoval();

    /**
     * Creates a table of a restore, and ends the appends to the preceding one. It reads no catalog state and releases the
     * preceding table's buffer, so a restore's cost is linear in the number of tables. The rows' keys are not checked, so that
     * a table that was backed up with a duplicate key is restored whole.
     */
    void createRestoredTable(TableSnapshot emptyTable);

    /** Logs outcomes of the searches that {@link #commitRestore} will publish, so that the caller need not keep them. */
    void stageRestoredOutcomes(List<FitOutcome> outcomes);

    /** As {@link #commit}, together with the users, searches and table definitions of {@code backup}. */
    void commitRestore(StoredCatalog backup);

    /** Runs {@code statement}, whose views and removals all read one state of the tables. */
    <T> T runOnOneSnapshot(Supplier<T> statement);

    /** Makes all later views and removals read the tables as of the first call, plus this transaction's writes. */
    void holdSnapshot();

    /**
     * Marks the writes so far. The index of a savepoint is the number of those before it. It does not throw a write
     * failure, which drivers do not expect here; every later read, write and commit throws it instead.
     */
    void addSavepoint();

    /** Discards the writes and the savepoints after the savepoint at {@code index}, which remains. */
    void rollBackToSavepoint(int index);

    /** Forgets the savepoint at {@code index} and all later ones, and keeps their writes. */
    void releaseSavepoint(int index);

    /** Discards the writes. Does nothing after a commit or an abort, and never throws. */
    void abort();

    @Override
    default void close() {
        abort();
    }
}
