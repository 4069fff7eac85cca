package io.arimadb.coordinator.table;

/** Checks the primary key for blocks that a transaction appends, without reading their keys on the coordinator. */
public interface KeySearch {
    /**
     * Throws {@code UNIQUE_VIOLATION} if a key occurs twice in {@code addedBlocks}, or in them and in {@code storedBlocks}.
     *
     * @return false, without a check, if the coordinator is faster for these blocks
     */
    boolean checkBlocks(TableBlocks addedBlocks, TableBlocks storedBlocks);
}
