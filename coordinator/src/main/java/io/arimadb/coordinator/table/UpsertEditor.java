package io.arimadb.coordinator.table;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.arimadb.common.ArimadbException;
import io.arimadb.common.ErrorCode;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.ColumnType;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import io.arimadb.storage.TableSchema;
import io.arimadb.storage.block.BlockCursor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * INSERT ... ON CONFLICT on a table with a primary key. It takes either rows, or blocks that workers have written. A spooled row ends with its
 * position in the statement. The rows of blocks have no positions, so there a repeated key is a {@code CARDINALITY_VIOLATION} even for DO NOTHING.
 */
public final class UpsertEditor extends SpooledEditor {
    /** The stored rows of one call of the action. They can be far wider than the proposed rows, which determine a batch. */
    private static final int MAX_EXISTING_BYTES = 2 * WriteContext.BATCH_BYTES;

    /** The stored rows in a growing buffer, and the query's copy of them. */
    private static final int HEAP_BYTES_PER_EXISTING_BYTE = 4;

    private final TableSchema schema;
    private final Target target;
    /** Null for DO NOTHING. */
    private final @Nullable ConflictAction action;

    private final List<WrittenBlock> blocks = new ArrayList<>();
    private BiPredicate<TableBlocks, TableBlocks> uniquenessTest = (_, _) -> false;
    private boolean needsDistinctKeys;
    private long rowCount;

    UpsertEditor(Target target, @Nullable ConflictAction action) {
        super(
                target,
                ImmutableList.<ColumnType>builder()
                        .addAll(target.getEncoder().table().schema().getColumnTypes())
                        .add(ColumnType.BIGINT)
                        .build());
        this.target = target;
        this.action = action;
        schema = target.getEncoder().table().schema();
    }

    @Override
    public void addRows(RowBatch rows) {
        long[] positions =
                LongStream.range(rowCount, rowCount + rows.getRowCount()).toArray();
        rowCount += rows.getRowCount();
        spoolRows(rows.selectColumns(schema.getKeyColumnIndexes()), rows.appendColumns(RowBatch.ofLongs(positions)));
    }

    /** Adds a block of proposed rows, which a worker has written to a target from {@link Transaction#reserveBlocks}. */
    public void addBlock(WrittenBlock block) {
        blocks.add(block);
        target.getContext()
                .tables()
                .getRegistrar()
                .addBlock(target.getEncoder().table().name(), block);
    }

    /** {@code test} gets the added and the stored blocks, and returns true only if no key occurs twice in them. */
    public void setUniquenessTest(BiPredicate<TableBlocks, TableBlocks> test) {
        uniquenessTest = test;
    }

    /** Asks the writer of the blocks to keep only the first row of each key. */
    public void requireDistinctKeys() {
        needsDistinctKeys = true;
    }

    public boolean needsDistinctKeys() {
        return needsDistinctKeys;
    }

    public ArimadbException createRepeatedKeyError(long key) {
        return new ArimadbException(
                ErrorCode.CARDINALITY_VIOLATION,
                "ON CONFLICT DO UPDATE command cannot affect row a second time: key %s is repeated"
                        .formatted(KeyEncoder.formatKey(target.getEncoder().table(), key)));
    }

    @Override
    public long applyChanges() {
        return blocks.isEmpty() ? super.applyChanges() : target.applyEdit(Optional.empty(), this::editBlocks);
    }

    /**
     * Applies the blocks as the new rows of an UPDATE that keeps their keys, in a table with or without a primary key, and returns their number. Throws {@code
     * CARDINALITY_VIOLATION} and changes nothing unless they replace each stored row of those keys exactly once.
     *
     * @param mayShareKeys whether several new rows of one key are known to come from different stored rows
     */
    public long applyUpdate(boolean mayShareKeys) {
        return target.applyEdit(Optional.empty(), edit -> {
            edit.replaceKeys(
                    target.getContext().openBlocks(target.getEncoder().table(), blocks),
                    keys -> KeyCounts.probeWholeRuns(schema.getKeyCodec(), keys, edit::probeKeys)
                            .orElseGet(() -> probeUpdatedKeys(edit, keys, mayShareKeys)));
            edit.addNewBlocks(blocks);
        });
    }

    private static KeyCounts probeUpdatedKeys(TableEdit edit, long[] keys, boolean mayShareKeys) {
        KeyCounts counts = edit.probeKeys(TableEdit.removeRepeatedKeys(keys));
        int row = 0;
        for (int index = 0; index < counts.keys().length; index++) {
            int firstRow = row;
            while (row < keys.length && keys[row] == counts.keys()[index]) {
                row++;
            }
            if (row - firstRow != counts.matchCounts()[index] || (row - firstRow > 1 && !mayShareKeys)) {
                throw new ArimadbException(
                        ErrorCode.CARDINALITY_VIOLATION,
                        "key %d has %d new rows and %d stored ones"
                                .formatted(keys[firstRow], row - firstRow, counts.matchCounts()[index]));
            }
        }
        return counts;
    }

    /** The blocks join the table as they are, unless a conflict keeps a part of a stored row. */
    private void editBlocks(TableEdit edit) {
        WriteContext context = target.getContext();
        TableReader proposed = context.openBlocks(target.getEncoder().table(), blocks);
        target.markUpsertedKeys(
                edit.getTable(),
                new KeyRangeSet(
                        TableStatements.listChangedRanges(TableStatements.appendBlocks(edit.getTable(), blocks))));
        if (uniquenessTest.test(
                new TableBlocks(proposed, /* isEmpty= */ false), edit.listOverlappingBlocks(proposed))) {
            edit.addNewBlocks(blocks);
        } else if (action != null && action.replacesWholeRows()) {
            edit.replaceKeys(proposed, keys -> {
                checkDistinct(keys);
                return edit.probeKeys(keys);
            });
            edit.addNewBlocks(blocks);
        } else {
            List<Integer> columnIndexes = Lists.asList(
                    BlockCursor.KEY_COLUMN, schema.listColumnIndexes().toArray(Integer[]::new));
            context.readBatches(
                    context.scanRows(proposed, columnIndexes, List.of(), ScanRequest.RowOrder.ASCENDING), rows -> {
                        checkDistinct(rows.getColumn(0).copyLongs());
                        editDistinctRows(edit, rows);
                    });
        }
    }

    private void checkDistinct(long[] sortedKeys) {
        UniqueKeys.findRepeatedKey(sortedKeys).ifPresent(key -> {
            throw createRepeatedKeyError(key);
        });
    }

    @Override
    void editRows(TableEdit edit, RowBatch spooledRows) {
        editDistinctRows(edit, removeRepeatedKeys(spooledRows));
    }

    @Override
    RowBatch reduceRows(TableEdit edit, RowBatch spooledRows) {
        return removeRepeatedKeys(spooledRows);
    }

    /** {@code rows} start with their keys, which ascend, and the columns of the table. */
    private void editDistinctRows(TableEdit edit, RowBatch rows) {
        KeyCounts counts = edit.probeKeys(rows.getColumn(0).copyLongs());
        RowBatch inserted = rows.selectRows(findRows(counts, false));
        target.markUpsertedKeys(
                edit.getTable(),
                KeyRangeSet.ofKeys(Arrays.stream(inserted.getColumn(0).copyLongs())));
        edit.addNewRows(getTableColumns(inserted), inserted.getColumn(0));
        edit.countChangedRows(inserted.getRowCount());
        if (action != null && inserted.getRowCount() < rows.getRowCount()) {
            updateRows(edit, rows, counts, action);
        }
    }

    private void updateRows(TableEdit edit, RowBatch rows, KeyCounts counts, ConflictAction action) {
        int[] conflictingRows = findRows(counts, true);
        BitSet updatedRows = new BitSet();
        AtomicInteger readCount = new AtomicInteger();
        readExistingRows(edit, counts, action.getExistingColumnIndexes(), conflictingRows.length, existing -> {
            int startIndex = readCount.getAndAdd(existing.getRowCount());
            RowBatch proposed = rows.selectRows(Arrays.copyOfRange(conflictingRows, startIndex, readCount.get()));
            action.updateRows(existing, getTableColumns(proposed), updates -> {
                updates.rowIndexes().forEach(index -> updatedRows.set(conflictingRows[startIndex + index]));
                edit.addNewRows(updates.rows(), proposed.getColumn(0).selectRows(Ints.toArray(updates.rowIndexes())));
                edit.countRemovedRows(updates.rowIndexes().size());
            });
        });
        checkState(
                readCount.get() == conflictingRows.length, "%s keys have %s rows", conflictingRows.length, readCount);
        edit.getRewriter().deleteRuns(counts.findRuns(updatedRows::get));
    }

    /** Passes the stored rows of the {@code keyCount} used keys to {@code consumer}, in key order and in batches. */
    private void readExistingRows(
            TableEdit edit, KeyCounts counts, List<Integer> columnIndexes, int keyCount, Consumer<RowBatch> consumer) {
        if (columnIndexes.isEmpty()) {
            consumer.accept(new RowBatch(List.of(), keyCount));
            return;
        }
        for (int index = 0; index < counts.keys().length; index++) {
            if (counts.matchCounts()[index] > 1) {
                throw UniqueKeys.createStoredDuplicateError(
                        edit.getTable(), counts.keys()[index], counts.matchCounts()[index]);
            }
        }
        RowBatch.Builder existing = RowBatch.builder(Lists.transform(columnIndexes, schema.getColumnTypes()::get));
        try (var reservation = target.getContext().chargeBytes(0)) {
            edit.readRows(counts.selectKeys(_ -> true), columnIndexes, batch -> {
                if (existing.getByteSize() > MAX_EXISTING_BYTES) {
                    consumer.accept(existing.build());
                }
                existing.appendRows(batch, 0, batch.getRowCount());
                reservation.forceResize(HEAP_BYTES_PER_EXISTING_BYTE * existing.getByteSize());
            });
            consumer.accept(existing.build());
        }
    }

    /** As in PostgreSQL, DO NOTHING takes the first row of a key, and DO UPDATE refuses a second one. */
    private RowBatch removeRepeatedKeys(RowBatch rows) {
        int[] chosenRows = findFirstRows(rows);
        if (chosenRows.length == rows.getRowCount()) {
            return rows;
        }
        long[] positions = rows.getColumn(rows.getColumnCount() - 1).getLongs();
        for (int index = 0; index < chosenRows.length; index++) {
            long key = rows.getLong(0, chosenRows[index]);
            for (int row = chosenRows[index] + 1; row < rows.getRowCount() && rows.getLong(0, row) == key; row++) {
                if (action != null) {
                    throw createRepeatedKeyError(key);
                }
                chosenRows[index] = positions[row] < positions[chosenRows[index]] ? row : chosenRows[index];
            }
        }
        return rows.selectRows(chosenRows);
    }

    private static int[] findRows(KeyCounts counts, boolean exists) {
        return IntStream.range(0, counts.keys().length)
                .filter(index -> (counts.matchCounts()[index] > 0) == exists)
                .toArray();
    }

    private RowBatch getTableColumns(RowBatch rows) {
        return rows.sliceColumns(1, 1 + schema.columns().size());
    }
}
