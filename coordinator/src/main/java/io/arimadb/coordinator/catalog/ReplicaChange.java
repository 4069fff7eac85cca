package io.arimadb.coordinator.catalog;

import io.arimadb.storage.BlockId;
import java.util.List;

/** A change to the workers that hold a block. */
public record ReplicaChange(BlockId blockId, List<Integer> addedWorkerIds, List<Integer> removedWorkerIds) {}
