package io.arimadb.coordinator.maintenance;

/**
 * The replication health of a table. A replica is available if its worker is live and has an intact copy.
 *
 * @param underReplicatedBlockCount the blocks with fewer than {@code replication_factor} available replicas
 * @param unavailableBlockCount the blocks with no available replica
 */
public record TableReplication(
        String tableName, int blockCount, long byteCount, int underReplicatedBlockCount, int unavailableBlockCount) {}
