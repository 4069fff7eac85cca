package io.arimadb.coordinator.catalog;

import com.google.protobuf.ByteString;
import io.arimadb.rpc.proto.FitOutcome;
import io.arimadb.storage.BlockId;
import java.util.List;
import org.pcollections.PSortedMap;

/**
 * A transaction that may still commit its blocks. It belongs to the current boot of {@code coordinatorId}.
 *
 * @param pinnedSinceId the pins cover the blocks retired after the transaction with this id began
 * @param stagedRestore the fragments of a {@code StagedRestore} that have been logged so far
 * @param stagedOutcomes by fit id, the outcomes that its searches omit. The commit shares them instead of parsing a copy
 * @param isCompaction whether it compacts the pinned tables. A table has one such transaction at a time
 */
public record OpenTransaction(
        long id,
        int coordinatorId,
        List<Long> pinnedTableIds,
        long pinnedSinceId,
        ByteString stagedRestore,
        PSortedMap<Long, FitOutcome> stagedOutcomes,
        boolean isCompaction) {
    /** A pin of an earlier snapshot cannot need a block whose transaction began after the pin. */
    boolean canReadBlock(BlockId blockId) {
        return pinnedSinceId == id || blockId.transactionId() <= id;
    }

    boolean compactsTable(long tableId) {
        return isCompaction && pinnedTableIds.contains(tableId);
    }
}
