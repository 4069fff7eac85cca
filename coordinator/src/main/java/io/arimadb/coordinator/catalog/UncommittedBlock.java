package io.arimadb.coordinator.catalog;

import io.arimadb.storage.BlockId;

/** A durable block of an open transaction. The catalog lists its replicas, so that it is repaired like any other. */
public record UncommittedBlock(BlockId id, String tableName, long byteCount) {}
