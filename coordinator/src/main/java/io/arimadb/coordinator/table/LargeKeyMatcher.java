package io.arimadb.coordinator.table;

import static com.google.common.base.Preconditions.checkState;

import io.arimadb.common.Blocking;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Pairs the selected rows of one key with its stored rows, if they exceed a batch. Both are spooled under a hash of their values, and merged
 * in its order, so the memory does not grow with their number. Not thread-safe.
 */
final class LargeKeyMatcher implements AutoCloseable {
    private final WriteContext context;
    private final TableEdit edit;
    private final TableSchema schema;
    private final long key;
    private final RowSpool selectedRows;

    /** The selected rows that have the current hash, but other values than the stored row that has passed them. */
    private final Map<List<@Nullable Object>, Deque<Selection>> skippedRowsByValues = new HashMap<>();

    /** The values of the stored rows that have the current hash. */
    private final Set<List<@Nullable Object>> storedValues = new HashSet<>();

    private long currentHash;
    private @Nullable RowBatch selectedBatch;
    private RowBatch selectedNewRows = new RowBatch(List.of(), 0);
    private int selectedIndex;

    /** The new version of a selected row, which has no columns in a DELETE. */
    private record Selection(RowBatch newRows, int rowIndex) {}

    /** A selected row has {@code key}, the old values, and for an UPDATE the new ones, as {@code rows} do. */
    LargeKeyMatcher(WriteContext context, TableEdit edit, long key, RowBatch rows) {
        this.context = context;
        this.edit = edit;
        this.key = key;
        schema = edit.getTable().schema();
        selectedRows = RowSpool.openForValues(
                context, edit.getTable().name(), rows.getColumnTypes().subList(1, rows.getColumnCount()));
    }

    long getKey() {
        return key;
    }

    void addRows(RowBatch rows) {
        selectedRows.append(prependHashes(rows.sliceColumns(1, rows.getColumnCount())));
    }

    /** Keeps the stored rows that were not selected, and adds the new versions of the others. The caller deletes the key. */
    void editRows() {
        long matchCount = 0;
        try (RowSpool storedRows =
                RowSpool.openForValues(context, edit.getTable().name(), schema.getColumnTypes())) {
            edit.readRows(
                    KeyRangeSet.of(new KeyRange(key, key)),
                    schema.listColumnIndexes(),
                    rows -> storedRows.append(prependHashes(rows)));
            try (RowCursor selected = selectedRows.openSortedRows();
                    RowCursor stored = storedRows.openSortedRows()) {
                readSelectedBatch(selected);
                for (RowBatch rows = stored.readBatch(); rows != null; rows = stored.readBatch()) {
                    Blocking.checkInterrupted();
                    matchCount += editBatch(rows, selected);
                }
                finishHash(selected);
            }
        }
        checkSelectionIsStored(selectedBatch == null);
        edit.countRemovedRows(matchCount);
    }

    @Override
    public void close() {
        selectedRows.close();
    }

    /** Returns the number of {@code stored} rows that were selected. */
    private int editBatch(RowBatch stored, RowCursor selected) {
        int columnCount = schema.columns().size();
        IntStream.Builder keptRows = IntStream.builder();
        RowBatch.Builder newRows = RowBatch.builder(schema.getColumnTypes());
        int matchCount = 0;
        for (int row = 0; row < stored.getRowCount(); row++) {
            Selection match = takeMatch(stored.getLong(0, row), getValues(stored, row), selected);
            if (match == null) {
                keptRows.add(row);
                continue;
            }
            matchCount++;
            if (match.newRows.getColumnCount() > 0) {
                newRows.appendRows(match.newRows, match.rowIndex, 1);
            }
            if (newRows.getByteSize() >= WriteContext.BATCH_BYTES) {
                edit.addUncheckedRows(newRows.build());
            }
        }
        edit.addUncheckedRows(newRows.build());
        edit.getRewriter()
                .keepRows(stored.sliceColumns(1, 1 + columnCount)
                        .selectRows(keptRows.build().toArray()));
        return matchCount;
    }

    /** Equal rows are interchangeable, so each stored row takes one selection of its {@code values}, if one is left. */
    private @Nullable Selection takeMatch(long hash, List<@Nullable Object> values, RowCursor selected) {
        if (hash != currentHash) {
            finishHash(selected);
            currentHash = hash;
        }
        storedValues.add(values);
        Deque<Selection> skippedRows = skippedRowsByValues.isEmpty() ? null : skippedRowsByValues.get(values);
        if (skippedRows != null && !skippedRows.isEmpty()) {
            return skippedRows.remove();
        }
        while (selectedBatch != null && selectedBatch.getLong(0, selectedIndex) <= hash) {
            checkSelectionIsStored(selectedBatch.getLong(0, selectedIndex) == hash);
            List<@Nullable Object> selectedValues = getValues(selectedBatch, selectedIndex);
            Selection selection = new Selection(selectedNewRows, selectedIndex++);
            if (selectedIndex == selectedBatch.getRowCount()) {
                readSelectedBatch(selected);
            }
            if (values.equals(selectedValues)) {
                return selection;
            }
            skippedRowsByValues
                    .computeIfAbsent(selectedValues, _ -> new ArrayDeque<>())
                    .add(selection);
        }
        return null;
    }

    /** Discards the remaining selections of {@link #currentHash}. A join can select a row several times, but each must equal a stored row. */
    private void finishHash(RowCursor selected) {
        checkSelectionIsStored(storedValues.containsAll(skippedRowsByValues.keySet()));
        while (!storedValues.isEmpty()
                && selectedBatch != null
                && selectedBatch.getLong(0, selectedIndex) == currentHash) {
            checkSelectionIsStored(storedValues.contains(getValues(selectedBatch, selectedIndex++)));
            if (selectedIndex == selectedBatch.getRowCount()) {
                readSelectedBatch(selected);
            }
        }
        skippedRowsByValues.clear();
        storedValues.clear();
    }

    private void checkSelectionIsStored(boolean isStored) {
        checkState(isStored, "table %s lacks a selected row of key %s", edit.getTable(), key);
    }

    private void readSelectedBatch(RowCursor selected) {
        selectedBatch = selected.readBatch();
        selectedIndex = 0;
        if (selectedBatch != null) {
            selectedNewRows = selectedBatch.sliceColumns(1 + schema.columns().size(), selectedBatch.getColumnCount());
        }
    }

    /** {@code rows} start with the columns of the table. */
    private RowBatch prependHashes(RowBatch rows) {
        RowBatch values = rows.sliceColumns(0, schema.columns().size());
        return RowBatch.ofLongs(IntStream.range(0, rows.getRowCount())
                        .mapToLong(row -> RowDigest.hashRow(values, row).getLong())
                        .toArray())
                .appendColumns(rows);
    }

    private List<@Nullable Object> getValues(RowBatch rows, int rowIndex) {
        List<@Nullable Object> values = new ArrayList<>(schema.columns().size());
        for (int index = 1; index <= schema.columns().size(); index++) {
            values.add(rows.getValue(index, rowIndex));
        }
        return values;
    }
}
