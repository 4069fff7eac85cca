package io.arimadb.sql.command;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.arimadb.common.Blocking;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.coordinator.table.KeySelection;
import io.arimadb.coordinator.table.ReadView;
import io.arimadb.coordinator.table.RowCursor;
import io.arimadb.coordinator.table.ScanRequest;
import io.arimadb.coordinator.table.Transaction;
import io.arimadb.storage.Column;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.SeriesDictionary;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.TimeRange;
import java.util.ArrayList;
import java.util.List;

/**
 * The uncommitted copy, with more columns, by which ADD COLUMN replaces a table. The commit conflicts with any write after the snapshot that the copy has, so the
 * rows that change during one round of copying are copied again in the next, until a round finds no change. Not thread-safe.
 */
final class SuccessorTable {
    private static final int MAX_COPIED_ID_COUNT = 1 << 16;
    private static final int MAX_ROUND_COUNT = 100;

    /** Each range is a statement of the commit. */
    private static final int MAX_KEY_RANGE_COUNT = 64;

    /** Together, the rounds may copy a quarter of the table's rows again, or this many if that is more. */
    private static final long MIN_ROW_BUDGET = 1 << 18;

    private final Transaction transaction;
    private final String name;
    private final TableSchema schema;

    /** The version of the table whose rows the copy has. */
    private TableSnapshot source;

    private int seriesCount;
    private long rowBudget;

    /** A deletion by time takes up to one tombstone for each row. At twice this many, it would rewrite the rows between them. */
    private long tombstoneBudget = 1 << 17;

    /** {@code transaction} has created the table {@code name}. The caller fills it with the rows of {@code source}. */
    SuccessorTable(Transaction transaction, TableSnapshot source, String name, TableSchema schema) {
        this.transaction = transaction;
        this.source = source;
        this.name = name;
        this.schema = schema;
        rowBudget = Math.max(MIN_ROW_BUDGET, source.sumStoredRows() / 4);
    }

    /** Adds the series that the copy lacks, in order. The source's change log, which the copy inherits, has keys with these ordinals. */
    void copySeries(SeriesDictionary series) {
        for (List<Integer> ordinals :
                Iterables.partition(ContiguousSet.closedOpen(seriesCount, series.size()), MAX_COPIED_ID_COUNT)) {
            var _ = transaction.addSeries(
                    name,
                    Lists.transform(
                            ordinals,
                            ordinal -> series.getId(
                                    ordinal, schema.getSeriesColumn().type())));
        }
        seriesCount = series.size();
    }

    /** Returns whether the source has times and a committed version, and its later rows can have NULL in the added columns. */
    boolean canCatchUp() {
        return schema.hasTimeColumn()
                && source.id() != TableSnapshot.UNCOMMITTED_ID
                && !transaction.hasWritten(source.name())
                && listAddedColumns().stream().noneMatch(Column::notNull);
    }

    void catchUpAndReplace() {
        boolean isReplaced = false;
        for (int round = 1; !isReplaced; round++) {
            boolean isLastRound = round == MAX_ROUND_COUNT;
            isReplaced = transaction.runOnOneSnapshot(() -> runRound(isLastRound));
        }
    }

    /** Brings the copy to the held snapshot, and returns whether it has replaced the table. */
    private boolean runRound(boolean isLastRound) {
        boolean hasChanged;
        try (ReadView view = transaction.openView()) {
            var _ = view.getCatalogState()
                    .findTable(source.name())
                    .filter(table -> table.id() == source.id())
                    .orElseThrow(() -> TableStatements.createDropError(source.name()));
            // This confirms and pins the table.
            var _ = view.getTable(source.name());
            long copiedVersion = source.version();
            source = view.getCatalogState().getTable(source.name());
            hasChanged = source.version() != copiedVersion;
            if (hasChanged) {
                copySeries(view.getSeries(source.name()));
                copyRows(view, deleteChangedRows(view, copiedVersion));
            }
        }
        if (!hasChanged || isLastRound) {
            transaction.replaceTable(source.name(), name);
            return true;
        }
        // Opening a view writes the buffered rows, which would otherwise delay the commit after the next snapshot.
        transaction.openView().close();
        return false;
    }

    /**
     * Deletes from the copy a superset of the rows that have changed after {@code copiedVersion}, and returns their selection. A range of keys that spans series
     * has all times of their partition, so a selection by time can be smaller.
     */
    private KeySelection deleteChangedRows(ReadView view, long copiedVersion) {
        KeyCodec codec = schema.getKeyCodec();
        KeyRangeSet keys = source.getRangesChangedSince(copiedVersion).coarsen(MAX_KEY_RANGE_COUNT);
        KeySelection keySelection = new KeySelection(keys, List.of());
        long keyRowCount = countRows(view, source.name(), keySelection);
        if (keys.ranges().stream().anyMatch(range -> codec.crossesSeries(range.firstKey(), range.lastKey()))) {
            List<TimeRange> times = source.listTimesChangedSince(copiedVersion);
            KeySelection timeSelection = KeySelection.selectTimes(source.schema(), times);
            long timeRowCount = countRows(view, source.name(), timeSelection);
            if (timeRowCount < keyRowCount && countRows(view, name, timeSelection) <= tombstoneBudget) {
                chargeRows(timeRowCount);
                tombstoneBudget -= transaction.deleteTimes(name, times);
                return timeSelection;
            }
        }
        chargeRows(keyRowCount);
        var _ = transaction.deleteRanges(name, keys);
        return keySelection;
    }

    private void chargeRows(long rowCount) {
        rowBudget -= rowCount;
        if (rowBudget < 0) {
            throw TableStatements.createConflictError(source.name());
        }
    }

    private static long countRows(ReadView view, String tableName, KeySelection selection) {
        return selection.keys().isEmpty()
                ? 0
                : view.aggregateRows(tableName, selection.keys(), selection.filters(), List.of())
                        .rowCount();
    }

    private void copyRows(ReadView view, KeySelection selection) {
        if (selection.keys().isEmpty()) {
            return;
        }
        try (RowCursor cursor = view.scanRows(new ScanRequest(
                source.name(),
                source.schema().listColumnIndexes(),
                selection.keys(),
                selection.filters(),
                ScanRequest.RowOrder.UNORDERED,
                ScanRequest.NO_LIMIT))) {
            for (RowBatch rows = cursor.readBatch(); rows != null; rows = cursor.readBatch()) {
                Blocking.checkInterrupted();
                transaction.append(name, rows.appendColumns(createNulls(rows.getRowCount())));
            }
        }
        transaction.checkKeys(name);
    }

    private RowBatch createNulls(int rowCount) {
        List<ColumnVector> vectors = new ArrayList<>();
        for (Column column : listAddedColumns()) {
            ColumnVector vector = new ColumnVector(column.type());
            for (int row = 0; row < rowCount; row++) {
                vector.appendNull();
            }
            vectors.add(vector);
        }
        return new RowBatch(vectors, rowCount);
    }

    private List<Column> listAddedColumns() {
        return schema.columns()
                .subList(source.schema().columns().size(), schema.columns().size());
    }
}
