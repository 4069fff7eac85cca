package io.arimadb.coordinator.catalog;

import com.google.common.collect.Streams;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.SeriesIds;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.UndoCommand;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import java.util.ArrayList;
import java.util.List;

/**
 * Refuses new tables and searches once the catalog would take too much of the heap. The check precedes the log, so every log
 * replays as it did, and a catalog beyond the limit still starts and accepts all other commands. Thread-safe.
 */
public final class CatalogSize {
    public static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 3;

    private static final long MIB = 1 << 20;
    private static final long BYTES_PER_TABLE = 1024;
    private static final long BYTES_PER_COLUMN = 96;
    private static final long BYTES_PER_BLOCK = 300;
    private static final long BYTES_PER_CHANGE = 100;
    private static final long BYTES_PER_SEARCH = 2048;
    /** The order, and the objects of the outcome. */
    private static final long BYTES_PER_FIT = 300;

    private static final long BYTES_PER_FUTURE_OUTCOME = 4096;

    /** An estimate is kept for one record for each this many of its elements, which bounds its cost for each record. */
    private static final long ELEMENTS_PER_RECORD = 200;

    private final long maxBytes;
    private long estimatedBytes;
    private long estimatedIndex = -1;
    private long elementCount;

    CatalogSize(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Throws {@code LIMIT_EXCEEDED} if {@code command} adds tables, series or a search for which {@code state} has no room. */
    void checkCommand(CatalogState state, CatalogCommand command) {
        long addedBytes = estimateCommandBytes(state, command);
        if (addedBytes > 0) {
            checkAddition(state, addedBytes);
        }
    }

    /** Returns the bytes of the tables, views and series that {@code commit} creates. Its changes to existing tables are never refused. */
    static long estimateCommitBytes(CatalogCommand.CommitTransaction commit) {
        return commit.getStatementsList().stream()
                .mapToLong(CatalogSize::estimateStatementBytes)
                .sum();
    }

    /** Has no default case, so that a new command does not compile until it has a size. */
    private static long estimateCommandBytes(CatalogState state, CatalogCommand command) {
        return switch (command.getKindCase()) {
            case COMMIT_TRANSACTION -> estimateCommitBytes(command.getCommitTransaction());
            case ADD_SERIES -> estimateStatementBytes(command.getAddSeries());
            case STAGE_RESTORE -> command.getStageRestore().getAddedHeapBytes();
            case SUBMIT_SEARCH -> estimateSubmissionBytes(state, command.getSubmitSearch());
            case UNDO -> estimateUndoBytes(state, command.getUndo());
            // These were counted when they were staged or submitted.
            case COMMIT_STAGED, COMMIT_RESTORE, FINISH_FITS -> 0;
            // A full catalog still needs writes, maintenance and deletions.
            case BEGIN_TRANSACTION,
                    ABORT_TRANSACTION,
                    ADD_UNCOMMITTED_BLOCKS,
                    CHANGE_REPLICAS,
                    REPLACE_BLOCKS,
                    RELEASE_BLOCKS,
                    CANCEL_SEARCH,
                    DELETE_SEARCH,
                    SEARCH_CLEANUP -> 0;
            // Model names have a limit of their own, and the others are an administrator's or a node's.
            case MODEL_NAME,
                    CREATE_USER,
                    ALTER_USER,
                    DROP_USER,
                    CREATE_CLUSTER,
                    START_SESSION,
                    RAISE_CLUSTER_VERSION,
                    CHANGE_COORDINATORS,
                    REGISTER_WORKER,
                    SET_WORKER_STATE,
                    REPORT_WORKER_VERSIONS,
                    DECOMMISSION_WORKER,
                    REMOVE_WORKER,
                    ASSIGN_GROUPS,
                    KIND_NOT_SET -> 0;
        };
    }

    private static long estimateStatementBytes(TableStatement statement) {
        return switch (statement.getKindCase()) {
            case CREATE -> estimateSchemaBytes(CatalogMessages.toSchema(statement.getCreate()));
            case ADD_SERIES -> estimateSeriesBytes(statement.getAddSeries());
            case CREATE_VIEW -> estimateViewBytes(statement.getCreateView());
            case REPLACE_VIEW -> estimateViewBytes(statement.getReplaceView());
            case APPEND ->
                statement.getTableId() == TableSnapshot.UNCOMMITTED_ID
                        ? BYTES_PER_BLOCK * statement.getAppend().getBlocksCount()
                        : 0;
            case DELETE, TRUNCATE, DROP, DROP_VIEW, RENAME_TO, GRANT, REVOKE, KIND_NOT_SET -> 0;
        };
    }

    private static long estimateUndoBytes(CatalogState state, UndoCommand command) {
        return switch (command.getKindCase()) {
            case RESTORE_TABLE ->
                UndoExecutor.findPoint(state, command)
                        .map(point -> estimateTableBytes(
                                point.table().withId(TableSnapshot.UNCOMMITTED_ID), createFootprint(state)))
                        .orElse(0L);
            case SET_RETENTION_MICROS, PURGE_TABLE, DISCARD, KIND_NOT_SET -> 0;
        };
    }

    private static long estimateSubmissionBytes(CatalogState state, SearchDefinition search) {
        return state.findSearchOfRequest(UserIdentity.ofOwner(search), search.getRequestId())
                        .isPresent()
                ? 0
                : BYTES_PER_SEARCH + search.getOrdersCount() * (BYTES_PER_FIT + BYTES_PER_FUTURE_OUTCOME);
    }

    private static long estimateSeriesBytes(SeriesIds ids) {
        return Streams.stream(CatalogMessages.iterateIds(ids))
                .mapToLong(id -> id.length + SeriesDictionary.MAX_OVERHEAD_BYTES_PER_ID)
                .sum();
    }

    /** Omits what {@code table} shares with the snapshots of {@code footprint}. */
    private static long estimateTableBytes(TableSnapshot table, TableFootprint footprint) {
        return estimateSchemaBytes(table.schema())
                + BYTES_PER_BLOCK * table.getBlocks().size()
                + BYTES_PER_CHANGE * table.changeLog().entries().size()
                + footprint.measureTable(table);
    }

    private static TableFootprint createFootprint(CatalogState state) {
        TableFootprint footprint = new TableFootprint(state.getClusterVersion());
        state.getTables().forEach(footprint::addTable);
        state.getPinnedSnapshots().values().forEach(footprint::addTable);
        return footprint;
    }

    /**
     * Returns the restore points whose tombstones and series ids do not fit in half of what the rest of the catalog leaves of
     * {@code maxBytes}. The other half is for the points that arrive before the next call. Those that removed the most rows are kept first.
     */
    public static List<RestorePoint> listExcessPoints(CatalogState state, long maxBytes) {
        List<RestorePoint> points = state.undo
                .streamPoints()
                .filter(point -> !point.table().tombstones().isEmpty()
                        || point.table().series().size() > 0)
                .sorted(UndoRegistry.EVICTION_ORDER.reversed())
                .toList();
        if (points.isEmpty()) {
            return points;
        }
        CatalogSize size = new CatalogSize(maxBytes);
        size.updateEstimate(state);
        long freeBytes = Math.max(0, maxBytes - size.estimatedBytes) / 2;
        TableFootprint footprint = createFootprint(state);
        List<RestorePoint> excessPoints = new ArrayList<>();
        for (RestorePoint point : points) {
            long byteCount = footprint.measureTable(point.table());
            if (byteCount > freeBytes) {
                excessPoints.add(point);
            } else {
                freeBytes -= byteCount;
                footprint.addTable(point.table());
            }
        }
        return excessPoints;
    }

    private synchronized void checkAddition(CatalogState state, long addedBytes) {
        // An earlier command may have failed or freed memory, so a refusal always rests on a new estimate.
        if (estimatedBytes + addedBytes > maxBytes
                || state.getLogIndex() - estimatedIndex > elementCount / ELEMENTS_PER_RECORD) {
            updateEstimate(state);
        }
        if (estimatedBytes + addedBytes > maxBytes) {
            throw new ArimadbException(
                    ErrorCode.LIMIT_EXCEEDED,
                    ("the catalog would take %d MiB, and its limit is %d MiB, a third of the coordinator's heap; drop tables, delete"
                                    + " searches with arima_delete_searches, let them expire with arimadb_set_search_retention,"
                                    + " or give all coordinators a larger heap")
                            .formatted(Math.ceilDiv(estimatedBytes + addedBytes, MIB), maxBytes / MIB));
        }
        estimatedBytes += addedBytes;
    }

    private void updateEstimate(CatalogState state) {
        estimatedIndex = state.getLogIndex();
        estimatedBytes = 0;
        elementCount = 0;
        TableFootprint footprint = new TableFootprint(state.getClusterVersion());
        for (TableSnapshot table : state.getTables()) {
            estimatedBytes += estimateTableBytes(table, footprint);
            footprint.addTable(table);
            elementCount += table.schema().columns().size();
        }
        for (TableSnapshot pinned : state.getPinnedSnapshots().values()) {
            estimatedBytes += footprint.measureTable(pinned);
            footprint.addTable(pinned);
        }
        estimatedBytes += state.getViews().stream()
                .mapToLong(CatalogSize::estimateViewBytes)
                .sum();
        estimatedBytes += state.getOpenTransactions().stream()
                .mapToLong(transaction -> transaction.stagedRestore().size())
                .sum();
        for (Search search : state.getSearches()) {
            estimatedBytes += BYTES_PER_SEARCH
                    + BYTES_PER_FIT * search.getFitCount()
                    + BYTES_PER_FUTURE_OUTCOME
                            * (search.getFitCount() - search.outcomesByFitId().size())
                    + search.outcomesByFitId().values().stream()
                            .mapToLong(FitOutcome::getSerializedSize)
                            .sum();
            elementCount += search.getFitCount();
        }
    }

    private static long estimateViewBytes(StoredView view) {
        return BYTES_PER_TABLE + BYTES_PER_COLUMN * view.getColumnsCount() + 2L * view.getSerializedSize();
    }

    private static long estimateSchemaBytes(TableSchema schema) {
        return BYTES_PER_TABLE
                + schema.columns().stream()
                        .mapToLong(column -> BYTES_PER_COLUMN + column.name().length())
                        .sum();
    }
}
