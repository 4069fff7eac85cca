package io.arimadb.coordinator.catalog;

import com.google.common.base.Suppliers;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.TombstonesMessage;
import io.arimadb.storage.KeySet;
import io.arimadb.storage.Tombstones;
import java.util.Collection;
import java.util.function.Supplier;

/**
 * Gives each request for some blocks of a table its tombstones. Requests that need most of them share one message, so
 * that time and memory do not grow as requests times tombstones. Thread-safe.
 */
public final class TombstoneSelector {
    private final TableSnapshot table;
    private final KeySet keys;
    private final Supplier<TombstonesMessage> sharedMessage;

    /** Selects the tombstones that can delete any of {@code keys}. */
    public TombstoneSelector(TableSnapshot table, KeySet keys) {
        this.table = table;
        this.keys = keys;
        sharedMessage =
                Suppliers.memoize(() -> BlockMessages.toMessage(table.selectTombstones(table.getBlocks(), keys)));
    }

    public TombstonesMessage selectTombstones(Collection<BlockEntry> blocks) {
        return blocks.stream().anyMatch(this::needsSharedMessage)
                ? sharedMessage.get()
                : BlockMessages.toMessage(table.selectTombstones(blocks, keys));
    }

    /** Returns whether a request for {@code block} gets the shared message. */
    public boolean needsSharedMessage(BlockEntry block) {
        Tombstones tombstones = table.tombstones();
        return 2 * tombstones.estimateCount(block.keyRange(), block.commitOrder()) > tombstones.size();
    }
}
