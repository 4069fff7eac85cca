package io.arimadb.coordinator.catalog;

/** A worker's administrative state. Liveness is not stored in the catalog. */
public enum WorkerState {
    ACTIVE,
    /** Takes no new data while its replicas move to other workers. */
    DRAINING,
    /** Holds no replica and can be given none. */
    REMOVED
}
