package io.arimadb.coordinator.table;

import io.arimadb.coordinator.catalog.BlockEntry;
import io.arimadb.rpc.ClusterVersion;
import io.arimadb.rpc.block.BlockMessages;
import io.arimadb.rpc.proto.BlockInput;
import java.util.List;

/** The blocks of a snapshot that can hold some keys, for tasks that read them on the workers. Thread-safe. */
public final class TableBlocks {
    private final TableReader reader;
    private final List<BlockEntry> blocks;

    /** @param isEmpty whether no key is to be read, which a reader cannot express */
    TableBlocks(TableReader reader, boolean isEmpty) {
        this.reader = reader;
        blocks = isEmpty ? List.of() : reader.listBlocks();
    }

    public ClusterVersion getClusterVersion() {
        return reader.getClusterVersion();
    }

    public BlockClient getClient() {
        return reader.getClient();
    }

    public int getBlockCount() {
        return blocks.size();
    }

    public BlockEntry getBlock(int blockIndex) {
        return blocks.get(blockIndex);
    }

    /** Returns the rows in the blocks, including those that are deleted or have other keys. */
    public long getStoredRowCount() {
        return blocks.stream().mapToLong(BlockEntry::rowCount).sum();
    }

    /** Returns the current replicas, which repair may change during a statement. */
    public List<Integer> getReplicas(int blockIndex) {
        return reader.getReplicas(blocks.get(blockIndex));
    }

    /** Returns a message that selects the block's visible rows, and no column yet. */
    public BlockInput.Builder describeBlock(int blockIndex) {
        BlockEntry block = blocks.get(blockIndex);
        return BlockInput.newBuilder()
                .setBlock(block.toVisibleBlock())
                .setTombstones(reader.selectTombstones(List.of(block)))
                .setRange(BlockMessages.toMessage(reader.getRange()))
                .setKeyCodec(BlockMessages.toMessage(reader.getTable().schema().getKeyCodec()));
    }

    /** Throws the error of a scan, which names the times, if the snapshot has expired or a block has no live replica. */
    public void checkReadable() {
        reader.checkNotReleased(blocks);
        blocks.stream()
                .filter(block ->
                        reader.getReplicas(block).stream().noneMatch(getClient().membership()::isLive))
                .findFirst()
                .ifPresent(block -> reader.readBlock(block, stub -> stub));
    }
}
