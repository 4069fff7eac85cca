package io.arimadb.coordinator.catalog;

import io.arimadb.storage.BlockId;
import io.arimadb.storage.KeyRange;

/** A block in a table's manifest. {@code rowCount} includes rows that tombstones delete. */
public record BlockEntry(BlockId id, long rowCount, long byteCount, KeyRange keyRange, CommitOrder commitOrder) {}
