package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.Blocking;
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
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * The changes of one statement to one table. All its reads see the table as it was before, and its deletions precede its new
 * rows, so a statement can move a row to a key that it frees. Not thread-safe.
 */
final class TableEdit implements AutoCloseable {
    private final WriteContext context;
    private final SnapshotView view;
    private final KeyEncoder encoder;
    private final RowSpool newRows;
    /** Lacks the lost blocks that {@link #deleteTimes} removes. */
    private TableSnapshot table;

    private RangeRewriter rewriter;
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
     * @param prober counts the stored rows for a batch of the new rows' ascending keys, on any thread, or refuses it
     */
    void replaceKeys(TableReader newRows, Function<long[], KeyCounts> prober) {
        record Replacement(List<KeyCounts.Run> runs, long rowCount) {}
        new KeyWindows(context, newRows)
                .mapKeys(
                        keys -> {
                            KeyCounts counts = prober.apply(keys);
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

    /** Deletes the rows of all series in {@code times}, which may enclose lost blocks. It must be the edit's only change. */
    void deleteTimes(List<TimeRange> times) {
        try {
            deleteReadableTimes(times, KeyRangeSet.EMPTY);
        } catch (ArimadbException e) {
            if (!e.isRetryable()) {
                throw e;
            }
            deleteLostTimes(times, listLostBlocks(times, e));
        }
    }

    /** Does not read the partitions that {@code times} encloses, and leaves the rows with {@code skippedKeys} in the others. */
    private void deleteReadableTimes(List<TimeRange> times, KeyRangeSet skippedKeys) {
        KeyCodec codec = table.schema().getKeyCodec();
        KeyRangeSet wholePartitions = codec.findWholePartitions(times);
        if (!wholePartitions.isEmpty()) {
            countRemovedRows(DeletionCounter.countRows(view.openReader(table, wholePartitions)));
            wholePartitions.ranges().forEach(rewriter::deleteRange);
        }
        List<ColumnFilter> filters = List.of(ColumnFilter.ofTimes(table.schema().timeColumnIndex(), times));
        for (KeyRange cover : findCutKeys(times).ranges()) {
            for (KeyRange range : skippedKeys.subtractFrom(cover)) {
                context.readKeys(view.openReader(table, KeyRangeSet.of(range), filters), filters, keys -> {
                    rewriter.deleteRuns(probeKeys(removeRepeatedKeys(keys)).findRuns(_ -> true));
                    countRemovedRows(keys.length);
                });
            }
        }
    }

    /** Returns keys that cover {@code times} in the partitions that it does not enclose. */
    private KeyRangeSet findCutKeys(List<TimeRange> times) {
        KeyCodec codec = table.schema().getKeyCodec();
        KeyRangeSet wholePartitions = codec.findWholePartitions(times);
        return new KeyRangeSet(codec.coverTimes(times).ranges().stream()
                .flatMap(cover -> wholePartitions.subtractFrom(cover).stream())
                .toList());
    }

    /** Returns the lost blocks that have caused {@code failure}. Throws if there is none, or if {@code times} does not enclose one. */
    private List<BlockEntry> listLostBlocks(List<TimeRange> times, ArimadbException failure) {
        KeyRangeSet cutKeys = findCutKeys(times);
        if (cutKeys.isEmpty()) {
            throw failure;
        }
        TableReader reader = view.openReader(table, cutKeys);
        List<BlockEntry> lostBlocks = DeletionCounter.listLostBlocks(reader);
        if (lostBlocks.isEmpty()) {
            throw DeletionCounter.addDecommissionHint(failure);
        }
        List<TimeRange> lostTimes = Lists.transform(
                lostBlocks, block -> block.decodeTimes(table.schema().getKeyCodec()));
        if (!lostTimes.stream().allMatch(lost -> times.stream().anyMatch(range -> range.encloses(lost)))) {
            throw new ArimadbException(
                    failure.getCode(),
                    "cannot read %s: %d blocks are lost; delete this whole range in one statement"
                            .formatted(
                                    reader.describeRows(lostTimes.stream()
                                            .reduce(TimeRange::span)
                                            .orElseThrow()),
                                    lostBlocks.size()),
                    failure);
        }
        return lostBlocks;
    }

    /**
     * Starts again without {@code lostBlocks}. Their keys are unknown, so tombstones cover their whole key ranges, and the other blocks' rows in those
     * that lie outside {@code times} are written again.
     */
    private void deleteLostTimes(List<TimeRange> times, List<BlockEntry> lostBlocks) {
        rewriter.close();
        table = table.withManifest(
                table.blocksById().minusAll(Lists.transform(lostBlocks, BlockEntry::id)), table.tombstones());
        rewriter = new RangeRewriter(context, view, table, encoder);
        changedRowCount = 0;
        removedRowCount = 0;
        countRemovedRows(lostBlocks.stream()
                .filter(block -> !table.tombstones().deletesAny(block.keyRange(), block.commitOrder()))
                .mapToLong(BlockEntry::rowCount)
                .sum());
        KeyRangeSet cutKeys = findCutKeys(times);
        KeyRangeSet lostKeys = new KeyRangeSet(lostBlocks.stream()
                .flatMap(block -> cutKeys.intersect(block.keyRange()).stream())
                .toList());
        deleteReadableTimes(times, lostKeys);
        lostKeys.ranges().forEach(rewriter::deleteRange);
        int timeIndex = table.schema().timeColumnIndex();
        ColumnFilter isDeleted = ColumnFilter.ofTimes(timeIndex, times);
        try (RowCursor cursor = context.scanRows(
                view.openReader(table, lostKeys),
                table.schema().listColumnIndexes(),
                List.of(),
                ScanRequest.RowOrder.UNORDERED)) {
            for (RowBatch rows = cursor.readBatch(); rows != null; rows = cursor.readBatch()) {
                Blocking.checkInterrupted();
                boolean[] matches = isDeleted.testRows(rows.getColumn(timeIndex));
                int[] keptIndexes = IntStream.range(0, rows.getRowCount())
                        .filter(index -> !matches[index])
                        .toArray();
                countRemovedRows(rows.getRowCount() - keptIndexes.length);
                if (keptIndexes.length > 0) {
                    rewriter.keepRows(rows.selectRows(keptIndexes));
                }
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

    static long[] removeRepeatedKeys(long[] sortedKeys) {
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
                var _ = rewriter) {
            newRows.close();
        }
    }
}
