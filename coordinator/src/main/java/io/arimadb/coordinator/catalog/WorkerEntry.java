package io.arimadb.coordinator.catalog;

import io.arimadb.rpc.NodeAddress;

/**
 * A registered worker.
 *
 * @param id starts at 1
 * @param diskId identifies the worker's data directory
 * @param version increases with each change, and is unique across workers
 */
public record WorkerEntry(int id, NodeAddress address, String diskId, WorkerState state, long version) {}
