package io.arimadb.coordinator.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.KeyBounds;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TimeRange;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * Enforces the primary keys of the tables that a transaction appends to. Each statement's keys are probed in the table as
 * the statement sees it, and again in the later blocks before the transaction reads a newer version. The commit is refused if the
 * change log has a later write near those keys, and is sent again after the same probe. Not thread-safe.
 */
final class UniqueKeys {
    /** Bounds the memory of a table's upserted keys. The keys in the gaps that are closed count as upserted. */
    private static final int MAX_UPSERTED_RANGE_COUNT = 1024;

    private final WriteContext context;
    private final WriteBuffers buffers;
    private final TransactionReader reader;
    /** By table id, the committed version in which all appended keys were unused. */
    private final Map<Long, TableSnapshot> checkedTablesById = new HashMap<>();

    private final Map<Long, KeyRangeSet> upsertedKeysByTableId = new HashMap<>();
    /** By table id, the committed version that the first upsert has read. */
    private final Map<Long, Long> upsertVersionsByTableId = new HashMap<>();

    UniqueKeys(WriteContext context, WriteBuffers buffers, TransactionReader reader) {
        this.buffers = buffers;
        this.context = context;
        this.reader = reader;
    }

    /** Records that a statement looks for its keys in this version of a committed table. */
    void addCheckedTable(TableSnapshot table) {
        if (table.schema().hasPrimaryKey()) {
            checkedTablesById.putIfAbsent(table.id(), table);
        }
    }

    /** Returns the version of a table in which all keys that have been checked were unused. */
    Optional<TableSnapshot> findCheckedTable(long tableId) {
        return Optional.ofNullable(checkedTablesById.get(tableId));
    }

    /** Makes it a conflict if another transaction inserts one of {@code keys}, since an upsert can succeed if it is repeated. */
    void markUpsertedKeys(long tableId, KeyRangeSet keys) {
        findCheckedTable(tableId).ifPresent(table -> upsertVersionsByTableId.putIfAbsent(tableId, table.version()));
        List<KeyRange> ranges = new ArrayList<>(keys.ranges());
        ranges.addAll(
                upsertedKeysByTableId.getOrDefault(tableId, KeyRangeSet.EMPTY).ranges());
        upsertedKeysByTableId.put(tableId, new KeyRangeSet(ranges).coarsen(MAX_UPSERTED_RANGE_COUNT));
    }

    /** Throws {@code UNIQUE_VIOLATION} if the ascending {@code keys} repeat one, or if {@code view} has one in {@code table}. */
    void checkKeys(SnapshotView view, TableSnapshot table, long[] keys) {
        findRepeatedKey(keys).ifPresent(key -> {
            throw createViolation(table, key);
        });
        // The span of the keys of several series covers all times of their partitions.
        KeyCodec codec = table.schema().getKeyCodec();
        List<ColumnFilter> filters = codec.isPacked()
                ? List.of(ColumnFilter.ofTimes(
                        table.schema().timeColumnIndex(),
                        List.of(KeyBounds.ofKeys(keys, keys.length, codec).getTimes(codec))))
                : List.of();
        TableReader storedRows = view.openReader(table.name(), KeyCounts.getSpan(keys), filters);
        findUsedKey(storedRows, keys).ifPresent(key -> {
            throw isInsertedAfterUpsert(view, storedRows.getTable(), key)
                    ? TableStatements.createConflictError(table.name())
                    : createViolation(table, key);
        });
    }

    /** Returns whether another transaction has committed {@code key} since this one upserted it. The rows that ROLLBACK TO restores are checked again. */
    private boolean isInsertedAfterUpsert(SnapshotView view, TableSnapshot table, long key) {
        Long version = upsertVersionsByTableId.get(table.id());
        long[] keys = {key};
        return version != null
                && isUpserted(table, key)
                && findUsedKey(view.openReader(selectLaterBlocks(table, version), KeyCounts.getSpan(keys)), keys)
                        .isPresent();
    }

    private boolean isUpserted(TableSnapshot table, long key) {
        return upsertedKeysByTableId.getOrDefault(table.id(), KeyRangeSet.EMPTY).contains(key);
    }

    static OptionalLong findRepeatedKey(long[] sortedKeys) {
        for (int index = 1; index < sortedKeys.length; index++) {
            if (sortedKeys[index] == sortedKeys[index - 1]) {
                return OptionalLong.of(sortedKeys[index]);
            }
        }
        return OptionalLong.empty();
    }

    /** Returns the error for a statement that needs the one row of {@code key}, but finds {@code rowCount} committed ones. */
    static ArimadbException createStoredDuplicateError(TableSnapshot table, long key, long rowCount) {
        return new ArimadbException(
                ErrorCode.UNIQUE_VIOLATION,
                "table \"%s\" has %d rows with the primary key %s; delete all but one of them first"
                        .formatted(table.name(), rowCount, KeyEncoder.formatKey(table, key)));
    }

    static ArimadbException createViolation(TableSnapshot table, long key) {
        return new ArimadbException(
                ErrorCode.UNIQUE_VIOLATION,
                "duplicate key value violates unique constraint \"%s_pkey\": key %s already exists or is repeated"
                        .formatted(table.name(), KeyEncoder.formatKey(table, key)));
    }

    /** Returns {@code statements} with the versions against which the catalog checks the change log. */
    List<TableStatement> addSnapshotVersions(List<TableStatement> statements) {
        return statements.stream()
                .map(statement -> {
                    TableSnapshot table = checkedTablesById.get(statement.getTableId());
                    return table != null && addsKeys(statement)
                            ? TableStatements.withSnapshotVersion(statement, table.version())
                            : statement;
                })
                .toList();
    }

    /**
     * Moves the checks of the tables whose ids {@code isSelected} accepts to the versions in {@code state}, or throws if another
     * transaction has committed one of the keys. Each row of those tables must be buffered or in {@code statements}.
     *
     * @return whether the change log of {@code state} conflicted with an append
     */
    boolean advanceChecks(CatalogState state, List<TableStatement> statements, LongPredicate isSelected) {
        boolean hasLoggedConflict = false;
        for (TableSnapshot checked : List.copyOf(checkedTablesById.values())) {
            Optional<TableSnapshot> latest = Removals.findLaterVersion(state, checked, checked.version());
            if (isSelected.test(checked.id()) && latest.isPresent()) {
                hasLoggedConflict |= checkLaterRows(state, statements, checked, latest.get());
                checkedTablesById.put(checked.id(), latest.get());
            }
        }
        return hasLoggedConflict;
    }

    /** Returns whether the change log has a write after {@code checked} near an appended key. */
    private boolean checkLaterRows(
            CatalogState state, List<TableStatement> statements, TableSnapshot checked, TableSnapshot latest) {
        // A transaction that drops the table is refused for any change.
        List<TableStatement> ownStatements = statements.stream()
                .filter(statement ->
                        statement.getTableId() == checked.id() && !statement.hasDrop() && !statement.hasRenameTo())
                .toList();
        long[] bufferedKeys = findContendedBufferedKeys(checked, latest);
        KeyRangeSet contendedKeys = new KeyRangeSet(Stream.concat(
                        ownStatements.stream()
                                .filter(UniqueKeys::addsKeys)
                                .flatMap(append -> findContendedRanges(append, checked, latest)),
                        Arrays.stream(bufferedKeys).mapToObj(key -> new KeyRange(key, key)))
                .toList());
        if (contendedKeys.isEmpty()) {
            return false;
        }
        CatalogState preview = state.previewStatements(
                context.user(),
                selectStatements(ownStatements, contendedKeys).stream()
                        .map(statement -> statement.toBuilder()
                                .setTableName(checked.name())
                                .build())
                        .toList());
        probeLaterBlocks(preview, checked, contendedKeys, bufferedKeys);
        return true;
    }

    /** Omits the statements that cannot affect {@code keys}. Replaying them would make a long series of corrections cubic in its length. */
    static List<TableStatement> selectStatements(List<TableStatement> statements, KeyRangeSet keys) {
        return statements.stream()
                .filter(statement -> statement.hasDelete()
                        ? TableStatements.listChangedRanges(statement).stream().anyMatch(keys::overlaps)
                        : !statement.hasAddSeries())
                .toList();
    }

    private long[] findContendedBufferedKeys(TableSnapshot checked, TableSnapshot latest) {
        Optional<PendingRows> pending = buffers.getAllRows().stream()
                .filter(rows -> rows.getTable().id() == checked.id() && !rows.isEmpty())
                .findAny();
        if (pending.isEmpty()) {
            return new long[0];
        }
        checkState(!pending.get().hasWrites(), "blocks of table %s are in no statement", checked);
        long[] keys = pending.get().sortBufferedKeys(0);
        LongSummaryStatistics times = Arrays.stream(keys)
                .map(latest.schema().getKeyCodec()::decodeTime)
                .summaryStatistics();
        KeyRangeSet changedKeys =
                latest.getRangesChangedSince(checked.version(), new TimeRange(times.getMin(), times.getMax()));
        return Arrays.stream(keys).filter(changedKeys::contains).distinct().toArray();
    }

    private static Stream<KeyRange> findContendedRanges(
            TableStatement append, TableSnapshot checked, TableSnapshot latest) {
        KeyRangeSet changedKeys = latest.getRangesChangedSince(
                checked.version(),
                TableStatements.findChangedTimes(append, latest.schema().getKeyCodec()));
        return TableStatements.listChangedRanges(append).stream()
                .flatMap(range -> changedKeys.intersect(range).stream());
    }

    /** A compaction gives its blocks the version that it has read, so later rows are always in later blocks. */
    private void probeLaterBlocks(
            CatalogState preview, TableSnapshot checked, KeyRangeSet contendedKeys, long[] bufferedKeys) {
        try (SnapshotView view = reader.createView(preview)) {
            TableSnapshot table = view.openReader(checked.name(), contendedKeys).getTable();
            TableSnapshot laterRows = selectLaterBlocks(table, checked.version());
            Consumer<long[]> probe = keys -> findUsedKey(view.openReader(laterRows, KeyCounts.getSpan(keys)), keys)
                    .ifPresent(key -> {
                        throw isUpserted(table, key)
                                ? TableStatements.createConflictError(table.name())
                                : createViolation(table, key);
                    });
            context.readKeys(view.openReader(selectBlocks(table, this::isOwnBlock), contendedKeys), List.of(), probe);
            if (bufferedKeys.length > 0) {
                probe.accept(bufferedKeys);
            }
        }
    }

    private boolean isOwnBlock(BlockEntry block) {
        return context.transaction().findId().equals(Optional.of(block.id().transactionId()));
    }

    /** Returns {@code table} with only the blocks that other transactions have added after {@code version}. */
    private TableSnapshot selectLaterBlocks(TableSnapshot table, long version) {
        return selectBlocks(
                table, block -> !isOwnBlock(block) && block.commitOrder().version() > version);
    }

    private static TableSnapshot selectBlocks(TableSnapshot table, Predicate<BlockEntry> isSelected) {
        return table.withManifest(
                TreePMap.from(Maps.filterValues(table.blocksById(), isSelected::test)), table.tombstones());
    }

    private OptionalLong findUsedKey(TableReader reader, long[] keys) {
        long[] matchCounts = KeyCounts.probeKeys(reader, keys, context.tables().getSmallBlockKeys())
                .matchCounts();
        return IntStream.range(0, keys.length)
                .filter(index -> matchCounts[index] > 0)
                .mapToLong(index -> keys[index])
                .findFirst();
    }

    private static boolean addsKeys(TableStatement statement) {
        return statement.hasAppend() && !statement.getAppend().getIsRewrite();
    }
}
