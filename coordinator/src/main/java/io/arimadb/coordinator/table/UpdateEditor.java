package io.arimadb.coordinator.table;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the rows that a query has selected, and for an UPDATE adds their new versions. A tombstone deletes all rows of a
 * key, so the other rows of that key are found by their values and written again.
 */
final class UpdateEditor extends SpooledEditor {
    private final TableSchema schema;
    /** The values of the old row that follow the key in a spooled row: all or none. */
    private final int oldColumnCount;

    private final boolean addsRows;
    private final WriteContext context;
    /** Has the earlier rows of the next batch's first key. */
    private @Nullable LargeKeyMatcher largeKey;

    UpdateEditor(Target target, boolean addsRows, boolean hasOldValues) {
        super(target, listSpooledTypes(target.getEncoder().table().schema(), addsRows, hasOldValues));
        this.addsRows = addsRows;
        context = target.getContext();
        schema = target.getEncoder().table().schema();
        checkArgument(hasOldValues || schema.hasPrimaryKey(), "a table without a primary key needs hasOldValues");
        oldColumnCount = hasOldValues ? schema.columns().size() : 0;
    }

    private static List<ColumnType> listSpooledTypes(TableSchema schema, boolean addsRows, boolean hasOldValues) {
        return Collections.nCopies((hasOldValues ? 1 : 0) + (addsRows ? 1 : 0), schema.getColumnTypes()).stream()
                .flatMap(List::stream)
                .toList();
    }

    @Override
    public void addRows(RowBatch rows) {
        if (oldColumnCount == 0) {
            int keyColumnCount = schema.getKeyColumnIndexes().size();
            spoolRows(rows.sliceColumns(0, keyColumnCount), rows.sliceColumns(keyColumnCount, rows.getColumnCount()));
        } else {
            spoolRows(rows.selectColumns(schema.getKeyColumnIndexes()), rows);
        }
    }

    @Override
    RowBatch reduceRows(TableEdit edit, RowBatch rows) {
        int[] firstRows = findFirstRows(rows);
        if (oldColumnCount == 0) {
            return rows.selectRows(firstRows);
        }
        int lastKeyRow = firstRows[firstRows.length - 1];
        if (lastKeyRow > 0) {
            editRows(edit, selectRange(rows, 0, lastKeyRow));
        }
        if (largeKey == null) {
            largeKey = new LargeKeyMatcher(context, edit, rows.getLong(0, lastKeyRow), rows);
        }
        largeKey.addRows(selectRange(rows, lastKeyRow, rows.getRowCount()));
        return selectRange(rows, 0, 0);
    }

    @Override
    void editRows(TableEdit edit, RowBatch rows) {
        if (largeKey == null) {
            editBatch(edit, rows);
            return;
        }
        int[] firstRows = findFirstRows(rows);
        int endRow = firstRows.length > 1 ? firstRows[1] : rows.getRowCount();
        try (LargeKeyMatcher matcher = largeKey) {
            largeKey = null;
            checkState(rows.getLong(0, 0) == matcher.getKey(), "the batch does not continue key %s", matcher.getKey());
            matcher.addRows(selectRange(rows, 0, endRow));
            matcher.editRows();
            edit.getRewriter().deleteRange(new KeyRange(matcher.getKey(), matcher.getKey()));
        }
        if (endRow < rows.getRowCount()) {
            editBatch(edit, selectRange(rows, endRow, rows.getRowCount()));
        }
    }

    @Override
    public void close() {
        try (var _ = largeKey) {
            super.close();
        }
    }

    private static RowBatch selectRange(RowBatch rows, int startRow, int endRow) {
        return rows.selectRows(IntStream.range(startRow, endRow).toArray());
    }

    /** A join can select a row several times, and only one of them counts. */
    private void editBatch(TableEdit edit, RowBatch rows) {
        int[] firstRows = findFirstRows(rows);
        KeyCounts counts = edit.probeKeys(selectKeys(rows, firstRows));
        BitSet changedRows = new BitSet();
        Map<List<@Nullable Object>, Deque<Integer>> rowIndexesByValues = new HashMap<>();
        for (int index = 0; index < firstRows.length; index++) {
            checkState(
                    counts.matchCounts()[index] > 0,
                    "table %s lacks the selected key %s",
                    edit.getTable(),
                    counts.keys()[index]);
            if (counts.matchCounts()[index] == 1) {
                changedRows.set(firstRows[index]);
                continue;
            }
            if (oldColumnCount == 0) {
                throw new AmbiguousKeyException(UniqueKeys.createStoredDuplicateError(
                        edit.getTable(), counts.keys()[index], counts.matchCounts()[index]));
            }
            edit.requireKeyCheck();
            int endRow = index + 1 < firstRows.length ? firstRows[index + 1] : rows.getRowCount();
            for (int row = firstRows[index]; row < endRow; row++) {
                rowIndexesByValues
                        .computeIfAbsent(getValues(rows, 1, row), _ -> new ArrayDeque<>(1))
                        .add(row);
            }
        }
        edit.readRows(
                counts.selectKeys(index -> counts.matchCounts()[index] > 1),
                schema.listColumnIndexes(),
                stored -> keepOtherRows(edit, stored, rowIndexesByValues, changedRows));
        checkState(
                rowIndexesByValues.values().stream().allMatch(indexes -> changedRows.get(indexes.getLast())),
                "table %s lacks a selected row",
                edit.getTable());
        edit.getRewriter().deleteRuns(counts.findRuns(_ -> true));
        edit.countRemovedRows(changedRows.cardinality());
        if (addsRows) {
            RowBatch changed = rows.selectRows(changedRows.stream().toArray());
            edit.addNewRows(changed.sliceColumns(1 + oldColumnCount, rows.getColumnCount()), changed.getColumn(0));
        }
    }

    /** Equal rows are interchangeable, so each stored row takes one selection of its values, which moves to the queue's end. */
    private void keepOtherRows(
            TableEdit edit,
            RowBatch stored,
            Map<List<@Nullable Object>, Deque<Integer>> rowIndexesByValues,
            BitSet changedRows) {
        IntStream.Builder keptRows = IntStream.builder();
        for (int row = 0; row < stored.getRowCount(); row++) {
            Deque<Integer> indexes = rowIndexesByValues.get(getValues(stored, 0, row));
            if (indexes == null || changedRows.get(indexes.element())) {
                keptRows.add(row);
            } else {
                changedRows.set(indexes.element());
                indexes.add(indexes.remove());
            }
        }
        edit.getRewriter().keepRows(stored.selectRows(keptRows.build().toArray()));
    }

    private List<@Nullable Object> getValues(RowBatch rows, int firstColumnIndex, int rowIndex) {
        List<@Nullable Object> values = new ArrayList<>(oldColumnCount);
        for (int index = 0; index < oldColumnCount; index++) {
            values.add(rows.getValue(firstColumnIndex + index, rowIndex));
        }
        return values;
    }
}
