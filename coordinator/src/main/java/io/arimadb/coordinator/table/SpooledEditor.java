package io.arimadb.coordinator.table;

import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** An editor that sorts its rows by key, and then changes the table one batch of keys at a time. */
abstract class SpooledEditor implements RowEditor {
    private final Target target;
    private final RowSpool spool;

    /** The transaction and the table of an editor. */
    interface Target {
        WriteContext getContext();

        KeyEncoder getEncoder();

        /** See {@link UniqueKeys#markUpsertedKeys}. Call it within {@link #applyEdit}. */
        void markUpsertedKeys(TableSnapshot table, KeyRangeSet keys);

        /**
         * Runs {@code action} on a new edit, and applies that to the transaction.
         *
         * @param keys the ascending keys that the edit will probe, if they are known
         * @return the number of changed rows
         */
        long applyEdit(Optional<long[]> keys, Consumer<TableEdit> action);
    }

    /** The spooled rows have a key, and then {@code columnTypes}. */
    SpooledEditor(Target target, List<ColumnType> columnTypes) {
        this.target = target;
        spool = RowSpool.openForValues(
                target.getContext(), target.getEncoder().table().name(), columnTypes);
    }

    /** {@code rows} are sorted by their first column, and are all that have those keys. */
    abstract void editRows(TableEdit edit, RowBatch rows);

    /** See {@link WriteContext#readBatches}. The returned rows reach {@link #editRows}, together with the last rows of their last key. */
    abstract RowBatch reduceRows(TableEdit edit, RowBatch rows);

    /** Spools {@code rows} under the keys that {@code keyColumns} gives them. */
    void spoolRows(RowBatch keyColumns, RowBatch rows) {
        spool.append(
                RowBatch.ofLongs(target.getEncoder().encodeKeys(keyColumns)).appendColumns(rows));
    }

    @Override
    public long applyChanges() {
        return target.applyEdit(
                spool.findKeysInMemory(),
                edit -> target.getContext()
                        .readBatches(
                                spool.openSortedRows(), rows -> editRows(edit, rows), rows -> reduceRows(edit, rows)));
    }

    @Override
    public void close() {
        spool.close();
    }

    /** Returns the index of the first row of each key. */
    static int[] findFirstRows(RowBatch rows) {
        return IntStream.range(0, rows.getRowCount())
                .filter(index -> index == 0 || rows.getLong(0, index) != rows.getLong(0, index - 1))
                .toArray();
    }

    static long[] selectKeys(RowBatch rows, int[] rowIndexes) {
        return rows.getColumn(0).selectRows(rowIndexes).copyLongs();
    }
}
