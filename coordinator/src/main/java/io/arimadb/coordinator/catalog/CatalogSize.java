package io.arimadb.coordinator.catalog;

import com.google.common.collect.Sets;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.rpc.proto.CatalogCommand;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.rpc.proto.SearchDefinition;
import io.arimadb.rpc.proto.StoredView;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.Tombstones;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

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
    /** For the ids of series, at a length of 8 bytes. */
    private static final long HEAP_BYTES_PER_ID_BYTE = 3;

    private static final long BYTES_PER_REFERENCE = 4;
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
        long addedBytes = command.getCommitTransaction().getStatementsList().stream()
                .filter(TableStatement::hasCreate)
                .mapToLong(statement -> estimateSchemaBytes(CatalogMessages.toSchema(statement.getCreate())))
                .sum();
        addedBytes += HEAP_BYTES_PER_ID_BYTE
                * Stream.concat(
                                Stream.of(command.getAddSeries()),
                                command.getCommitTransaction().getStatementsList().stream())
                        .mapToLong(
                                statement -> statement.getAddSeries().getIds().size())
                        .sum();
        addedBytes += command.getCommitTransaction().getStatementsList().stream()
                .filter(statement -> statement.hasCreateView() || statement.hasReplaceView())
                .mapToLong(statement -> estimateViewBytes(
                        statement.hasCreateView() ? statement.getCreateView() : statement.getReplaceView()))
                .sum();
        SearchDefinition search = command.getSubmitSearch();
        if (command.hasSubmitSearch()
                && state.findSearchOfRequest(UserIdentity.ofOwner(search), search.getRequestId())
                        .isEmpty()) {
            addedBytes += BYTES_PER_SEARCH + search.getOrdersCount() * (BYTES_PER_FIT + BYTES_PER_FUTURE_OUTCOME);
        }
        if (addedBytes > 0) {
            checkAddition(state, addedBytes);
        }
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
        Set<Object> countedParts = Sets.newIdentityHashSet();
        state.getTables().forEach(table -> countedParts.addAll(List.of(table.tombstones(), table.series())));
        List<RestorePoint> excessPoints = new ArrayList<>();
        for (RestorePoint point : points) {
            TableSnapshot table = point.table();
            long byteCount = (countedParts.contains(table.tombstones())
                            ? 0
                            : Tombstones.BYTES_PER_TOMBSTONE
                                    * table.tombstones().size())
                    + (countedParts.contains(table.series())
                            ? 0
                            : table.series().getHeapBytes());
            if (byteCount > freeBytes) {
                excessPoints.add(point);
            } else {
                freeBytes -= byteCount;
                countedParts.addAll(List.of(table.tombstones(), table.series()));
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
        for (TableSnapshot table : state.getTables()) {
            estimatedBytes += estimateSchemaBytes(table.schema())
                    + table.series().getHeapBytes()
                    + BYTES_PER_BLOCK * table.getBlocks().size()
                    + BYTES_PER_CHANGE * table.changeLog().entries().size()
                    + Tombstones.BYTES_PER_TOMBSTONE * table.tombstones().size();
            elementCount += table.schema().columns().size();
        }
        estimatedBytes += state.getViews().stream()
                .mapToLong(CatalogSize::estimateViewBytes)
                .sum();
        // Each version with a deletion has its own list of the tombstones, which a queued search keeps.
        Set<Tombstones> pinnedLists = Sets.newIdentityHashSet();
        state.getPinnedSnapshots().values().forEach(table -> pinnedLists.add(table.tombstones()));
        estimatedBytes += BYTES_PER_REFERENCE
                * pinnedLists.stream().mapToLong(Tombstones::size).sum();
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
