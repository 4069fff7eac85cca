package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import io.arimadb.coordinator.catalog.TableSnapshot;
import io.arimadb.coordinator.catalog.TableStatements;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.KeyRangeMessage;
import io.arimadb.rpc.proto.TableStatement;
import io.arimadb.rpc.proto.WrittenBlock;
import io.arimadb.storage.KeyRangeSet;
import io.arimadb.storage.RowBatch;
import java.util.Arrays;
import java.util.List;

/** Chooses the ranges with which a batch of {@link GroupCommitter} enters the change log. */
final class BatchAppends {
    /** A quarter of what the change log keeps exact. */
    private static final int MAX_KEY_RANGE_COUNT = 512;

    private BatchAppends() {}

    /**
     * Returns the append of {@code block}, which holds {@code rows}. With a primary key, a write of the same keys after the version of
     * {@code table} refuses it.
     *
     * @throws io.arimadb.common.ArimadbException with {@code SERIALIZATION_FAILURE} if two of the rows have one primary key
     */
    static TableStatement createStatement(TableSnapshot table, WrittenBlock block, RowBatch rows) {
        if (!table.schema().hasPrimaryKey()) {
            return TableStatements.appendBlocks(table, List.of(joinAppendedRanges(block, table)));
        }
        long[] keys = rows.getColumn(table.schema().timeColumnIndex()).copyLongs();
        Arrays.sort(keys);
        if (UniqueKeys.findRepeatedKey(keys).isPresent()) {
            throw TableStatements.createConflictError(table.name());
        }
        KeyRangeSet ranges = KeyRangeSet.ofKeys(Arrays.stream(keys)).coarsen(MAX_KEY_RANGE_COUNT);
        WrittenBlock exactBlock = block.toBuilder()
                .clearOccupiedRanges()
                .addAllOccupiedRanges(Lists.transform(ranges.ranges(), BlockMessages::toMessage))
                .build();
        return TableStatements.withSnapshotVersion(
                TableStatements.appendBlocks(table, List.of(exactBlock)), table.version());
    }

    /**
     * Joins the block's ranges after the table's last key, between which no chunk has rows. A batch of the newest readings then takes one
     * entry of the change log, not one for each transaction.
     */
    private static WrittenBlock joinAppendedRanges(WrittenBlock block, TableSnapshot table) {
        if (block.getOccupiedRangesCount() < 2) {
            return block;
        }
        long lastKey = table.getBlocks().stream()
                .mapToLong(entry -> entry.keyRange().lastKey())
                .max()
                .orElse(Long.MAX_VALUE);
        WrittenBlock.Builder joined = block.toBuilder().clearOccupiedRanges();
        for (KeyRangeMessage range : block.getOccupiedRangesList()) {
            if (range.getFirstKey() > lastKey) {
                return joined.addOccupiedRanges(
                                range.toBuilder().setLastKey(block.getKeyRange().getLastKey()))
                        .build();
            }
            joined.addOccupiedRanges(range);
        }
        return block;
    }
}
