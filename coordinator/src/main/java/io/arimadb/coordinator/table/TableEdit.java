package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.ColumnFilter;
import io.arimadb.storage.ColumnVector;
import io.arimadb.storage.KeyCodec;
import io.arimadb.storage.KeyRange;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TimeRange;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * The changes of one statement to one table. All its reads see the table as it was before, and its deletions precede its new
 * rows, so a statement can move a row to a key that it frees. Not thread-safe.
 */
final class TableEdit implements AutoCloseable {
    private final WriteContext context;
    private final SnapshotView view;
    private final TableSnapshot table;
    private final KeyEncoder encoder;
    private final RangeRewriter rewriter;
    private final RowSpool newRows;
    private boolean hasUncheckedKeys;
    private long changedRowCount;
    private long removedRowCount;

    /** Takes ownership of {@code view}. */
    TableEdit(WriteContext context, SnapshotView view, KeyEncoder encoder) {
        this.context = context;
        this.view = view;
        this.encoder = encoder;
        table = view.openReader(encoder.table().name(), KeyRangeSet.ALL).getTable();
        rewriter = new RangeRewriter(context, view, table, encoder);
        newRows = new RowSpool(context, table);
    }

    TableSnapshot getTable() {
        return table;
    }

    RangeRewriter getRewriter() {
        return rewriter;
    }

    long getChangedRowCount() {
        return changedRowCount;
    }

    void countChangedRows(long rowCount) {
        changedRowCount += rowCount;
    }

    /** Returns the stored rows that the statement deletes or replaces. */
    long getRemovedRowCount() {
        return removedRowCount;
    }

    /** Counts stored rows that the statement deletes or updates, as changed and as removed. */
    void countRemovedRows(long rowCount) {
        countChangedRows(rowCount);
        removedRowCount += rowCount;
    }

    /**
     * Deletes the stored rows that have the keys of {@code newRows}, in favor of those, which count as the change.
     *
     * @param checker gets batches of the new rows' ascending keys with the counts of the distinct ones, on any thread, and may refuse them
     */
    void replaceKeys(TableReader newRows, BiConsumer<long[], KeyCounts> checker) {
        record Replacement(List<KeyCounts.Run> runs, long rowCount) {}
        new KeyWindows(context, newRows)
                .mapKeys(
                        keys -> {
                            KeyCounts counts = probeKeys(removeRepeatedKeys(keys));
                            checker.accept(keys, counts);
                            return new Replacement(
                                    counts.findRuns(_ -> true),
                                    Arrays.stream(counts.matchCounts()).sum());
                        },
                        replacement -> {
                            rewriter.deleteRuns(replacement.runs);
                            removedRowCount += replacement.rowCount;
                        });
    }

    /** {@code keys} are ascending and distinct. */
    KeyCounts probeKeys(long[] keys) {
        return KeyCounts.probeKeys(
                view.openReader(table, KeyCounts.getSpan(keys)),
                keys,
                context.tables().getSmallBlockKeys());
    }

    /** Passes the rows that have {@code keys} to {@code consumer}, in key order. */
    void readRows(KeyRangeSet keys, List<Integer> columnIndexes, Consumer<RowBatch> consumer) {
        if (!keys.isEmpty()) {
            try (RowCursor cursor = context.scanRows(
                    view.openReader(table, keys), columnIndexes, List.of(), ScanRequest.RowOrder.ASCENDING)) {
                for (RowBatch rows = cursor.readBatch(); rows != null; rows = cursor.readBatch()) {
                    consumer.accept(rows);
                }
            }
        }
    }

    /** Adds rows with all columns of the table. {@code freeKeys} has for each a key that is unused or deleted, which is often its own. */
    void addNewRows(RowBatch rows, ColumnVector freeKeys) {
        RowBatch stored = encoder.encodeRows(rows);
        int count = rows.getRowCount();
        hasUncheckedKeys |= !Arrays.equals(
                stored.getColumn(table.schema().timeColumnIndex()).getLongs(), 0, count, freeKeys.getLongs(), 0, count);
        newRows.append(stored);
    }

    /** Adds rows with all columns of the table, whose keys may be in use. */
    void addUncheckedRows(RowBatch rows) {
        requireKeyCheck();
        newRows.append(encoder.encodeRows(rows));
    }

    /** Has the keys of all new rows checked. Call it if a row that stays can have a key that was given as free. */
    void requireKeyCheck() {
        hasUncheckedKeys = true;
    }

    /** Adds blocks of the table whose keys are distinct, and unused or deleted. */
    void addNewBlocks(List<WrittenBlock> blocks) {
        newRows.addBlocks(blocks);
        countChangedRows(blocks.stream().mapToLong(WrittenBlock::getRowCount).sum());
    }

    /** Returns the table's blocks that may have a key of {@code added}. */
    TableBlocks listOverlappingBlocks(TableReader added) {
        return view.listBlocks(
                table.name(), new KeyRangeSet(Lists.transform(added.listBlocks(), BlockEntry::keyRange)));
    }

    /** Deletes the rows of all series in {@code times}. Partitions that it encloses are not read, so their blocks may be lost. */
    void deleteTimes(List<TimeRange> times) {
        KeyCodec codec = table.schema().getKeyCodec();
        KeyRangeSet wholePartitions = codec.findWholePartitions(times);
        if (!wholePartitions.isEmpty()) {
            countRemovedRows(DeletionCounter.countRows(view.openReader(table, wholePartitions)));
            wholePartitions.ranges().forEach(rewriter::deleteRange);
        }
        List<ColumnFilter> filters = List.of(ColumnFilter.ofTimes(table.schema().timeColumnIndex(), times));
        for (KeyRange cover : codec.coverTimes(times).ranges()) {
            for (KeyRange range : wholePartitions.subtractFrom(cover)) {
                context.readKeys(view.openReader(table, KeyRangeSet.of(range)), filters, keys -> {
                    rewriter.deleteRuns(probeKeys(removeRepeatedKeys(keys)).findRuns(_ -> true));
                    countRemovedRows(keys.length);
                });
            }
        }
    }

    /** Adds the new rows to {@code target}, whose own keys have been checked, after the deletions have become statements. */
    void moveNewRows(PendingRows target) {
        newRows.moveRows(target);
        if (!hasUncheckedKeys) {
            target.markKeysChecked();
        }
        target.checkKeys();
    }

    private static long[] removeRepeatedKeys(long[] sortedKeys) {
        if (UniqueKeys.findRepeatedKey(sortedKeys).isEmpty()) {
            return sortedKeys;
        }
        return IntStream.range(0, sortedKeys.length)
                .filter(index -> index == 0 || sortedKeys[index] != sortedKeys[index - 1])
                .mapToLong(index -> sortedKeys[index])
                .toArray();
    }

    @Override
    public void close() {
        try (view;
                rewriter) {
            newRows.close();
        }
    }
}
