package io.arimadb.coordinator.table;

import com.google.common.collect.Iterables;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.TimeRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * The DELETE, TRUNCATE and DROP statements of a transaction, each with the version of the table that it read. They take
 * effect at the commit, which is therefore valid only while their keys have the rows of that version.
 */
final class Removals implements AutoCloseable {
    private final SnapshotPins pins;
    private final RowComparer comparer;
    private final List<Removal> removals = new ArrayList<>();
    private final List<SnapshotPins.Reader> readers = new ArrayList<>();
    private final Map<Long, TableSnapshot> lastPinnedByTableId = new HashMap<>();

    /**
     * The statements from {@code startIndex} to before {@code endIndex} remove the rows of {@code table} that have {@code keys}.
     *
     * @param checkedVersion the latest version of the table that is known to have the same rows with {@code keys}
     */
    record Removal(TableSnapshot table, long checkedVersion, KeyRangeSet keys, int startIndex, int endIndex) {
        /** Returns a superset of the keys whose rows differ in {@code newTable}. */
        KeyRangeSet findChangedKeys(TableSnapshot newTable) {
            TimeRange times =
                    TableStatements.findTimes(keys.ranges(), table.schema().getKeyCodec());
            return new KeyRangeSet(newTable.getRangesChangedSince(checkedVersion, times).ranges().stream()
                    .flatMap(range -> keys.intersect(range).stream())
                    .toList());
        }
    }

    interface RowComparer {
        /** Returns whether two versions of a table have the same rows with {@code keys}. */
        boolean hasSameRows(TableSnapshot first, TableSnapshot second, KeyRangeSet keys);
    }

    Removals(SnapshotPins pins, RowComparer comparer) {
        this.pins = pins;
        this.comparer = comparer;
    }

    /** Records statements that read the committed {@code state}. No other transaction can change an uncommitted {@code table}. */
    void addRemoval(CatalogState state, TableSnapshot table, KeyRangeSet keys, int startIndex, int endIndex) {
        if (table.id() != TableSnapshot.UNCOMMITTED_ID) {
            TableSnapshot committed = state.getTable(table.name(), table.id());
            pinBlocks(state, committed, keys);
            removals.add(new Removal(committed, committed.version(), keys, startIndex, endIndex));
        }
    }

    Optional<Removal> findLastRemoval() {
        return Optional.ofNullable(Iterables.getLast(removals, null));
    }

    /** Forgets the removals that are not among the first {@code statementCount} statements. */
    void truncateRemovals(int statementCount) {
        removals.removeIf(removal -> removal.startIndex() >= statementCount);
    }

    /** Returns {@code statements} with the versions against which the catalog checks the change log. */
    List<TableStatement> addSnapshotVersions(List<TableStatement> statements) {
        List<TableStatement> checked = new ArrayList<>(statements);
        for (Removal removal : removals) {
            checked.subList(removal.startIndex(), removal.endIndex())
                    .replaceAll(statement -> TableStatements.withSnapshotVersion(statement, removal.checkedVersion()));
        }
        return checked;
    }

    /**
     * Moves the removals from the tables whose ids {@code isSelected} accepts to the versions in {@code state}, or throws if the rows of
     * one have changed. The change log merges nearby ranges and forgets old ones, so a conflict with it proves no change.
     *
     * @return whether the change log of {@code state} conflicted with a removal
     */
    boolean advanceRemovals(CatalogState state, LongPredicate isSelected) {
        boolean hasLoggedConflict = false;
        for (int index = 0; index < removals.size(); index++) {
            Removal removal = removals.get(index);
            TableSnapshot table = isSelected.test(removal.table().id())
                    ? findLaterVersion(state, removal.table(), removal.checkedVersion())
                            .orElse(null)
                    : null;
            if (table == null) {
                continue;
            }
            KeyRangeSet changedKeys = removal.findChangedKeys(table);
            if (!changedKeys.isEmpty()) {
                hasLoggedConflict = true;
                pinBlocks(state, table, removal.keys());
                if (!comparer.hasSameRows(removal.table(), table, changedKeys)) {
                    throw TableStatements.createConflictError(table.name());
                }
            }
            removals.set(
                    index,
                    new Removal(
                            changedKeys.isEmpty() ? removal.table() : table,
                            table.version(),
                            removal.keys(),
                            removal.startIndex(),
                            removal.endIndex()));
        }
        return hasLoggedConflict;
    }

    /** Returns {@code table} in {@code state} if it is newer than {@code version}. The catalog refuses a write to a dropped or renamed table. */
    static Optional<TableSnapshot> findLaterVersion(CatalogState state, TableSnapshot table, long version) {
        return state.findTable(table.name()).filter(latest -> latest.id() == table.id() && latest.version() > version);
    }

    /**
     * All tables share the reader of the oldest state, so that they share its catalog records. A pin does not keep blocks that
     * are written after it, so a later version of a table can need its own reader.
     */
    private void pinBlocks(CatalogState state, TableSnapshot table, KeyRangeSet keys) {
        TableSnapshot pinned = lastPinnedByTableId.get(table.id());
        if (pinned == null
                || table.getBlocks().stream()
                        .anyMatch(block -> keys.overlaps(block.keyRange())
                                && !pinned.blocksById().containsKey(block.id()))) {
            if (readers.isEmpty() || pinned != null) {
                readers.add(pins.openReader(state));
            }
            (pinned == null ? readers.getFirst() : readers.getLast()).addTable(table.id());
            lastPinnedByTableId.put(table.id(), table);
        }
    }

    @Override
    public void close() {
        readers.forEach(SnapshotPins.Reader::close);
    }
}
