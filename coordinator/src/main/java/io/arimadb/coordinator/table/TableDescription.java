package io.arimadb.coordinator.table;

import io.arimadb.storage.TableSchema;

/**
 * A table as a {@link ReadView} sees it.
 *
 * @param id never reused; 0 until the table's creation is committed
 * @param storedRowCount the rows in the table's blocks, including deleted rows that are not yet compacted
 * @param byteCount the size of one replica of all blocks
 */
public record TableDescription(
        long id,
        String name,
        String owner,
        TableSchema schema,
        long version,
        int blockCount,
        long storedRowCount,
        long byteCount) {}
