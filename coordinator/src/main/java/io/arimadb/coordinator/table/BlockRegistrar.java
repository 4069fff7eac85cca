package io.arimadb.coordinator.table;

import com.google.common.collect.Lists;
import io.arimadb.common.BackgroundLoop;
import io.arimadb.common.GuardedTask;
import io.arimadb.coordinator.catalog.Catalog;
import io.arimadb.coordinator.catalog.CatalogCommands;
import io.arimadb.coordinator.catalog.CatalogState;
import io.arimadb.rpc.proto.WrittenBlock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Lists the blocks of this coordinator's open transactions in the catalog, so that repair covers them. All share one
 * record a second, and a transaction that commits sooner needs none. Thread-safe.
 */
final class BlockRegistrar implements AutoCloseable {
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final int MAX_BLOCKS_PER_RECORD = 10_000;

    private final Catalog catalog;
    private final Map<WrittenBlock, String> tableNamesByBlock = new ConcurrentHashMap<>();
    private final BackgroundLoop loop;

    BlockRegistrar(Catalog catalog) {
        this.catalog = catalog;
        loop = BackgroundLoop.startVirtual("block registration", INTERVAL, this::registerBlocks);
    }

    void addBlock(String tableName, WrittenBlock block) {
        tableNamesByBlock.put(block, tableName);
    }

    /** Registers the added blocks now if one of them is of {@code transactionId}. A failure leaves them to the loop. */
    void flushBlocks(long transactionId) {
        if (tableNamesByBlock.keySet().stream().anyMatch(block -> block.getId().getTransactionId() == transactionId)) {
            new GuardedTask("block registration", this::registerBlocks).run();
        }
    }

    @Override
    public void close() {
        loop.stop();
    }

    private void registerBlocks() {
        // Copied before the state is read, which then includes the beginning of each block's transaction.
        List<Map.Entry<WrittenBlock, String>> entries = List.copyOf(tableNamesByBlock.entrySet());
        CatalogState state = catalog.getLocalState();
        List<Map.Entry<WrittenBlock, String>> openEntries = entries.stream()
                .filter(entry -> state.isTransactionOpen(entry.getKey().getId().getTransactionId()))
                .toList();
        Lists.partition(openEntries, MAX_BLOCKS_PER_RECORD)
                .forEach(batch -> catalog.execute(CatalogCommands.addUncommittedBlocks(batch)));
        entries.forEach(entry -> tableNamesByBlock.remove(entry.getKey()));
    }
}
