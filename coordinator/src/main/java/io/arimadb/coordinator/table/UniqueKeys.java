package io.arimadb.coordinator.table;

import com.google.common.collect.Maps;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.pcollections.TreePMap;

/**
 * Enforces the primary keys of the tables that a transaction appends to. Each statement's keys are probed in the table as
 * the statement sees it. The commit is refused if the change log has a later write near those keys, and is sent again once
 * they have been probed in the later blocks. Not thread-safe.
 */
final class UniqueKeys {
    private final WriteContext context;
    private final TransactionReader reader;
    /** By table id, the committed version in which all appended keys were unused. */
    private final Map<Long, TableSnapshot> checkedTablesById = new HashMap<>();

    private boolean hasUpsert;

    UniqueKeys(WriteContext context, TransactionReader reader) {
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

    /** Makes a key that another transaction inserts a conflict, after which the transaction can succeed if it is repeated. */
    void markUpsert() {
        hasUpsert = true;
    }

    /** Throws {@code UNIQUE_VIOLATION} if the ascending {@code keys} repeat one, or if {@code view} has one in {@code table}. */
    void checkKeys(SnapshotView view, TableSnapshot table, long[] keys) {
        findRepeatedKey(keys).ifPresent(key -> {
            throw createViolation(table, key);
        });
        findUsedKey(view.openReader(table.name(), KeyCounts.getSpan(keys)), keys)
                .ifPresent(key -> {
                    throw createViolation(table, key);
                });
    }

    static OptionalLong findRepeatedKey(long[] sortedKeys) {
        for (int index = 1; index < sortedKeys.length; index++) {
            if (sortedKeys[index] == sortedKeys[index - 1]) {
                return OptionalLong.of(sortedKeys[index]);
            }
        }
        return OptionalLong.empty();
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
     * Moves the checks to the versions in {@code state}, or throws if another transaction has committed one of the keys.
     *
     * @return whether the change log of {@code state} conflicted with an append
     */
    boolean advanceChecks(CatalogState state, List<TableStatement> statements) {
        boolean hasLoggedConflict = false;
        for (TableSnapshot checked : List.copyOf(checkedTablesById.values())) {
            TableSnapshot latest = state.findTable(checked.name())
                    .filter(table -> table.id() == checked.id())
                    .orElseThrow(() -> TableStatements.createDropError(checked.name()));
            // A transaction that drops the table is refused for any change.
            List<TableStatement> ownStatements = statements.stream()
                    .filter(statement ->
                            statement.getTableId() == checked.id() && !statement.hasDrop() && !statement.hasRenameTo())
                    .map(statement ->
                            statement.toBuilder().setTableName(checked.name()).build())
                    .toList();

            KeyRangeSet contendedKeys = new KeyRangeSet(ownStatements.stream()
                    .filter(UniqueKeys::addsKeys)
                    .flatMap(append -> findContendedRanges(append, checked, latest))
                    .toList());
            if (!contendedKeys.isEmpty()) {
                hasLoggedConflict = true;
                probeLaterBlocks(state.previewStatements(context.user(), ownStatements), checked, contendedKeys);
            }
            checkedTablesById.put(latest.id(), latest);
        }
        return hasLoggedConflict;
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
    private void probeLaterBlocks(CatalogState preview, TableSnapshot checked, KeyRangeSet contendedKeys) {
        long transactionId = context.transaction().getId();
        try (SnapshotView view = reader.createView(preview)) {
            TableSnapshot table = view.openReader(checked.name(), contendedKeys).getTable();
            TableSnapshot ownRows = selectBlocks(table, block -> block.id().transactionId() == transactionId);
            TableSnapshot laterRows = selectBlocks(
                    table,
                    block -> block.id().transactionId() != transactionId
                            && block.commitOrder().version() > checked.version());
            context.readKeys(
                    view.openReader(ownRows, contendedKeys),
                    List.of(),
                    keys -> findUsedKey(view.openReader(laterRows, KeyCounts.getSpan(keys)), keys)
                            .ifPresent(key -> {
                                throw hasUpsert
                                        ? TableStatements.createConflictError(table.name())
                                        : createViolation(table, key);
                            }));
        }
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
